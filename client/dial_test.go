package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// startDials starts count dials to address, each of which returns a value from results.
func startDials(ctx context.Context, l *dialLimiter, address string, count int, results chan error) (startedCount *atomic.Int64, outcomes chan error) {
	startedCount, outcomes = new(atomic.Int64), make(chan error, count)
	for range count {
		go func() {
			outcomes <- l.runDial(ctx, address, func() error {
				startedCount.Add(1)
				return <-results
			})
		}()
	}
	synctest.Wait()
	return startedCount, outcomes
}

func TestDialsToOneAddressAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, results := &dialLimiter{queues: map[string]*dialQueue{}}, make(chan error)
		startedCount, outcomes := startDials(t.Context(), l, "first", 3*maxConcurrentDials, results)
		ctx, cancel := context.WithCancel(t.Context())
		_, canceled := startDials(ctx, l, "first", 1, results)
		if cancel(); !errors.Is(<-canceled, context.Canceled) {
			t.Fatal("a waiting dial ignored its context")
		}
		if err := l.runDial(t.Context(), "second", func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		results <- errors.New("connection refused")
		if synctest.Wait(); startedCount.Load() != maxConcurrentDials+1 || len(outcomes) != 1 {
			t.Fatalf("%d dials have started and %d ended, expected %d and 1", startedCount.Load(), len(outcomes), maxConcurrentDials+1)
		}
		results <- context.DeadlineExceeded
		if synctest.Wait(); startedCount.Load() != maxConcurrentDials+1 || len(outcomes) != 2*maxConcurrentDials+1 {
			t.Fatalf("after a timeout, %d dials have started and %d ended, expected the end of all waiting ones", startedCount.Load(), len(outcomes))
		}
		close(results)
		if synctest.Wait(); len(l.queues) != 0 {
			t.Fatalf("%d queues remain", len(l.queues))
		}
	})
}
