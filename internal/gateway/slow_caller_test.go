package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// startSmallServer returns a gateway with a budget of limit, and a function that sends it a transaction on a new connection.
// The sockets buffer little, so a large response waits for its caller.
func startSmallServer(t *testing.T, limit int64) (*gateway, func(body string, contentLength int) *bufio.Reader) {
	g := openTestGateway(t, time.Minute)
	g.byteBudget = pagebudget.NewBudget(limit, limit)
	server := httptest.NewUnstartedServer(g.buildOwnerHandler())
	server.Config.ConnState = func(connection net.Conn, _ http.ConnState) {
		_ = connection.(*net.TCPConn).SetWriteBuffer(writeChunkBytes) // It fails once the connection is closed.
	}
	server.Start()
	t.Cleanup(server.Close)
	return g, func(body string, contentLength int) *bufio.Reader {
		connection := require.Value((&net.Dialer{}).DialContext(t.Context(), "tcp", server.Listener.Addr().String()))
		t.Cleanup(func() { connection.Close() })
		require.Value(fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
			transactionsPath, connection.LocalAddr(), contentLength, body))
		return bufio.NewReader(connection)
	}
}

func readBodyWithStatus(t *testing.T, connection *bufio.Reader, expectedStatus int) io.Reader {
	t.Helper()
	response := require.Value(http.ReadResponse(connection, nil)) //nolint:bodyclose // Close would read the whole body.
	if response.StatusCode != expectedStatus {
		t.Fatalf("the status is %d, expected %d", response.StatusCode, expectedStatus)
	}
	return response.Body
}

func TestSlowReadersFailNoTransaction(t *testing.T) {
	const limit, callerCount = 8 << 20, 8
	g, sendRequest := startSmallServer(t, limit)
	operations := `[{"op":"put","key":"k","value":"` + strings.Repeat("x", ledger.MaxValueBytes) + `"}` + strings.Repeat(`,{"op":"get","key":"k"}`, 6) + "]"
	var bodies []io.Reader
	for range callerCount {
		bodies = append(bodies, readBodyWithStatus(t, sendRequest(operations, len(operations)), http.StatusOK))
	}
	truncatedCount := 0
	for index, body := range bodies {
		_, err := io.Copy(io.Discard, body)
		if index == 0 {
			require.NoError(t, err)
		} else if errors.Is(err, io.ErrUnexpectedEOF) {
			truncatedCount++
		}
	}
	if truncatedCount == 0 {
		t.Errorf("%d results of %d bytes were held within %d bytes", callerCount, 6*ledger.MaxValueBytes, limit)
	}
	transporttest.WaitUntil(t, "all bytes are released", func() bool { return g.byteBudget.GetUsed() == 0 })
}

func TestStalledUploadIsEvictedAsNotSent(t *testing.T) {
	const limit = 4 << 20
	g, sendRequest := startSmallServer(t, limit)
	padding := strings.Repeat(" ", bodyChunkBytes)
	var newest *bufio.Reader
	for _, expectedBytes := range []int64{limit / 2, limit} {
		newest = sendRequest(padding, limit/2)
		transporttest.WaitUntil(t, "the upload is charged", func() bool { return g.byteBudget.GetUsed() == expectedBytes })
	}
	operations := `[{"op":"put","key":"k","value":"v"}]` + padding
	readBodyWithStatus(t, sendRequest(operations, len(operations)), http.StatusOK)
	if body := require.Value(io.ReadAll(readBodyWithStatus(t, newest, http.StatusTooManyRequests))); !strings.Contains(string(body), `"not_sent"`) {
		t.Errorf("the evicted upload got %s, expected the outcome not_sent", body)
	}
}

// The server flushes a small response after its handler has returned.
func TestProblemLeavesWriteDeadline(t *testing.T) {
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	if newGateway(t.Context(), 0).sendUnknownPath(recorder, nil); recorder.deadline.IsZero() {
		t.Error("a caller that never reads could keep its connection")
	}
}
