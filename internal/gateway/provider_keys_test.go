package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

// A connection that has failed silently would otherwise stay in the pool of HTTP/2, which a timeout does not close.
func TestProviderRequestsReuseNoConnection(t *testing.T) {
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: deriveProviderKey('a').Public(), KeyID: "a", Algorithm: oidc.EdDSA}}}
	var usedConnections sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isReused := usedConnections.LoadOrStore(request.Context().Value(testConnectionKey{}), true); isReused || request.ProtoMajor != 2 {
			t.Errorf("the request for %s uses %s, and isReused is %t", request.URL.Path, request.Proto, isReused)
		}
		provider.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2 = true
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, testConnectionKey{}, connection)
	}
	server.StartTLS()
	defer server.Close()
	provider.SetIssuer(server.URL)
	transport := http.DefaultTransport
	http.DefaultTransport = server.Client().Transport
	defer func() { http.DefaultTransport = transport }()

	keys := &providerKeys{settings: &oidcSettings{issuer: server.URL}}
	for range 2 {
		if published, err := keys.fetchKeys(); err != nil || len(published) != 1 {
			t.Fatalf("the fetch returned %d keys and the error %v, expected 1 key", len(published), err)
		}
	}
}

type testConnectionKey struct{}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestFetchRefusesUnauthenticatedOrMissingKeySet(t *testing.T) {
	transport := http.DefaultTransport
	defer func() { http.DefaultTransport = transport }()
	for keysURL, expectedError := range map[string]string{
		"https://provider.test/empty": "", "http://provider.test/empty": "uses https", "https://provider.test/moved": "uses https", "https://provider.test/error": "no member",
	} {
		http.DefaultTransport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			switch request.URL.Path {
			case "/empty":
				_, _ = recorder.WriteString(`{"keys": []}`)
			case "/moved":
				http.Redirect(recorder, request, "http://provider.test/empty", http.StatusFound)
			case "/error":
				_, _ = recorder.WriteString(`{"error": "maintenance"}`)
			default:
				_, _ = fmt.Fprintf(recorder, `{"issuer": %q, "jwks_uri": %q}`, testIssuer, keysURL)
			}
			return recorder.Result(), nil
		})
		_, err := (&providerKeys{settings: &oidcSettings{issuer: testIssuer}}).fetchKeys()
		if (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("%s: the error is %v, expected %q", keysURL, err, expectedError)
		}
	}
}
