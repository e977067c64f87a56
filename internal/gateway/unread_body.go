package gateway

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// Many callers send the whole body before they read. If the gateway closed the connection first, they would get a reset
// instead of their 413 or 401, and would repeat the request. So it answers at once, and then discards the rest of the body.

// trackedBody records how a request's body has ended.
type trackedBody struct {
	io.ReadCloser
	err error
}

func (b *trackedBody) Read(buffer []byte) (count int, _ error) {
	if b.err == nil {
		count, b.err = b.ReadCloser.Read(buffer)
	}
	return count, b.err
}

// discardUnreadBodies calls next, and then reads the rest of the body within the limits for any body.
func discardUnreadBodies(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength == 0 {
			next.ServeHTTP(writer, request)
			return
		}
		// Each call of the controller fails only on a closed connection, which the read reports.
		controller, body := http.NewResponseController(writer), &trackedBody{ReadCloser: request.Body}
		_ = controller.EnableFullDuplex() // The server would otherwise wait for a part of the body before it sends the header.
		tracked := *request
		tracked.Body = body
		if next.ServeHTTP(writer, &tracked); errors.Is(body.err, io.EOF) {
			return
		}
		_ = controller.Flush()
		for deadline := time.Now().Add(requestTimeout); body.err == nil; {
			_ = controller.SetReadDeadline(time.Now().Add(min(bodyChunkTimeout, time.Until(deadline))))
			_, _ = io.CopyN(io.Discard, body, bodyChunkBytes)
		}
		if !errors.Is(body.err, io.EOF) {
			panic(http.ErrAbortHandler) // The server would take the rest of the body for the next request.
		}
	}
}
