package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestStreamedValuesEqualTheirEncoding(t *testing.T) {
	snapshot := clientjson.Snapshot{Collection: emptyValuesJSON, Values: []clientjson.Value{
		{Exists: true, Text: new(strings.Repeat("a\x00é\u200c😀\"<", 20_000)), Position: 3},
		{}, {Exists: true, Text: new("")}, {Exists: true, Binary: []byte{0xff}},
	}}
	var expected bytes.Buffer
	require.NoError(t, clientjson.WriteLine(&expected, snapshot))
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	e := openTestGateway(t, time.Minute).newExchange(newTestCaller(t), recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	require.NoError(t, e.sendValues(http.StatusOK, "application/json", &snapshot, &snapshot.Values))
	if recorder.Body.String() != expected.String() || recorder.Result().ContentLength != int64(expected.Len()) {
		t.Errorf("the body of %d bytes or its length differs from the encoding of %d bytes", recorder.Body.Len(), expected.Len())
	}
}

// heapRecorder discards a response, and measures the live heap at its first write.
type heapRecorder struct {
	*deadlineRecorder
	heapBytes int64
}

func (r *heapRecorder) Write(data []byte) (int, error) {
	if r.heapBytes == 0 {
		r.heapBytes = measureLiveHeap()
	}
	return len(data), nil
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestLargeResultsAreBounded(t *testing.T) {
	g := openTestGateway(t, time.Minute)
	value := strings.Repeat(`\u0000`, ledger.MaxValueBytes)
	if response := postBody(g, strings.NewReader(`[{"op":"put","key":"k","value":"`+value+`"}]`)); response.Code != http.StatusOK {
		t.Fatal(response.Body)
	}
	readRecords := func() *heapRecorder {
		const get = `{"op":"get","key":"k"}`
		request := httptest.NewRequest(http.MethodPost, transactionsPath, strings.NewReader("["+strings.Repeat(get+",", 7)+get+"]"))
		request.Header.Set("Idempotency-Key", "read")
		recorder := &heapRecorder{deadlineRecorder: &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}}
		g.buildOwnerHandler().ServeHTTP(recorder, request)
		return recorder
	}
	holder := holdShare(t, g.byteBudget, waitGroup{}, 2*maxHeldBytes)
	if readRecords().heapBytes != 0 {
		t.Error("a result past the overdraft was held for its caller")
	}
	query := g.newExchange(newTestCaller(t), httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	if err := query.sendResult(binaryContentType, make([]byte, writeChunkBytes)); err == nil || convertError(err).Status != http.StatusTooManyRequests {
		t.Errorf("a query past the overdraft has the error %v, expected status 429", err)
	}
	holder.Release()
	initialBytes := measureLiveHeap()
	response := readRecords()
	if heldBytes := response.heapBytes - initialBytes; response.Code != http.StatusOK || heldBytes > 10<<20 {
		t.Errorf("a response with status %d holds %d bytes, expected 200 and less than its 12 MiB of JSON", response.Code, heldBytes)
	}
	if g.byteBudget.GetUsed() != 0 {
		t.Error("the response has not released its bytes")
	}
}

func TestTransactionResultOverdrawsFullBudget(t *testing.T) {
	g := openTestGateway(t, time.Minute)
	holdShare(t, g.byteBudget, waitGroup{}, maxHeldBytes)
	value := strings.Repeat("x", bodyChunkBytes/2)
	response := postBody(g, strings.NewReader(`[{"op":"put","key":"k","value":"`+value+`"}`+strings.Repeat(`,{"op":"get","key":"k"}`, 8)+"]"))
	if response.Code != http.StatusOK || response.Body.Len() < 8*len(value) || g.byteBudget.GetUsed() != maxHeldBytes {
		t.Errorf("the transaction has status %d and %d bytes, and %d bytes remain charged", response.Code, response.Body.Len(), g.byteBudget.GetUsed())
	}
}

func TestFeedStreamsLargeChange(t *testing.T) {
	const writeCount = 28
	value := clientjson.Value{Exists: true, Text: new(strings.Repeat("\x00", ledger.MaxValueBytes))}
	change := clientjson.Change{Writes: slices.Repeat([]clientjson.Record{{Key: emptyTextJSON, Value: value}}, writeCount)}
	g := openTestGateway(t, time.Minute)
	sendChange := func(writer http.ResponseWriter) {
		e := g.newExchange(newTestCaller(t), writer, httptest.NewRequest(http.MethodGet, "/", nil))
		output := require.Value(e.openStream("text/event-stream", ""))
		defer output.close()
		require.NoError(t, (&eventWriter{stream: output}).writeEvent("message", 1, change))
	}
	heap := &heapRecorder{deadlineRecorder: &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}}
	initialBytes := measureLiveHeap()
	if sendChange(heap); heap.heapBytes-initialBytes > 2*writeCount*ledger.MaxValueBytes {
		t.Errorf("the feed holds %d bytes at its first write", heap.heapBytes-initialBytes)
	}
	change.Writes = change.Writes[:2]
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	if sendChange(recorder); recorder.Body.String() != "id: 1\ndata: "+string(encodeLine(change))+"\n" {
		t.Error("the event differs from the encoding of the change")
	}
}
