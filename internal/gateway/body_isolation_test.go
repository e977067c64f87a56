package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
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
	defer g.closeClient()
	postTransaction := func(ctx context.Context, collection, idempotencyKey, body string) *httptest.ResponseRecorder {
		target := "/v1/collections/" + collection + "/transactions"
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(body))
		request.Header.Set("Idempotency-Key", idempotencyKey)
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		g.buildOwnerHandler().ServeHTTP(recorder, request)
		return recorder.ResponseRecorder
	}
	// An admitted body reaches the decoder, which rejects it.
	checkAdmission := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		response := postTransaction(ctx, "maker", "key", strings.Repeat("x", bodyChunkBytes))
		if response.Code == codeOverloaded.status {
			return fmt.Errorf("a request to another collection got %s", response.Body)
		}
		if !strings.Contains(response.Body.String(), "not a JSON array") {
			t.Fatalf("got %s, expected the decoder's error", response.Body)
		}
		return nil
	}
	require.NoError(t, checkAdmission())

	var uploads sync.WaitGroup
	defer uploads.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body := operations + strings.Repeat(" ", maxHeldBytes/uploadCount-len(operations))
	responses := make(chan *httptest.ResponseRecorder, uploadCount)
	for index := range uploadCount {
		uploads.Go(func() { responses <- postTransaction(ctx, "all", fmt.Sprint(index), body) })
	}
	for g.byteBudget.GetUsed() < maxHeldBytes {
		select {
		case response := <-responses:
			t.Fatalf("an upload ended with %s, expected it to wait", response.Body)
		case <-time.After(10 * time.Millisecond):
		}
	}
	require.NoError(t, checkAdmission())
}

func TestNearlyFullBudgetServesWaitingUploadsInTurn(t *testing.T) {
	g := openTestGateway(t, time.Hour)
	holdShare(t, g.byteBudget, waitGroup{}, maxHeldBytes-clientjson.MaxOperationsBytes)
	var uploads sync.WaitGroup
	for range 4 {
		uploads.Go(func() {
			// Without a length, each upload takes all of the free bytes.
			response := postBody(g, io.MultiReader(strings.NewReader(strings.Repeat("x", 1<<20))))
			if !strings.Contains(response.Body.String(), "not a JSON array") {
				t.Errorf("got %s, expected the decoder's error", response.Body)
			}
		})
	}
	uploads.Wait()
}

func TestEvictedTransactionThatWasSentIsUnknown(t *testing.T) {
	body := `[{"op":"put","key":"{t}","value":"v"}]` + strings.Repeat(" ", bodyChunkBytes)
	cluster := submissiontest.StartCluster(t)
	var isSent atomic.Bool
	cluster.Intercept = func(opened *submission.Opened) wire.Reason {
		if opened.Transactions[0].IsReadOnly() {
			return wire.Reason_REASON_UNSPECIFIED
		}
		isSent.Store(true)
		return wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED // The SDK repeats the transaction.
	}
	g := require.Value(openGateway(t.Context(), Options{ProfilePath: cluster.WriteProfile(), TokenPath: t.TempDir() + "/token", Timeout: time.Hour}))
	defer g.closeClient()
	g.byteBudget = pagebudget.NewBudget(int64(len(body)), int64(len(body)))
	responses := make(chan *httptest.ResponseRecorder)
	go func() { responses <- postBody(g, strings.NewReader(body)) }()
	transporttest.WaitUntil(t, "the transaction is sent", isSent.Load)
	require.NoError(t, g.byteBudget.NewHolder(&pagebudget.Account{}, nil).Acquire(t.Context(), 1))
	if response := <-responses; response.Code != http.StatusGatewayTimeout || !strings.Contains(response.Body.String(), `"status":"unknown"`) {
		t.Errorf("the evicted transaction got %s, expected status 504 and an unknown outcome", response.Body)
	}
}

func TestSlowTransfersBlockNoOtherUserOrCollection(t *testing.T) {
	g := openTestGateway(t, time.Hour)
	var owner *caller
	for _, owner = range g.identities.Load().callers {
		break
	}
	// A load without a format has been admitted once its error says so.
	postLoad := func(ctx context.Context, userName, collection, parameters string, body io.Reader) *httptest.ResponseRecorder {
		from, recorder := *owner, &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		from.user.Name = userName
		g.serveCaller(&from, recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/collections/"+collection+"/loads?check=true"+parameters, body))
		return recorder.ResponseRecorder
	}
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for range maxGroupTransferCount {
		body, input := io.Pipe()
		defer input.CloseWithError(io.ErrUnexpectedEOF)
		uploads.Go(func() { postLoad(t.Context(), "ana", "all", "&format=jsonl", body) })
		require.Value(input.Write([]byte(" ")))
	}
	for group, isAdmitted := range map[struct{ userName, collection string }]bool{{"ana", "all"}: false, {"ben", "all"}: true, {"ana", "maker"}: false} {
		ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{false: 50 * time.Millisecond, true: 20 * time.Second}[isAdmitted])
		response := postLoad(ctx, group.userName, group.collection, "", nil)
		if cancel(); strings.Contains(response.Body.String(), "format") != isAdmitted {
			t.Errorf("a load of %v got %s, expected isAdmitted %t", group, response.Body, isAdmitted)
		}
	}

	// A second user takes all the slots that it can get.
	for isAdmitted := true; isAdmitted; {
		body, input := io.Pipe()
		defer input.CloseWithError(io.ErrUnexpectedEOF)
		slot := g.transferSlots.NewHolder(&pagebudget.Account{Group: "ben"}, func() {})
		if isAdmitted = slot.TryAcquire(1, 0); isAdmitted {
			slot.Release()
			uploads.Go(func() { postLoad(t.Context(), "ben", "all", "&format=jsonl", body) })
			require.Value(input.Write([]byte(" ")))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if response := postLoad(ctx, "cai", "all", "", nil); !strings.Contains(response.Body.String(), "format") {
		t.Errorf("a load of a third user got %s, expected its admission", response.Body)
	}
}
