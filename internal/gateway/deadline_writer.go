package gateway

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/pagebudget"
)

// deadlineWriter has a write deadline only while it writes. A stream waits for the ledger between its writes, and
// package http does not extend a deadline that has passed.
type deadlineWriter struct {
	response http.ResponseWriter
	// account is nil if the response holds no charged bytes.
	account *pagebudget.Account

	mutex                    sync.Mutex
	isWriting, isInterrupted bool
}

// Write fails once the reader has taken writeTimeout for one chunk.
func (w *deadlineWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		err = w.runWithDeadline(func() error {
			count, err := w.response.Write(chunk)
			writtenCount += count
			return err
		})
		if err != nil {
			break
		}
		if w.account != nil {
			w.account.NoteTransfer(len(chunk))
		}
	}
	return writtenCount, err
}

func (w *deadlineWriter) flushResponse() error {
	return w.runWithDeadline(http.NewResponseController(w.response).Flush)
}

func (w *deadlineWriter) runWithDeadline(write func() error) error {
	if err := w.setDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return cmp.Or(write(), w.setDeadline(time.Time{}))
}

func (w *deadlineWriter) setDeadline(deadline time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInterrupted {
		return os.ErrDeadlineExceeded
	}
	w.isWriting = !deadline.IsZero()
	return http.NewResponseController(w.response).SetWriteDeadline(deadline)
}

// interruptWrites fails a write that is waiting for the reader, and every later one.
func (w *deadlineWriter) interruptWrites() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInterrupted = true; w.isWriting {
		_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
	}
}
