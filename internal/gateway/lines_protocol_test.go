package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func TestFailedLinesAreNoSuccessOverHTTP10(t *testing.T) {
	iterateUntilError := func(context.Context, client.Query, string) iter.Seq2[int, error] {
		return func(yield func(int, error) bool) {
			for index := range writeChunkBytes {
				yield(index, nil)
			}
			yield(0, errors.New("no reply"))
		}
	}
	g := newGateway(t.Context(), 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		e := g.newExchange(newTestCaller(t), writer, request)
		if err := sendLines(e, "", iterateUntilError, func(item int) int { return item }); err != nil {
			g.sendProblem(writer, convertError(err))
		}
	}))
	defer server.Close()
	connection := require.Value(net.Dial("tcp", server.Listener.Addr().String()))
	defer connection.Close()
	require.Value(io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n"))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if body := string(require.Value(io.ReadAll(response.Body))); response.StatusCode != http.StatusBadRequest || !strings.Contains(body, "HTTP/1.1") {
		t.Errorf("got %d %.40q, expected 400 with the cause", response.StatusCode, body)
	}
}

// A proxy that serves a client of HTTP/1.0 passes on the body, but not the error.
func TestBodyOfFailedLinesEndsWithInvalidJSON(t *testing.T) {
	for _, failure := range []error{nil, errors.New("no reply")} {
		const itemCount = 1000
		iterate := func(context.Context, client.Query, string) iter.Seq2[int, error] {
			return func(yield func(int, error) bool) {
				for range itemCount {
					yield(0, nil)
				}
				if failure != nil {
					yield(0, failure)
				}
			}
		}
		g := newGateway(t.Context(), 0)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = sendLines(g.newExchange(newTestCaller(t), writer, request), "", iterate, func(int) feedPosition { return feedPosition{7} })
		}))
		response, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		server.Close()
		expected := strings.Repeat(`{"position":7}`+"\n", itemCount)
		if failure != nil {
			expected = strings.TrimSuffix(expected, "}\n")
		}
		if string(body) != expected {
			t.Errorf("with the failure %v, the body has %d bytes and ends with %q", failure, len(body), body[max(len(body)-20, 0):])
		}
	}
}
