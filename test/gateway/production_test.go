package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/test/harness"
)

// writeCertificate writes certificate.pem and key.pem for 127.0.0.1, and returns a client that trusts only them.
func writeCertificate(t *testing.T, directory string) *http.Client {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded := require.Value(x509.CreateCertificate(rand.Reader, template, template, publicKey, key))
	for name, block := range map[string]*pem.Block{
		"certificate.pem": {Type: "CERTIFICATE", Bytes: encoded}, "key.pem": {Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(key))},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(block), 0o600))
	}
	roots := x509.NewCertPool()
	roots.AddCert(require.Value(x509.ParseCertificate(encoded)))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

// waitForResponse repeats a request until its status line and body match expected, in which "..." matches any text.
func (c *caller) waitForResponse(t *testing.T, expected, line string, headers ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		response, err := c.client.Do(c.buildRequest(newContext(t), line, "", headers...))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if actual := response.Status + " " + string(require.Value(io.ReadAll(response.Body))); !compilePattern(expected).MatchString(actual) {
			return fmt.Errorf("got %s, expected %s", actual, expected)
		}
		return nil
	})
}

func (p *Process) waitForLog(t *testing.T, text string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if output := p.GetStandardError(); !strings.Contains(output, text) {
			return errors.New(output)
		}
		return nil
	})
}

func TestTLSCertificateIsReloaded(t *testing.T) {
	directory := t.TempDir()
	httpClient, certificatePath := writeCertificate(t, directory), filepath.Join(directory, "certificate.pem")
	c := newCaller(t, StartProcess(t, submissiontest.StartCluster(t).WriteProfile(), filepath.Join(directory, "token"),
		"--tls-cert", certificatePath, "--tls-key", filepath.Join(directory, "key.pem")), httpClient)
	c.expect(t, 200, `"applied"`, "PUT maker/record?key=k", "v", "Host: gateway.example")
	c.expect(t, 401, "unauthenticated", "GET /metrics", "", "Authorization: ")
	c.SignalGroup(syscall.SIGHUP)
	c.waitForLog(t, "reloaded the profile and tokens")

	require.NoError(t, os.WriteFile(certificatePath, nil, 0o600))
	c.waitForLog(t, "keeping the earlier TLS certificate")
	c.waitForResponse(t, "cordon_gateway_failed_reloads 1", "GET /metrics")
	c.client = writeCertificate(t, directory)
	for _, metric := range []string{"failed_reloads 0", `problems_total{code="unauthenticated",status="401"} 1`, `request_seconds_count{method="PUT",path="/v1/collections/{collection}/record"} 1`} {
		c.waitForResponse(t, "cordon_gateway_"+metric, "GET /metrics")
	}
}

func (c *consortium) testReloadedProfileAndToken(t *testing.T) {
	valid := require.Value(config.LoadClientProfile(c.GetClientProfilePath("maker-a", 0)))
	foreign := require.Value(config.LoadClientProfile(submissiontest.StartCluster(t).WriteProfile()))
	foreign.Orderers = valid.Orderers
	profilePath, tokenPath := filepath.Join(t.TempDir(), "profile.json"), filepath.Join(t.TempDir(), "token")
	require.NoError(t, config.SaveClientProfile(profilePath, foreign))
	g := startCaller(t, profilePath, tokenPath, "--timeout", harness.Timeout.String())
	g.waitForResponse(t, "200 OK", "GET /healthz", "Authorization: ", "Host: 10.0.0.7")
	g.waitForResponse(t, "503...misconfigured", "GET /readyz", "Authorization: ")

	require.NoError(t, config.SaveClientProfile(profilePath, valid))
	g.waitForResponse(t, "200 OK", "GET /readyz", "Authorization: ")
	feed := g.openFeed(t, "maker-a/feed?prefix=reloaded")
	feed.expectEvent(t, "start", "")
	require.NoError(t, os.Remove(tokenPath))
	feed.expectEvent(t, "problem", "reloaded")
	g.expect(t, 401, "unauthenticated", "GET /v1/collections", "")
	g.Token = strings.TrimSpace(string(require.Value(os.ReadFile(tokenPath))))
	g.putRecord(t, "maker-a", "reloaded", "v")
}

// nginxConfiguration names a user, since a build's default group may not exist. nginx ignores that unless it runs as root.
const nginxConfiguration = `user root; daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  server { listen %s ssl; ssl_certificate certificate.pem; ssl_certificate_key key.pem; location / { proxy_pass %s; } }
}`

func (c *consortium) testBehindNginx(t *testing.T) {
	executable, err := exec.LookPath("nginx")
	if err != nil {
		require.SkipUnlessCI(t, "nginx is not installed")
	}
	directory, listener := t.TempDir(), require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, listener.Close())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration, listener.Addr(), c.maker.URL), 0o600))
	proxy := &caller{client: writeCertificate(t, directory), Process: &Process{URL: "https://" + listener.Addr().String(), Token: c.maker.Token}}
	harness.StartProgram(t, executable, nil, "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	proxy.waitForResponse(t, "200 OK", "GET /readyz")
	proxy = newCaller(t, proxy.Process, proxy.client)
	feed := proxy.openFeed(t, "maker-a/feed?prefix=proxied")
	feed.expectEvent(t, "start", "")
	proxy.putRecord(t, "maker-a", "proxied/a+b", "Zürich")
	feed.expectEvent(t, "", "proxied/a+b...Zürich")
	proxy.expect(t, 200, "Zürich", "GET maker-a/records?prefix=proxied", "")
}
