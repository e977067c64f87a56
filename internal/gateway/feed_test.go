package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// stalledRecorder is a reader that accepts no large value. Only a deadline that has passed when it is set ends its write.
type stalledRecorder struct {
	*httptest.ResponseRecorder
	// stalledCount is the number of feeds that hold a page in a blocked Write.
	stalledCount           *atomic.Int64
	reportStall, interrupt func()
	interrupted            <-chan struct{}
}

func (r *stalledRecorder) SetWriteDeadline(deadline time.Time) error {
	if !deadline.IsZero() && !deadline.After(time.Now()) {
		r.interrupt()
	}
	return nil
}

func (r *stalledRecorder) Write(data []byte) (int, error) {
	if len(data) < writeChunkBytes {
		return len(data), nil
	}
	r.stalledCount.Add(1)
	defer r.stalledCount.Add(-1)
	r.reportStall()
	<-r.interrupted
	return 0, os.ErrDeadlineExceeded
}

const largeChangeCount = 3

// answerWithLargeChange answers for a log in which each transaction wrote the largest value on shard 0.
func answerWithLargeChange(request *wire.Query) *wire.QueryPage {
	page := &wire.QueryPage{Horizon: largeChangeCount, ResumePosition: largeChangeCount}
	if request.GetFeed() == nil || request.Shard != 0 {
		return page
	}
	page.ResumePosition = request.GetFeed().After + 1
	page.IsTruncated = page.ResumePosition < largeChangeCount
	for _, field := range []uint64{uint64(query.RowRecord), page.ResumePosition, 0, 0, 1, ledger.MaxValueBytes} {
		page.Rows = binary.AppendUvarint(page.Rows, field)
	}
	page.Rows, page.RowCount = append(page.Rows, "k"+strings.Repeat("v", ledger.MaxValueBytes)...), 1
	return page
}

func TestFeedPagesCountAgainstBudget(t *testing.T) {
	const pagesPerBudget = 4
	cluster := submissiontest.StartCluster(t)
	cluster.SetQueryHandler(answerWithLargeChange)
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: 5 * time.Minute}
	g := require.Value(openGateway(t.Context(), options))
	t.Cleanup(g.closeClient)
	const limit = pagesPerBudget * (ledger.MaxValueBytes + 1024)
	g.byteBudget = pagebudget.NewBudget(limit, limit)
	readFeed := func(writer http.ResponseWriter, until int) {
		g.buildOwnerHandler().ServeHTTP(writer, httptest.NewRequest(http.MethodGet, fmt.Sprint("/v1/collections/all/feed?after=0&until=", until), nil))
	}

	var stalledCount atomic.Int64
	var feeds sync.WaitGroup
	t.Cleanup(feeds.Wait)
	for range pagesPerBudget + 1 {
		ctx, cancel := context.WithCancel(t.Context())
		stalled := make(chan struct{})
		recorder := &stalledRecorder{httptest.NewRecorder(), &stalledCount, func() { close(stalled) }, cancel, ctx.Done()}
		feeds.Go(func() { readFeed(recorder, 1) })
		<-stalled
		if count := stalledCount.Load(); count > pagesPerBudget {
			t.Fatalf("%d stalled feeds hold a page each, expected at most %d", count, pagesPerBudget)
		}
	}

	recorder := &unblockedRecorder{httptest.NewRecorder()}
	readFeed(recorder, largeChangeCount)
	if body := recorder.Body.String(); strings.Count(body, `"key":"k"`) != largeChangeCount || !strings.Contains(body, "event: end") {
		t.Fatalf("the feed behind the stalled ones is %.400q, expected %d changes and the end", body, largeChangeCount)
	}
}

type unblockedRecorder struct{ *httptest.ResponseRecorder }

func (*unblockedRecorder) SetWriteDeadline(time.Time) error { return nil }
