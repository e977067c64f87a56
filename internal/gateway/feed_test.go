package gateway

import (
	"encoding/binary"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// budgetRecorder is a reader that inspects the response budget while the gateway waits for it.
type budgetRecorder struct {
	deadlineRecorder
	budget     *semaphore.Weighted
	wasCharged bool
}

func (r *budgetRecorder) Write(data []byte) (int, error) {
	if r.budget.TryAcquire(maxPendingResponseBytes) {
		r.budget.Release(maxPendingResponseBytes)
	} else {
		r.wasCharged = true
	}
	return r.deadlineRecorder.Write(data)
}

// answerWithLargeChange answers for a log whose only transaction wrote the largest value on shard 0.
func answerWithLargeChange(request *wire.Query) *wire.QueryPage {
	page := &wire.QueryPage{Horizon: 1, ResumePosition: 1}
	if request.GetFeed() == nil || request.Shard != 0 {
		return page
	}
	for _, field := range []uint64{uint64(query.RowRecord), 1, 0, 0, 1, ledger.MaxValueBytes} {
		page.Rows = binary.AppendUvarint(page.Rows, field)
	}
	page.Rows, page.RowCount = append(page.Rows, "k"+strings.Repeat("v", ledger.MaxValueBytes)...), 1
	return page
}

func TestKnownBugFeedPagesCountAgainstNoBudget(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	cluster.SetQueryHandler(answerWithLargeChange)
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: 5 * time.Minute}
	g := require.Value(openGateway(t.Context(), options))
	defer g.ledger.Close()
	recorder := &budgetRecorder{budget: g.responseBytes}
	recorder.ResponseRecorder = httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/collections/all/feed?after=0&until=1", nil))
	if body := recorder.Body.String(); len(body) < ledger.MaxValueBytes || !strings.Contains(body, "event: end") {
		t.Fatalf("the feed is %.400q, expected the large change and the end", body)
	}
	var violation error
	if !recorder.wasCharged {
		violation = errors.New("the response budget was unused while a page of 256 KiB waited for its reader")
	}
	require.ExpectFailure(t, violation)
}
