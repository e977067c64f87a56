package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestSilentCollectionTakesNoSlotsOfAnother(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	for _, orderer := range cluster.Orderers {
		orderer.Stop()
	}
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: t.TempDir() + "/token", Timeout: time.Hour}
	g := require.Value(openGateway(t.Context(), options))
	defer g.closeClient()
	var stalled sync.WaitGroup
	defer stalled.Wait()
	stalledCtx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for contentType, slots := range map[string]struct {
		budget *pagebudget.Budget
		count  int64
	}{"": {g.fetchSlots, maxGroupFetchCount}, linesContentType: {g.streamSlots, maxGroupStreamCount}} {
		initialCount := slots.budget.GetUsed()
		getStatus := func(ctx context.Context, target string) int {
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/collections/"+target, nil)
			request.Header.Set("Accept", contentType)
			recorder := httptest.NewRecorder()
			g.buildOwnerHandler().ServeHTTP(recorder, request)
			return recorder.Code
		}
		transporttest.WaitUntil(t, "scans of the silent collection hold all of its slots", func() bool {
			for range maxGroupFetchCount {
				stalled.Go(func() { getStatus(stalledCtx, "all/records") })
			}
			return slots.budget.GetUsed() >= initialCount+slots.count
		})
		// The SDK rejects the cursor once the request has its slot.
		for _, target := range []string{"maker/records?cursor=invalid", "all/records?via=maker&cursor=invalid"} {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			if status := getStatus(ctx, target); status != http.StatusBadRequest {
				t.Errorf("%s with Accept %q has status %d, expected 400", target, contentType, status)
			}
			cancel()
		}
	}
}
