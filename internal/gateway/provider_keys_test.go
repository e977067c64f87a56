package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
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
