package gateway

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestAllowStaleReachesTheEnvelope(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	var allowsStaleReads atomic.Bool
	cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		if len(received.Envelope.Minimums) > 0 {
			allowsStaleReads.Store(received.AllowsStaleReads())
		}
		return submissiontest.AnswerCorrectly(orderer, received)
	})
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: 5 * time.Minute}
	g := require.Value(openGateway(t.Context(), options))
	t.Cleanup(g.closeClient)
	for _, test := range []struct {
		parameters       string
		status           int
		allowsStaleReads bool
	}{{"allow_stale=true", http.StatusOK, true}, {"", http.StatusOK, false}, {"allow_stale=yes", http.StatusBadRequest, false}} {
		request := httptest.NewRequest(http.MethodPost, "/v1/collections/maker/transactions?"+test.parameters,
			strings.NewReader(`[{"op": "get", "key": "price", "from": "all"}]`))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Idempotency-Key", "read")
		recorder := httptest.NewRecorder()
		g.buildOwnerHandler().ServeHTTP(recorder, request)
		if recorder.Code != test.status || allowsStaleReads.Load() != test.allowsStaleReads {
			t.Errorf("the answer is %d %s and the envelope's flag %v, expected %+v", recorder.Code, recorder.Body, allowsStaleReads.Load(), test)
		}
	}
}
