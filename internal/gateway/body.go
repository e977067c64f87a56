package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/clientjson"
)

// A body is charged to gateway.bodyBytes as its chunks arrive, so a stalled upload holds only what it has sent.
// Incomplete bodies could then take the whole limit and wait for each other. To prevent that deadlock, a single chunk
// is charged only if bodyHeadroomBytes remain free. Otherwise the request waits for the whole rest of its body at once.
// That rest may also come from its collection's reserve, so that the outage of one collection blocks no other.
const (
	// bodyChunkBytes is also the length from which a body is charged. maxConnections bounds the shorter bodies.
	bodyChunkBytes    = 64 << 10
	bodyHeadroomBytes = 2 * clientjson.MaxOperationsBytes
	// bodyChunkTimeout is the time in which a caller must send each chunk.
	bodyChunkTimeout = 10 * time.Second
)

// readBody sets e.body. Even after an error, the caller must call releaseBody.
func (e *exchange) readBody(maxBytes int64) error {
	header, lengthBound := e.request.Header, e.request.ContentLength
	switch {
	case lengthBound == 0:
		return nil
	case lengthBound > maxBytes:
		return newBodyTooLargeProblem(maxBytes)
	case header.Get("Content-Encoding") != "" || strings.HasPrefix(header.Get("Content-Type"), "multipart/"):
		return newProblem(codeInvalidRequest, "the body must be the content itself, without a Content-Encoding or a multipart envelope")
	case lengthBound < 0:
		lengthBound = maxBytes
	}
	input, requestDeadline := http.MaxBytesReader(e.writer, e.request.Body, lengthBound), time.Now().Add(requestTimeout)
	controller := http.NewResponseController(e.writer)
	var chunks [][]byte
	for receivedBytes, isComplete := int64(0), false; !isComplete; {
		// Setting a deadline fails only on a closed connection, which the read reports.
		_ = controller.SetReadDeadline(time.Now().Add(min(bodyChunkTimeout, time.Until(requestDeadline))))
		// The byte past lengthBound finds the end of the body, or shows that it is too large.
		chunk, err := readChunk(input, min(bodyChunkBytes, lengthBound-receivedBytes+1))
		if err != nil {
			return convertReadError(err, maxBytes)
		}
		chunks, isComplete = append(chunks, chunk), len(chunk) < bodyChunkBytes
		receivedBytes += int64(len(chunk))
		if err := e.chargeBody(receivedBytes, lengthBound); err != nil {
			return err
		}
	}
	// The server now reads to detect a disconnection, and would cancel the request at the deadline.
	_ = controller.SetReadDeadline(time.Time{})
	e.body = bytes.Join(chunks, nil)
	return nil
}

// readChunk returns fewer than byteCount bytes only at the end of input. io.ReadFull would report that end with the
// same error as a truncated body.
func readChunk(input io.Reader, byteCount int64) ([]byte, error) {
	chunk := make([]byte, byteCount)
	for length := 0; length < len(chunk); {
		count, err := input.Read(chunk[length:])
		length += count
		if errors.Is(err, io.EOF) {
			return chunk[:length], nil
		}
		if err != nil {
			return nil, err
		}
	}
	return chunk, nil
}

// chargeBody raises the request's charge to receivedBytes or, if it has to wait, to lengthBound.
func (e *exchange) chargeBody(receivedBytes, lengthBound int64) error {
	if receivedBytes < bodyChunkBytes || receivedBytes <= e.chargedBytes+e.reservedBytes {
		return nil
	}
	if e.tryAcquireBodyBytes(receivedBytes-e.chargedBytes, bodyHeadroomBytes) {
		e.chargedBytes = receivedBytes
		return nil
	}
	switch remainingBytes := lengthBound - e.chargedBytes; e.waitForBodyBytes(remainingBytes) {
	case nil:
		return newProblem(codeOverloaded, "the bodies of the requests in progress have reached the limit of %d bytes", maxPendingBodyBytes)
	case e.bodyBytes:
		e.chargedBytes = lengthBound
	default:
		e.reservedBytes = remainingBytes
	}
	return nil
}

// waitForBodyBytes acquires byteCount from e.bodyBytes or the collection's reserve, and returns which, or nil after the timeout.
func (e *exchange) waitForBodyBytes(byteCount int64) *semaphore.Weighted {
	reserve := e.getQuerySlots().bodyReserve
	if e.tryAcquireBodyBytes(byteCount, 0) {
		return e.bodyBytes
	}
	if reserve.TryAcquire(byteCount) {
		return reserve
	}
	ctx, cancel := context.WithTimeout(e.request.Context(), e.timeout)
	defer cancel()
	var first atomic.Pointer[semaphore.Weighted]
	var waiters sync.WaitGroup
	for _, candidate := range [...]*semaphore.Weighted{e.bodyBytes, reserve} {
		waiters.Go(func() {
			defer cancel()
			if candidate.Acquire(ctx, byteCount) == nil && !first.CompareAndSwap(nil, candidate) {
				candidate.Release(byteCount)
			}
		})
	}
	waiters.Wait()
	return first.Load()
}

func (e *exchange) releaseBody() {
	e.bodyBytes.Release(e.chargedBytes)
	if e.reservedBytes > 0 {
		e.getQuerySlots().bodyReserve.Release(e.reservedBytes)
	}
}

// tryAcquireBodyBytes acquires byteCount from g.bodyBytes if headroomBytes remain free afterwards.
func (g *gateway) tryAcquireBodyBytes(byteCount, headroomBytes int64) bool {
	g.headroomMutex.Lock()
	defer g.headroomMutex.Unlock()
	if !g.bodyBytes.TryAcquire(byteCount + headroomBytes) {
		return false
	}
	g.bodyBytes.Release(headroomBytes)
	return true
}

func convertReadError(err error, maxBytes int64) error {
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newBodyTooLargeProblem(maxBytes)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newProblem(codeInvalidRequest, "the body is incomplete: each %d bytes must arrive within %s, and all within %s",
			bodyChunkBytes, bodyChunkTimeout, requestTimeout)
	}
	return newProblem(codeInvalidRequest, "the body is incomplete: %v", err)
}

func newBodyTooLargeProblem(maxBytes int64) error {
	return newProblem(codeBodyTooLarge, "the body exceeds this path's limit of %d bytes", maxBytes)
}
