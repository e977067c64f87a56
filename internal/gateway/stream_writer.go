package gateway

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// streamWriter has a write deadline only while it writes. A stream waits for the ledger between its writes, and
// package http does not extend a deadline that has passed.
type streamWriter struct {
	response http.ResponseWriter

	mutex                    sync.Mutex
	isWriting, isInterrupted bool
}

// Write fails once the reader has taken writeTimeout for one chunk.
func (w *streamWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		err = w.runWithDeadline(func() error {
			count, err := w.response.Write(chunk)
			writtenCount += count
			return err
		})
		if err != nil {
			break
		}
	}
	return writtenCount, err
}

func (w *streamWriter) flushResponse() error {
	return w.runWithDeadline(http.NewResponseController(w.response).Flush)
}

func (w *streamWriter) runWithDeadline(write func() error) error {
	if err := w.setDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return cmp.Or(write(), w.setDeadline(time.Time{}))
}

func (w *streamWriter) setDeadline(deadline time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInterrupted {
		return os.ErrDeadlineExceeded
	}
	w.isWriting = !deadline.IsZero()
	return http.NewResponseController(w.response).SetWriteDeadline(deadline)
}

// interruptWrite fails a write that is waiting for the reader, and every later one. Between writes it does nothing.
func (w *streamWriter) interruptWrite() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isWriting {
		w.isInterrupted = true
		_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
	}
}
