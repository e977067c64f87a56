package gateway

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"testing"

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
		g := newGateway(t.Context(), 0)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = sendLines(g.newExchange(newTestCaller(t), writer, request), "", failLate, func(item int) int { return item })
		}))
		response, err := server.Client().Get(server.URL)
		if err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if server.Close(); err == nil || g.streamSlots.GetUsed() != 0 {
			t.Errorf("after %d items: error %v, expected a broken connection and a released slot", itemCount, err)
		}
	}
}
