package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport/transporttest"
)

const testIssuer = "https://provider.test"

// testProvider is the default HTTP transport during a test. A key is identified by one letter.
type testProvider struct {
	// keyIDs is nil during an outage.
	keyIDs atomic.Pointer[string]
	// pathPrefix precedes the path of the keys, unless it is nil.
	pathPrefix atomic.Pointer[string]
	gateway    *gateway
}

func deriveProviderKey(keyID rune) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(keyID)}, ed25519.SeedSize))
}

func (p *testProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	keyIDs, recorder := p.keyIDs.Load(), httptest.NewRecorder()
	if keyIDs == nil {
		return nil, http.ErrServerClosed
	}
	handler := &oidctest.Server{Algorithms: []string{oidc.EdDSA}}
	for _, keyID := range *keyIDs {
		handler.PublicKeys = append(handler.PublicKeys, oidctest.PublicKey{PublicKey: deriveProviderKey(keyID).Public(), KeyID: string(keyID), Algorithm: oidc.EdDSA})
	}
	handler.SetIssuer(testIssuer)
	if prefix := p.pathPrefix.Load(); prefix == nil {
		handler.ServeHTTP(recorder, request)
	} else if strings.HasPrefix(request.URL.Path, "/.well-known/") {
		_, _ = fmt.Fprintf(recorder, `{"issuer":%q,"jwks_uri":%q,"id_token_signing_alg_values_supported":[%q]}`, testIssuer, testIssuer+*prefix+"/keys", oidc.EdDSA)
	} else {
		http.StripPrefix(*prefix, handler).ServeHTTP(recorder, request)
	}
	return recorder.Result(), nil
}

func signTestToken(keyID rune, startDelay time.Duration) string {
	start := time.Now().Add(startDelay)
	claims := fmt.Sprintf(`{"iss":%q,"aud":"cordon","sub":"ana","nbf":%d,"exp":%d}`, testIssuer, start.Unix(), start.Add(24*time.Hour).Unix())
	return oidctest.SignIDToken(deriveProviderKey(keyID), string(keyID), oidc.EdDSA, claims)
}

func openUserServingProfile(t *testing.T) *openedProfile {
	consortium, path := transporttest.NewConsortium(t), filepath.Join(t.TempDir(), "profile.json")
	content := consortium.BuildProfileOfClient(t, transporttest.Maker.Company, provision.ClientSpec{Name: "portal", ServesUsers: true})
	require.NoError(t, config.SaveClientProfile(path, content))
	profile := require.Value((*openedProfile)(nil).reopenProfile(path))
	t.Cleanup(func() { _ = profile.ledger.Close() })
	return profile
}

// runWithProvider runs test in simulated time. requireStatus authenticates a token.
func runWithProvider(t *testing.T, test func(t *testing.T, provider *testProvider, requireStatus func(token string, expected int) *caller)) {
	provider, transport := &testProvider{}, http.DefaultTransport
	http.DefaultTransport = provider
	t.Cleanup(func() { http.DefaultTransport = transport })
	profile := openUserServingProfile(t)
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(t.Context(), time.Minute)
		provider.gateway = g
		file := &usersFile{oidc: &oidcSettings{issuer: testIssuer, audience: "cordon", nameClaim: "sub"}}
		g.identities.Store(&identitySet{oidc: newOIDCVerifier(file, &caller{openedProfile: profile, ledger: profile.ledger, revoked: t.Context()}, nil)})
		test(t, provider, func(token string, expected int) *caller {
			t.Helper()
			request, status := httptest.NewRequest(http.MethodGet, "http://localhost/", nil), http.StatusOK
			request.Header.Set("Authorization", "Bearer "+token)
			found, denial := g.authenticateCaller(request)
			if denial != nil {
				status = denial.Status
			}
			if status != expected {
				t.Fatalf("the status is %d (%v), expected %d", status, denial, expected)
			}
			return found
		})
	})
}

func TestWithdrawnProviderKeyEndsAccessWithinAMinute(t *testing.T) {
	runWithProvider(t, func(t *testing.T, provider *testProvider, requireStatus func(string, int) *caller) {
		provider.keyIDs.Store(new("ab"))
		usedToken := signTestToken('a', 0)
		withdrawn, kept := requireStatus(usedToken, http.StatusOK), requireStatus(signTestToken('b', 0), http.StatusOK)
		provider.keyIDs.Store(new("b"))
		time.Sleep(time.Minute)
		if withdrawn.revoked.Err() == nil {
			t.Error("the streams of the withdrawn key continue")
		}
		requireStatus(usedToken, http.StatusUnauthorized)
		requireStatus(signTestToken('a', 0), http.StatusUnauthorized)
		provider.keyIDs.Store(new("bc"))
		requireStatus(signTestToken('c', 0), http.StatusOK)
		if time.Sleep(time.Hour); kept.revoked.Err() != nil {
			t.Error("the streams of a published key have ended")
		}
	})
}

