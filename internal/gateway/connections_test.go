package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// rawCaller writes requests to one connection.
type rawCaller struct {
	net.Conn
	input *bufio.Reader
}

// startLimitedServer returns a function that opens a connection. handler replaces the gateway's routes.
func startLimitedServer(t *testing.T, connectionLimit int, handler http.Handler) func() rawCaller {
	limiter := newConnectionLimiter(require.Value(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})), connectionLimit)
	server := newGateway(t.Context(), time.Minute).buildServer(limiter, nil)
	server.Handler = discardUnreadBodies(handler)
	go func() { _ = server.Serve(limiter) }() // It fails once the test has ended.
	t.Cleanup(func() { _ = server.Close() })
	return func() rawCaller {
		connection := require.Value((&net.Dialer{}).DialContext(t.Context(), "tcp", limiter.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
		// Every test must end before the server's own idle and read timeouts would end it.
		require.NoError(t, connection.SetDeadline(time.Now().Add(requestTimeout/2)))
		return rawCaller{connection, bufio.NewReader(connection)}
	}
}

func (c rawCaller) sendHeader(t *testing.T, requestLine string, contentLength int) {
	_, err := fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: key\r\nContent-Length: %d\r\n\r\n", requestLine, contentLength)
	require.NoError(t, err)
}

func (c rawCaller) requireStatus(t *testing.T, expectedStatus int) {
	t.Helper()
	require.Value(io.Copy(io.Discard, readBodyWithStatus(t, c.input, expectedStatus)))
}

func TestNewConnectionReplacesTheLongestIdleOne(t *testing.T) {
	t.Parallel()
	dial := startLimitedServer(t, 3, openTestGateway(t, time.Minute).buildOwnerHandler())
	const value, put = "value", "PUT /v1/collections/maker/record?key=k"
	uploader := dial()
	uploader.sendHeader(t, put, len(value))
	var callers []rawCaller
	for range 3 {
		callers = append(callers, dial())
		callers[len(callers)-1].sendHeader(t, "GET /v1/collections", 0)
		callers[len(callers)-1].requireStatus(t, http.StatusOK)
	}
	require.Value(io.WriteString(uploader, value))
	uploader.requireStatus(t, http.StatusOK)
	closedCount := 0
	for _, caller := range callers[:2] {
		caller.sendHeader(t, "GET /v1/collections", 0)
		if _, err := caller.input.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			closedCount++
		}
	}
	if closedCount != 1 {
		t.Errorf("%d idle connections were closed, expected 1", closedCount)
	}
}

func TestCallerThatReadsAfterItsUploadGetsTheEarlyAnswer(t *testing.T) {
	t.Parallel()
	g := openTestGateway(t, time.Minute)
	// The body exceeds the sockets' buffers.
	const bodyBytes = 32 << 20
	for expectedStatus, handler := range map[int]http.Handler{http.StatusRequestEntityTooLarge: g.buildOwnerHandler(), http.StatusUnauthorized: g} {
		caller := startLimitedServer(t, 1, handler)()
		caller.sendHeader(t, "PUT /v1/collections/maker/record?key=k", bodyBytes)
		_, err := caller.Write(make([]byte, bodyBytes))
		require.NoError(t, err)
		caller.requireStatus(t, expectedStatus)
	}
}

func TestRejectedUploadThatStallsIsAnsweredAndDisconnected(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	caller := startLimitedServer(t, 1, openTestGateway(t, time.Minute).buildOwnerHandler())()
	caller.sendHeader(t, "PUT /unknown", 100)
	caller.requireStatus(t, http.StatusNotFound)
	if _, err := caller.input.Peek(1); !errors.Is(err, io.EOF) {
		t.Errorf("the next read has the error %v, expected the end of the connection", err)
	}
}

// The write deadline covers one chunk, so reading a few chunks must complete a write.
func TestSlowReaderUnblocksTheNextWrite(t *testing.T) {
	t.Parallel()
	var chunkCount atomic.Int64
	caller := startLimitedServer(t, 1, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for chunk := []byte(strings.Repeat("x", writeChunkBytes)); ; chunkCount.Add(1) {
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
	}))()
	require.NoError(t, caller.Conn.(*net.TCPConn).SetReadBuffer(writeChunkBytes))
	caller.sendHeader(t, "GET /", 0)
	for range 3 {
		blockedCount := int64(-1)
		for ; blockedCount != chunkCount.Load(); time.Sleep(200 * time.Millisecond) {
			blockedCount = chunkCount.Load()
		}
		require.Value(io.CopyN(io.Discard, caller.input, 3*writeChunkBytes))
		transporttest.WaitUntil(t, "another write ends", func() bool { return chunkCount.Load() > blockedCount })
	}
}
