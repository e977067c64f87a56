package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

const transactionsPath = "/v1/collections/maker/transactions"

func openTestGateway(t *testing.T, timeout time.Duration) *gateway {
	g, err := openGateway(t.Context(), Options{
		ProfilePath: submissiontest.StartCluster(t).WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: timeout,
	})
	require.NoError(t, err)
	t.Cleanup(g.closeClient)
	return g
}

// holdShare takes amount of budget for group, and ignores an eviction.
func holdShare(t *testing.T, budget *pagebudget.Budget, group waitGroup, amount int64) *pagebudget.Holder {
	holder := budget.NewHolder(&pagebudget.Account{Group: group}, func() {})
	holder.Overdraw(amount)
	t.Cleanup(holder.Release)
	return holder
}

func postBody(g *gateway, body io.Reader) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, transactionsPath, body)
	request.Header.Set("Idempotency-Key", "key")
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	g.buildOwnerHandler().ServeHTTP(recorder, request)
	return recorder.ResponseRecorder
}

func TestStalledUploadsBlockNoOtherRequest(t *testing.T) {
	g := openTestGateway(t, 100*time.Millisecond)
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for range 64 {
		reader, writer := io.Pipe()
		defer writer.Close()
		uploads.Go(func() {
			postBody(g, reader)
			reader.Close()
		})
		// The write returns once the gateway has read the data, or has rejected the request.
		_, _ = writer.Write(make([]byte, 100<<10))
	}
	for _, size := range []int{10, clientjson.MaxOperationsBytes} {
		if response := postBody(g, strings.NewReader(strings.Repeat("x", size))); !strings.Contains(response.Body.String(), "not a JSON array") {
			t.Errorf("a body of %d bytes got %s, expected the decoder's error", size, response.Body)
		}
	}
}

// Two incomplete bodies must not divide the space of one.
func TestIncompleteBodyLeavesHeadroom(t *testing.T) {
	const bodyBytes = clientjson.MaxOperationsBytes
	g := openTestGateway(t, time.Millisecond)
	holdShare(t, g.byteBudget, waitGroup{}, maxHeldBytes-bodyBytes)
	data, responses := make([]byte, bodyBytes/2), make(chan *httptest.ResponseRecorder, 2)
	var writers []*io.PipeWriter
	for range cap(responses) {
		reader, writer := io.Pipe()
		go func() {
			responses <- postBody(g, reader)
			reader.Close()
		}()
		defer writer.Close()
		_, _ = writer.Write(data)
		writers = append(writers, writer)
	}
	if _, err := writers[0].Write(data); err != nil {
		t.Errorf("the first upload got %s, expected space for the rest of its body", (<-responses).Body)
	}
}

// The uploads advance in turns, so that they reach the limit together while all are incomplete.
func TestUploadsPastTheLimitDoNotDeadlock(t *testing.T) {
	const uploadCount, uploadBytes = 8, clientjson.MaxOperationsBytes
	g := openTestGateway(t, time.Minute)
	holdShare(t, g.byteBudget, waitGroup{}, maxHeldBytes-3*uploadBytes)
	data := make([]byte, uploadBytes)
	var uploads sync.WaitGroup
	for range uploadCount {
		reader, writer := io.Pipe()
		uploads.Go(func() {
			for part := range slices.Chunk(data, 1<<20) {
				_, _ = writer.Write(part)
				time.Sleep(10 * time.Millisecond)
			}
			writer.Close()
		})
		uploads.Go(func() {
			if response := postBody(g, reader); !strings.Contains(response.Body.String(), "not a JSON array") {
				t.Errorf("got %s, expected the decoder's error", response.Body)
			}
			reader.Close()
		})
	}
	uploads.Wait()
	if g.byteBudget.GetUsed() != maxHeldBytes-3*uploadBytes {
		t.Error("the uploads have not released their bytes")
	}
}

