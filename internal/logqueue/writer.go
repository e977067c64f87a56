package logqueue

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLines = 4096
	// flushTimeout is how long an exit waits for the log's reader.
	flushTimeout = time.Second
)

// entry is a line, or a request to close flushed once all earlier lines are written.
type entry struct {
	line    []byte
	flushed chan struct{}
}

// Writer is an io.Writer that never blocks or fails. It is safe for concurrent use.
type Writer struct {
	entries      chan entry
	closed       chan struct{}
	droppedCount atomic.Uint64
}

// IgnoreBrokenPipes makes a write to a standard stream without a reader fail, instead of ending the process.
func IgnoreBrokenPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// NewWriter returns a Writer to destination. When the queue has drained after an
// overflow, it calls reportDropped, which may write to the Writer.
func NewWriter(destination io.Writer, reportDropped func(lineCount uint64)) *Writer {
	w := &Writer{entries: make(chan entry, maxQueuedLines), closed: make(chan struct{})}
	go w.writeEntries(destination, reportDropped)
	return w
}

func (w *Writer) writeEntries(destination io.Writer, reportDropped func(lineCount uint64)) {
	for {
		select {
		case <-w.closed:
			return
		case next := <-w.entries:
			if next.flushed != nil {
				close(next.flushed)
			} else {
				_, _ = destination.Write(next.line) // There is no other log for this error.
			}
		}
		if len(w.entries) == 0 && w.droppedCount.Load() > 0 {
			reportDropped(w.droppedCount.Swap(0))
		}
	}
}

// Write queues or drops a copy of line.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.entries <- entry{line: bytes.Clone(line)}:
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, or for flushTimeout.
func (w *Writer) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case w.entries <- entry{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}

// Close flushes the queue and ends the goroutine. Later lines are lost.
func (w *Writer) Close() {
	w.Flush()
	close(w.closed)
}
