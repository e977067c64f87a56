package client

import (
	"sync"
	"time"
)

// inbox holds the new calls of one route, so that at most one submitting goroutine waits for the route's mutex.
// That goroutine queues the calls of the others too. See journal/client-cost.md.
type inbox struct {
	mutex sync.Mutex
	calls []submittedCall
	// isDraining is set while a goroutine is responsible for calls.
	isDraining bool
	// spare is an empty buffer. The route's mutex guards it.
	spare []submittedCall
}

type submittedCall struct {
	*call
	key         batchKey
	submittedAt time.Time
}

// addCall reports whether the caller must drain the inbox.
func (b *inbox) addCall(added submittedCall) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasDraining := b.isDraining
	b.calls, b.isDraining = append(b.calls, added), true
	return !wasDraining
}

// takeCalls runs under the route's mutex. The result is valid until its next call.
func (b *inbox) takeCalls() []submittedCall {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.calls
	b.calls, b.spare = b.spare, taken[:0]
	return taken
}

// continueDraining reports whether further calls have arrived. Otherwise it ends the caller's responsibility.
func (b *inbox) continueDraining() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isDraining = len(b.calls) > 0
	return b.isDraining
}

// addCall queues pending behind every older transaction of its size class.
func (t *route) addCall(pending *call, key batchKey) {
	if t.inbox.addCall(submittedCall{pending, key, time.Now()}) && t.queueNewCalls() {
		t.workers.post(func() {
			for hasMore := true; hasMore; {
				hasMore = t.queueNewCalls()
			}
		})
	}
}

// queueNewCalls moves the calls of the inbox to the sendQueue, and reports whether it must run again.
func (t *route) queueNewCalls() bool {
	var unsent []*call
	t.mutex.Lock()
	calls := t.inbox.takeCalls()
	for _, added := range calls {
		if t.isClosed {
			unsent = append(unsent, added.call)
			continue
		}
		added.reservedBytes = t.sizer.chooseReservation(added.shape)
		added.key.extraSteps = t.sizer.steps.TakeExtraSteps(added.transaction)
		t.queue.addCall(added.key, added.call, t.retries.GetLatency(), added.submittedAt)
	}
	clear(calls)
	t.scheduleFlush(time.Now())
	t.mutex.Unlock()
	hasMore := t.inbox.continueDraining()
	abandonCalls(unsent, ErrClosed)
	return hasMore
}
