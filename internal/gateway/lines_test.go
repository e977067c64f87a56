package gateway

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/client"
)

func TestIncompleteLinesBreakTheConnection(t *testing.T) {
	for _, itemCount := range []int{1, 2 * writeChunkBytes} {
		failLate := func(context.Context, client.Query, string) iter.Seq2[int, error] {
			return func(yield func(int, error) bool) {
				for index := range itemCount {
					yield(index, nil)
				}
				yield(0, errors.New("no reply"))
			}
		}
		g := &gateway{stopping: t.Context(), slotsByCollection: map[string]querySlots{"": {streams: semaphore.NewWeighted(1)}}}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = sendLines(&exchange{gateway: g, writer: writer, request: request}, "", failLate, func(item int) int { return item })
		}))
		response, err := server.Client().Get(server.URL)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if server.Close(); err == nil || !g.slotsByCollection[""].streams.TryAcquire(1) {
			t.Errorf("after %d items: error %v, expected a broken connection and a released slot", itemCount, err)
		}
	}
}
