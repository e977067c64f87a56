package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestUnreadLogDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const droppedCount = 7
		reader, destination := io.Pipe()
		var w *Writer
		w = NewWriter(destination, func(lineCount uint64) { fmt.Fprintln(w, "dropped", lineCount) })
		var expected, actual strings.Builder
		// The goroutine holds one line while it is blocked.
		for index := range 1 + maxQueuedLines {
			fmt.Fprintln(io.MultiWriter(w, &expected), index)
			synctest.Wait()
		}
		for range droppedCount {
			fmt.Fprintln(w, "excess")
		}
		w.Flush()

		go func() { _, _ = io.Copy(&actual, reader) }()
		synctest.Wait()
		w.Close()
		_ = destination.Close()
		if fmt.Fprintln(&expected, "dropped", droppedCount); actual.String() != expected.String() {
			t.Errorf("the log has %d bytes, expected %d", actual.Len(), expected.Len())
		}
	})
}
