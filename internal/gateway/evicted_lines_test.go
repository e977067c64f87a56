package gateway

import (
	"context"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/pagebudget"
)

func TestLinesThatAreEvictedBetweenWritesBreakTheConnection(t *testing.T) {
	evictBeforeLastItem := func(ctx context.Context, _ client.Query, _ string) iter.Seq2[int, error] {
		return func(yield func(int, error) bool) {
			pagebudget.GetAccount(ctx).Disconnect()
			yield(1, nil)
		}
	}
	g := newGateway(t.Context(), 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = sendLines(g.newExchange(newTestCaller(t), writer, request), "", evictBeforeLastItem, func(item int) int { return item })
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err == nil {
		_, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if err == nil {
		t.Error("the response lacks its item, and looks complete")
	}
}