func TestStalledUploadTimesOut(t *testing.T) {
	require.SkipIfShort(t)
	server := httptest.NewServer(openTestGateway(t, time.Minute).buildOwnerHandler())
	defer server.Close()
	connection := require.Value(net.Dial("tcp", server.Listener.Addr().String()))
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(requestTimeout-time.Second)))
	require.Value(fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000\r\n\r\n[", transactionsPath))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if body := string(require.Value(io.ReadAll(response.Body))); !strings.Contains(body, "must arrive within") || !response.Close {
		t.Errorf("got %s with Connection: close %t, expected a timeout and a closed connection", body, response.Close)
	}
}

func TestBodyAllocationIsProportionalToItsLength(t *testing.T) {
	const bodyBytes, maxAllocatedBytes = 15_000_000, 7 * 15_000_000
	const copyStart, callStart = `{"op":"copy","key":"k","To":[`, `{"op":"call","key":"c","function":"f","arguments":`
	fill := func(text string) string { return strings.Repeat(text, bodyBytes/len(text)) }
	var members strings.Builder
	for index := 0; members.Len() < bodyBytes; index++ {
		fmt.Fprintf(&members, `"%x":0,`, index)
	}
	g := openTestGateway(t, time.Second)
	for name, body := range map[string]string{
		"destinations":         "[" + copyStart + fill(`"",`) + `""]}]`,
		"spread destinations":  "[" + fill(copyStart+strings.Repeat(`"",`, 5000)+`""]},`) + "{}]",
		"argument names":       "[" + callStart + "{" + members.String() + `"":0}}]`,
		"incomplete arguments": "[" + callStart + "{" + members.String(),
		"argument elements":    "[" + callStart + "[" + fill("1.5,") + "0]}]",
		"object as a value":    `[{"op":"put","key":"k","value":{` + members.String() + `"":0}}]`,
		"object as an element": "[" + copyStart + "{" + members.String() + `"":0}]}]`,
		"unknown fields":       "[{" + members.String() + `"":0}]`,
		"operations":           "[" + fill("{},") + "{}]",
		"value":                `[{"op":"put","key":"k","value":"` + fill("x") + `"}]`,
		"field name":           `[{"` + fill("x") + `":0}]`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		response := postBody(g, strings.NewReader(body))
		runtime.ReadMemStats(&after)
		allocatedBytes := after.TotalAlloc - before.TotalAlloc
		t.Logf("%s: %d MiB", name, allocatedBytes>>20)
		if allocatedBytes > maxAllocatedBytes || response.Code != http.StatusBadRequest {
			t.Errorf("%s: allocated %d bytes for %.200s, expected at most %d and status 400", name, allocatedBytes, response.Body, maxAllocatedBytes)
		}
	}
}

func TestBodyIsReadExactlyOrRejected(t *testing.T) {
	const maxBytes = 2 * bodyChunkBytes
	g := openTestGateway(t, time.Minute)
	for _, size := range []int{1, bodyChunkBytes - 1, bodyChunkBytes, bodyChunkBytes + 1, maxBytes - 1, maxBytes, maxBytes + 1} {
		expected := strings.Repeat("abc", size)[:size]
		for _, contentLength := range []int{size, -1} {
			for _, finalErr := range []error{io.EOF, io.ErrUnexpectedEOF} {
				request := httptest.NewRequest(http.MethodPut, "/", io.MultiReader(strings.NewReader(expected), iotest.ErrReader(finalErr)))
				request.ContentLength = int64(contentLength)
				e := g.newExchange(newTestCaller(t), httptest.NewRecorder(), request)
				isValid := size <= maxBytes && errors.Is(finalErr, io.EOF)
				if err := e.readBody(maxBytes); (err == nil) != isValid || isValid && string(e.body) != expected {
					t.Errorf("%d bytes with Content-Length %d, ending in %v: read %d bytes with the error %v", size, contentLength, finalErr, len(e.body), err)
				}
			}
		}
	}
}
