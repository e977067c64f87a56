package users

import (
	"bufio"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

const usersFile = `
roles:
  clerk: {write: ["hospital:billing/"]}
  doctor: {read: ["*:"], write: ["hospital:patient/"]}
oidc: {issuer: %q, audience: cordon, roles_claim: realm.roles}
users:
  ben: {roles: [doctor, clerk]}
`

type portal struct {
	*gateway.Process
	*clinic
	t         testing.TB
	directory string
}

func (p *portal) openResponse(token, line, idempotencyKey, body string) *http.Response {
	method, target, _ := strings.Cut(line, " ")
	request := require.Value(http.NewRequestWithContext(p.ctx, method, strings.TrimSuffix(p.URL+"/v1/collections/"+target, "/"), strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {idempotencyKey}}
	return require.Value(http.DefaultClient.Do(request))
}

// send returns the status line and the body.
func (p *portal) send(token, line, idempotencyKey, body string) string {
	response := p.openResponse(token, line, idempotencyKey, body)
	defer response.Body.Close()
	return response.Status + " " + string(require.Value(io.ReadAll(response.Body)))
}

// openFeed returns a function that reads the data of the next event.
func (p *portal) openFeed(token string) func() string {
	response := p.openResponse(token, "GET hospital/feed?prefix=billing/new", "", "") //nolint:bodyclose // The cleanup closes it.
	p.t.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	readEvent := func() string {
		for lines.Scan() {
			if strings.HasPrefix(lines.Text(), "data:") {
				break
			}
		}
		return lines.Text()
	}
	requireContains(p.t, readEvent(), "position")
	return readEvent
}

func (p *portal) readToken(name string) string {
	content, _ := os.ReadFile(filepath.Join(p.directory, name+".token")) // An absent one gets 401.
	return strings.TrimSpace(string(content))
}

func (p *portal) waitForAccess(getToken func() string) {
	harness.WaitUntil(p.t, func() error {
		if response := p.send(getToken(), "GET ", "", ""); !strings.HasPrefix(response, "200") {
			return errors.New(response)
		}
		return nil
	})
}

const identifyCall = `[{"op":"call","key":"clinic","function":"identify","arguments":null}]`

func TestGatewayServesManyUsers(t *testing.T) {
	c := startClinic(t, 1)
	provider := startProvider(t)
	p, profilePath := &portal{clinic: c, t: t, directory: t.TempDir()}, c.issueProfile(t, "--name portal --serve-users --role clerk --role doctor")
	usersPath := filepath.Join(p.directory, "users.yaml")
	writeUsers := func(entry string) {
		require.NoError(t, os.WriteFile(usersPath, fmt.Appendf(nil, usersFile+"  %s", provider.URL, entry), 0o600))
	}
	writeUsers("ana: {roles: [clerk]}")
	startGateway := func() {
		p.Process = gateway.StartProcess(t, profilePath, filepath.Join(p.directory, "portal.token"), "--users", usersPath, "--timeout", harness.Timeout.String())
	}
	startGateway()
	ana, ben := p.readToken("ana"), p.readToken("ben")
	for range 2 {
		for index, token := range []string{ana, ben, p.Token} {
			requireContains(t, p.send(token, "POST hospital/transactions", "same", `[{"op":"add","key":"billing/total","amount":1}]`), "200", fmt.Sprintf(`"value":"%d"`, index+1))
		}
		p.SignalGroup(syscall.SIGKILL)
		startGateway()
	}
	requireContains(t, p.send(ana, "GET hospital/history?key=billing/total", "", ""), `"client":"portal:ana","roles":"clerk"`, `"client":"portal:ben","roles":"doctor,clerk"`)
	requireContains(t, p.send(ben, "GET hospital/record?key=patient/1", "", ""), "200 OK secret")
	requireContains(t, p.send(ana, "GET hospital/record?key=patient/1", "", ""), "403", "portal:ana", "outside the prefixes")
	requireContains(t, p.send(ana, "PUT hospital/record?key=patient/1", "k", "v"), "403", "outside the prefixes")
	requireContains(t, p.send(ben, "PUT hospital/contracts/c/approval", "", "x = 1"), "403", "may not approve")
	requireContains(t, p.send(ana, "GET ", "", ""), `"collections":["hospital"]`)
	requireContains(t, p.send(ana, "POST hospital/transactions", client.NewIdempotencyKey(), identifyCall), `[\"portal:ana\",\"clerk\",[\"clerk\"]]`)

	readAnasEvent, readBensEvent := p.openFeed(ana), p.openFeed(ben)
	writeUsers("carla: {roles: [clerk]}")
	p.waitForAccess(func() string { return p.readToken("carla") })
	requireContains(t, readAnasEvent(), "reloaded")
	requireContains(t, p.send(ana, "GET ", "", ""), "401")
	requireContains(t, p.send(p.readToken("carla"), "PUT hospital/record?key=billing/new", "k", "v"), "200")
	requireContains(t, readBensEvent(), "portal:carla")

	p.checkJWTs(provider)

	revocationPath := filepath.Join(p.directory, "revocation.json")
	harness.RunCommand(t, "client", "revoke", "--dir", c.GetCompanyDirectory(private), "--name", "portal", "--output", revocationPath)
	harness.RunCommand(t, "client", "submit-revocation", revocationPath, "--profile", c.GetClientProfilePath(private, 0), "--timeout", harness.Timeout.String())
	requireContains(t, p.send(ben, "PUT hospital/record?key=patient/1", "revoked", "v"), "403", "revoked")
}

// provider is an identity provider on loopback.
type provider struct {
	*httptest.Server
	key ed25519.PrivateKey
	// failingPath is the prefix of the paths that get 503, or nil.
	failingPath atomic.Pointer[string]
}

func startProvider(t testing.TB) *provider {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	p := &provider{key: key}
	handler := &oidctest.Server{Algorithms: []string{oidc.EdDSA}, PublicKeys: []oidctest.PublicKey{{PublicKey: publicKey, KeyID: "1", Algorithm: oidc.EdDSA}}}
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := p.failingPath.Load(); path != nil && strings.HasPrefix(request.URL.Path, *path) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			handler.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(p.Close)
	handler.SetIssuer(p.URL)
	return p
}

func (p *portal) checkJWTs(provider *provider) {
	buildClaims := func(lifetime time.Duration) string {
		return fmt.Sprintf(`{"iss":%q,"aud":"cordon","sub":"dora","exp":%d,"realm":{"roles":["other","clerk"]}}`, provider.URL, time.Now().Add(lifetime).Unix())
	}
	signClaims := func(claims string) string { return oidctest.SignIDToken(provider.key, "1", oidc.EdDSA, claims) }
	t, claims := p.t, buildClaims(time.Hour)
	for _, outage := range [][2]string{{"/", "discovery"}, {"/keys", "keys are unavailable"}} {
		provider.failingPath.Store(&outage[0])
		harness.WaitUntil(t, func() error {
			response := p.send(signClaims(claims), "GET ", "", "")
			if requireContains(t, response, "503"); !strings.Contains(response, outage[1]) {
				return errors.New(response)
			}
			return nil
		})
	}
	provider.failingPath.Store(nil)
	p.waitForAccess(func() string { return signClaims(claims) })
	requireContains(t, p.send(signClaims(claims), "POST hospital/transactions", "jwt", identifyCall), `[\"portal:dora\",\"clerk\",[\"clerk\"]]`)
	requireContains(t, p.send(signClaims(claims), "GET hospital/record?key=patient/1", "", ""), "403")
	for _, token := range []string{
		oidctest.SignIDToken(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "1", oidc.EdDSA, claims), signClaims(buildClaims(-time.Minute)),
		signClaims(strings.Replace(claims, `"cordon"`, `"other"`, 1)), signClaims(strings.Replace(claims, "http:", "https:", 1)), signClaims(strings.Replace(claims, "dora", "", 1)),
		"eyJhbGciOiJub25lIn0." + strings.Split(signClaims(claims), ".")[1] + ".",
	} {
		requireContains(t, p.send(token, "GET ", "", ""), "401")
	}
	expiring := signClaims(buildClaims(3 * time.Second))
	// The feed ends at the expiry, or does not start.
	requireContains(t, p.send(expiring, "GET hospital/feed?prefix=billing/none", "", ""), "expired")
	requireContains(t, p.send(expiring, "GET ", "", ""), "401", "expired")
}
