package gateway

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestResponseCanEndAfterASilenceLongerThanTheWriteTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &expiringRecorder{httptest.NewRecorder(), time.Now().Add(writeTimeout)}
		g := newGateway(t.Context(), time.Hour)
		e := g.newExchange(newTestCaller(t), recorder, httptest.NewRequest(http.MethodGet, "/", nil))
		require.NoError(t, e.runRoute(&route{handle: func(*exchange) error {
			time.Sleep(2 * writeTimeout)
			return nil
		}}))
		if remaining := time.Until(recorder.deadline); remaining != writeTimeout {
			t.Errorf("the write deadline is in %s, expected %s", remaining, writeTimeout)
		}
	})
}

func newTestCaller(t *testing.T) *caller {
	return &caller{revoked: t.Context()}
}

// buildOwnerHandler serves every request as the profile's own client.
func (g *gateway) buildOwnerHandler() http.HandlerFunc {
	identities := g.identities.Load()
	return func(writer http.ResponseWriter, request *http.Request) {
		g.serveCaller(slices.Collect(maps.Values(identities.callers))[0], writer, request)
	}
}
