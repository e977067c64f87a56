package gateway

import (
	"bufio"
	"context"
	"sync"
	"time"

	"pinegate.example/cordon/internal/pagebudget"
)

const (
	// flushDelay bounds how long data waits in a stream's buffer.
	flushDelay = time.Millisecond
	// keepAliveInterval is the longest silence of a stream, which shows both ends a broken connection.
	keepAliveInterval = 15 * time.Second
)

// stream is a response of unknown length. It holds one buffer: a write blocks while
// the reader is slow, which stops the SDK's iterator from requesting more pages.
type stream struct {
	// ctx ends when the caller disconnects, a flush fails, the caller's rights end or the shutdown begins.
	ctx    context.Context
	cancel context.CancelFunc
	writer *deadlineWriter
	// keepAlive is written after keepAliveInterval without data.
	keepAlive string
	// release returns the stream's slot.
	release func()

	mutex                      sync.Mutex
	buffer                     *bufio.Writer
	timer                      *time.Timer
	isFlushScheduled, isClosed bool
}

// openStream sends nothing yet, so that a problem can replace the response until the first Write.
func (e *exchange) openStream(contentType, keepAlive string) (*stream, error) {
	account := &pagebudget.Account{Group: e.findWaitGroup(true), StartedAt: e.startedAt, Bytes: e.byteBudget, FetchSlots: e.fetchSlots}
	slot := e.streamSlots.NewHolder(account, nil) // Nothing waits for this budget, so it evicts nothing.
	if !slot.TryAcquire(1, 0) {
		return nil, newProblem(codeOverloaded, "the open streams have reached the limit of %d in one collection, or of %d in all", maxGroupStreamCount, maxStreamCount)
	}
	writer := &deadlineWriter{response: e.writer, account: account}
	account.Disconnect = writer.interruptWrites
	s := &stream{writer: writer, keepAlive: keepAlive, buffer: bufio.NewWriterSize(writer, writeChunkBytes)}
	if ctx := pagebudget.WithAccount(e.request.Context(), account); e.expiry.IsZero() {
		s.ctx, s.cancel = context.WithCancel(ctx)
	} else {
		s.ctx, s.cancel = context.WithDeadline(ctx, e.expiry)
	}
	unregister := context.AfterFunc(e.revoked, s.cancel)
	s.release = func() {
		unregister()
		slot.Release()
	}
	setContentType(e.writer, contentType)
	e.writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold the events in its buffer.
	return s, nil
}

// Write is writeItem for data.
func (s *stream) Write(data []byte) (count int, err error) {
	err = s.writeItem(func(output *bufio.Writer) { count, _ = output.Write(data) })
	return count, err
}

// writeItem sends what encode writes, which a keep-alive never divides, within flushDelay.
func (s *stream) writeItem(encode func(*bufio.Writer)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer == nil {
		s.timer = time.AfterFunc(flushDelay, s.flushBuffer)
	} else if !s.isFlushScheduled {
		s.timer.Reset(flushDelay)
	}
	s.isFlushScheduled = true
	encode(s.buffer)
	_, err := s.buffer.Write(nil) // The buffer keeps its first error.
	return err
}

func (s *stream) flushBuffer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if !s.isFlushScheduled {
		_, _ = s.buffer.WriteString(s.keepAlive) // Flush returns the error.
	}
	s.isFlushScheduled = false
	s.timer.Reset(keepAliveInterval)
	if s.buffer.Flush() != nil || s.writer.flushResponse() != nil {
		s.cancel()
	}
}

// close must precede the handler's return, after which the timer may not use the response.
// It returns an error unless everything was sent. After an eviction, the connection is still intact.
func (s *stream) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.timer != nil {
		s.timer.Stop()
	}
	defer s.release()
	defer s.cancel()
	return s.buffer.Flush()
}
