package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func TestUploadsToSilentCollectionBlockNoOther(t *testing.T) {
	require.SkipIfShort(t)
	const uploadCount, operations = 32, `[{"op":"put","key":"k","value":"v"}]`
	cluster := submissiontest.StartCluster(t)
	for _, orderer := range cluster.Orderers {
		orderer.Stop()
	}
	options := Options{ProfilePath: cluster.WriteProfile(), TokenPath: t.TempDir() + "/token", Timeout: time.Hour}
	g := require.Value(openGateway(t.Context(), options))
	defer g.ledger.Close()
	postTransaction := func(ctx context.Context, collection, idempotencyKey, body string) *httptest.ResponseRecorder {
		target := "/v1/collections/" + collection + "/transactions"
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(body))
		request.Header.Set("Idempotency-Key", idempotencyKey)
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		g.mux.ServeHTTP(recorder, request)
		return recorder.ResponseRecorder
	}
	// An admitted body reaches the decoder, which rejects it. The cancelled context ends only a wait for g.bodyBytes.
	checkAdmission := func() error {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		response := postTransaction(ctx, "maker", "key", strings.Repeat("x", bodyChunkBytes))
		if response.Code == codeOverloaded.status {
			return fmt.Errorf("a request to another collection got %s", response.Body)
		}
		if !strings.Contains(response.Body.String(), "not a JSON array") {
			t.Fatalf("got %s, expected the decoder's error", response.Body)
		}
		return nil
	}
	hasFreeBodyBytes := func() bool {
		g.headroomMutex.Lock()
		defer g.headroomMutex.Unlock()
		isFree := g.bodyBytes.TryAcquire(1)
		if isFree {
			g.bodyBytes.Release(1)
		}
		return isFree
	}
	require.NoError(t, checkAdmission())

	var uploads sync.WaitGroup
	defer uploads.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body := operations + strings.Repeat(" ", maxPendingBodyBytes/uploadCount-len(operations))
	responses := make(chan *httptest.ResponseRecorder, uploadCount)
	for index := range uploadCount {
		uploads.Go(func() { responses <- postTransaction(ctx, "all", fmt.Sprint(index), body) })
	}
	for hasFreeBodyBytes() {
		select {
		case response := <-responses:
			t.Fatalf("an upload ended with %s, expected it to wait", response.Body)
		case <-time.After(10 * time.Millisecond):
		}
	}
	require.NoError(t, checkAdmission())
}

func TestBodyReserveServesWaitingUploadsInTurn(t *testing.T) {
	g := openTestGateway(t, time.Hour)
	require.NoError(t, g.bodyBytes.Acquire(t.Context(), maxPendingBodyBytes))
	var uploads sync.WaitGroup
	for range 4 {
		uploads.Go(func() {
			// Without a length, each upload takes the whole reserve.
			response := postBody(g, io.MultiReader(strings.NewReader(strings.Repeat("x", 1<<20))))
			if !strings.Contains(response.Body.String(), "not a JSON array") {
				t.Errorf("got %s, expected the decoder's error", response.Body)
			}
		})
	}
	uploads.Wait()
}