func TestProviderOutageCannotHideAWithdrawal(t *testing.T) {
	runWithProvider(t, func(_ *testing.T, provider *testProvider, requireStatus func(string, int) *caller) {
		provider.keyIDs.Store(new("a"))
		token := signTestToken('a', 0)
		requireStatus(token, http.StatusOK)
		provider.keyIDs.Store(nil)
		time.Sleep(30 * time.Second)
		requireStatus(token, http.StatusOK)
		time.Sleep(30 * time.Second)
		requireStatus(token, http.StatusServiceUnavailable)
		provider.keyIDs.Store(new("a"))
		time.Sleep(2 * time.Second)
		requireStatus(token, http.StatusOK)
	})
}

func TestReloadKeepsProviderKeysForTheirRemainingTime(t *testing.T) {
	for name, test := range map[string]struct {
		keyIDs      *string
		finalStatus int
	}{"outage": {nil, http.StatusServiceUnavailable}, "withdrawal": {new("b"), http.StatusUnauthorized}} {
		t.Run(name, func(t *testing.T) {
			runWithProvider(t, func(t *testing.T, provider *testProvider, requireStatus func(string, int) *caller) {
				provider.keyIDs.Store(new("a"))
				token, g := signTestToken('a', 0), provider.gateway
				requireStatus(token, http.StatusOK)
				provider.keyIDs.Store(test.keyIDs)
				for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += keyRefreshInterval / 2 {
					// An identity set without a profile makes each reload replace the verifier, as a renewed profile does.
					previous := &identitySet{oidc: g.identities.Load().oidc}
					next := &identitySet{openedProfile: previous.oidc.owner.openedProfile, usersFile: previous.oidc.file}
					require.NoError(t, g.addCallers(next, previous))
					if g.identities.Store(next); elapsed > 0 {
						retireIdentities(previous, next, 0)
					}
					if test.keyIDs == nil && elapsed < maxKeyAge {
						requireStatus(token, http.StatusOK)
					}
					time.Sleep(keyRefreshInterval / 2)
				}
				requireStatus(token, test.finalStatus)
			})
		})
	}
}

func TestGatewayFollowsMovedProviderKeys(t *testing.T) {
	runWithProvider(t, func(_ *testing.T, provider *testProvider, requireStatus func(string, int) *caller) {
		provider.keyIDs.Store(new("a"))
		token := signTestToken('a', 0)
		requireStatus(token, http.StatusOK)
		provider.pathPrefix.Store(new("/v2"))
		time.Sleep(time.Minute)
		requireStatus(token, http.StatusOK)
	})
}

func TestJWTWithDistantExpiryEndsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		from := &caller{revoked: t.Context(), expiry: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)}
		if denial := newGateway(t.Context(), time.Minute).watchAccess(ctx, from, ""); denial != nil {
			t.Errorf("the request ended with %v", denial)
		}
	})
}

func TestJWTIsRefusedBeforeItsValidityPeriod(t *testing.T) {
	runWithProvider(t, func(_ *testing.T, provider *testProvider, requireStatus func(string, int) *caller) {
		provider.keyIDs.Store(new("a"))
		token := signTestToken('a', time.Minute)
		requireStatus(token, http.StatusUnauthorized)
		time.Sleep(40 * time.Second)
		requireStatus(token, http.StatusOK)
	})
}

func TestProviderOutageKeepsAnEventSourceReconnecting(t *testing.T) {
	runWithProvider(t, func(t *testing.T, provider *testProvider, _ func(string, int) *caller) {
		request, recorder := httptest.NewRequest(http.MethodGet, "http://localhost/v1/collections/maker/feed", nil), &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		request.Header = http.Header{"Authorization": {"Bearer " + signTestToken('a', 0)}, "Accept": {eventsContentType}, "Last-Event-Id": {"7"}}
		provider.gateway.ServeHTTP(recorder, request)
		if body := recorder.Body.String(); recorder.Code != http.StatusOK || !strings.Contains(body, "event: problem\nid: 7\n") {
			t.Errorf("the response is %d %q, expected a problem event", recorder.Code, body)
		}
	})
}
