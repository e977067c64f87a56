package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"pinegate.example/cordon/internal/clientjson"
)

// A body is charged to gateway.byteBudget as its chunks arrive, so a stalled upload holds only what it has sent.
// Incomplete bodies could then take the whole limit and wait for each other. To prevent that deadlock, a single chunk
// is charged only if bodyHeadroomBytes remain free. Otherwise the request waits for the whole rest of its body at once.
const (
	// bodyChunkBytes is also the length from which a body is charged. maxConnections bounds the shorter bodies.
	bodyChunkBytes    = 64 << 10
	bodyHeadroomBytes = 2 * clientjson.MaxOperationsBytes
	// bodyChunkTimeout is the time in which a caller must send each chunk.
	bodyChunkTimeout = 10 * time.Second
)

// checkBodyHeaders rejects a body before any of it is read.
func (e *exchange) checkBodyHeaders(maxBytes int64) error {
	switch header := e.request.Header; {
	case e.request.ContentLength == 0:
	case e.request.ContentLength > maxBytes:
		return newBodyTooLargeProblem(maxBytes)
	case header.Get("Content-Encoding") != "" || strings.HasPrefix(header.Get("Content-Type"), "multipart/") && e.request.Pattern != approvalPath:
		return newProblem(codeInvalidRequest, "the body must be the content itself, without a Content-Encoding or a multipart envelope")
	}
	return nil
}

// readBody sets e.body.
func (e *exchange) readBody(maxBytes int64) error {
	lengthBound := e.request.ContentLength
	if err := e.checkBodyHeaders(maxBytes); err != nil || lengthBound == 0 {
		return err
	}
	if lengthBound < 0 {
		lengthBound = maxBytes
	}
	input, requestDeadline := http.MaxBytesReader(e.writer, e.request.Body, lengthBound), time.Now().Add(requestTimeout)
	controller := http.NewResponseController(e.writer)
	var chunks [][]byte
	var chargedBytes int64
	for receivedBytes, isComplete := int64(0), false; !isComplete; {
		// Setting a deadline fails only on a closed connection, which the read reports.
		_ = controller.SetReadDeadline(time.Now().Add(min(bodyChunkTimeout, time.Until(requestDeadline))))
		if err := e.checkUploadEviction(); err != nil {
			return err
		}
		// The byte past lengthBound finds the end of the body, or shows that it is too large.
		chunk, err := readChunk(input, min(bodyChunkBytes, lengthBound-receivedBytes+1))
		if err != nil {
			return cmp.Or(e.checkUploadEviction(), convertReadError(err, maxBytes))
		}
		chunks, isComplete = append(chunks, chunk), len(chunk) < bodyChunkBytes
		receivedBytes += int64(len(chunk))
		if chargedBytes, err = e.chargeBody(chargedBytes, receivedBytes, lengthBound); err != nil {
			return err
		}
	}
	if chargedBytes > 0 {
		e.heldBytes.StartLedgerWait(e.cancelWait)
	}
	// The server now reads to detect a disconnection, and would cancel the request at the deadline.
	_ = controller.SetReadDeadline(time.Time{})
	e.body = bytes.Join(chunks, nil)
	return e.checkUploadEviction()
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

// chargeBody raises chargedBytes to receivedBytes or, if the budget is nearly full, to lengthBound, and returns it.
func (e *exchange) chargeBody(chargedBytes, receivedBytes, lengthBound int64) (int64, error) {
	if receivedBytes < bodyChunkBytes {
		return 0, nil
	}
	if e.getAccount().NoteTransfer(bodyChunkBytes); receivedBytes <= chargedBytes {
		return chargedBytes, nil
	}
	holder := e.getHeldBytes()
	if chargedBytes == 0 {
		holder.StartCallerWait(e.interruptUpload)
	}
	if holder.TryAcquire(receivedBytes-chargedBytes, bodyHeadroomBytes) {
		return receivedBytes, nil
	}
	ctx, cancel := context.WithTimeout(e.ctx, e.timeout)
	defer cancel()
	if holder.StartLedgerWait(e.cancelWait); holder.Acquire(ctx, lengthBound-chargedBytes) != nil {
		return 0, cmp.Or[error](e.checkUploadEviction(), newProblem(codeOverloaded, "the requests in progress have reached the limit of %d bytes", maxHeldBytes))
	}
	holder.StartCallerWait(e.interruptUpload)
	return lengthBound, nil
}

func (e *exchange) interruptUpload() {
	e.cancel(newProblem(codeOverloaded, "the gateway is full, and the body arrived too slowly"))
	_ = http.NewResponseController(e.writer).SetReadDeadline(time.Now()) // It fails only on a closed connection.
}

// checkUploadEviction also ends the connection of an evicted upload, whose read deadline may have passed.
func (e *exchange) checkUploadEviction() error {
	eviction, isEvicted := errors.AsType[*problem](context.Cause(e.ctx))
	if !isEvicted {
		return nil
	}
	e.writer.Header().Set("Connection", "close")
	return eviction
}

func convertReadError(err error, maxBytes int64) error {
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newBodyTooLargeProblem(maxBytes)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newProblem(codeInvalidRequest, "the body is incomplete: each %d bytes must arrive within %s, and all but a file or a load within %s",
			bodyChunkBytes, bodyChunkTimeout, requestTimeout)
	}
	return newProblem(codeInvalidRequest, "the body is incomplete: %v", err)
}

func newBodyTooLargeProblem(maxBytes int64) error {
	return newProblem(codeBodyTooLarge, "the body exceeds this path's limit of %d bytes", maxBytes)
}
