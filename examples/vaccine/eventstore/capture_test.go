package eventstore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/client"
)

// slowLedger applies one transaction per interval, until it has applied capacity transactions.
type slowLedger struct {
	ticks    <-chan time.Time
	capacity atomic.Int64
}

func (l *slowLedger) SubmitAsync(ctx context.Context, _ client.Transaction, done func(client.Result)) {
	go func() {
		select {
		case <-l.ticks:
			if l.capacity.Add(-1) >= 0 {
				done(client.Result{Receipt: &client.Receipt{Status: client.StatusApplied, Values: []client.Value{{Data: []byte("true")}}}})
				return
			}
			<-ctx.Done()
		case <-ctx.Done():
		}
		done(client.Result{Err: &client.UnknownError{Reason: client.ReasonBlockStepsExhausted, Cause: ctx.Err()}})
	}()
}

func TestCaptureTimesOutOnlyWithoutProgress(t *testing.T) {
	const callCount = 30
	calls := func(yield func(client.Operation, int) bool) {
		for range callCount {
			if !yield(client.Get("key"), keyBytes) {
				return
			}
		}
	}
	for capacity, expected := range map[int]error{callCount: nil, callCount / 2: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ledger := &slowLedger{ticks: time.Tick(7 * time.Second)}
			ledger.capacity.Store(int64(capacity))
			if newCount, _, err := submitCalls(t.Context(), ledger, "maker", calls); newCount != capacity || !errors.Is(err, expected) {
				t.Errorf("%d calls applied with the error %v, expected %d with %v", newCount, err, capacity, expected)
			}
		})
	}
}
