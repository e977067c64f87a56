package admission

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
)

// skippedTimeout is the least time for which a waiter outlives a release of a later block. A
// faulty filter can send that release early, while an honest one still has the waiter's bundle.
const skippedTimeout = 10 * time.Second

// waiter is a client connection that expects the replies to a submission.
type waiter struct {
	flowcontrol.Ticket
	id    ledger.SubmissionID
	usage usage
	// reservedBytes is what the submission reserves for its results.
	reservedBytes int
	// height is the block that holds the submission, or zero until that is delivered.
	height      uint64
	deliveredAt time.Time
	// forwardedCopy identifies the unverified copy of a bundle that the client has been sent, or is zero.
	forwardedCopy uint64
	isRemoved     bool
	timer         submissionTimer
}

// waiters holds the unanswered submissions. No timeout removes one that executors may still
// answer. One that they have passed without a reply, because it does not decrypt, is forgotten.
type waiters struct {
	env         node.Env
	waitersByID map[ledger.SubmissionID][]*waiter
	queue       *flowcontrol.AdmissionQueue

	// delivered is in ascending height. Its first element is never a removed one.
	delivered []*waiter
	// passedCount elements at the start of delivered have returned their credits.
	passedCount int
	// timedHeight was answeredHeight when timer started.
	answeredHeight, timedHeight uint64
	timer                       node.Timer
}

func newWaiters(env node.Env, queue *flowcontrol.AdmissionQueue) *waiters {
	w := &waiters{env: env, queue: queue, waitersByID: map[ledger.SubmissionID][]*waiter{}}
	w.timer = env.NewTimer(w.removeSkipped)
	return w
}

func (w *waiters) add(added *waiter) {
	w.waitersByID[added.id] = append(w.waitersByID[added.id], added)
}

func (w *waiters) remove(removed *waiter) {
	removed.isRemoved = true
	w.queue.Remove(&removed.Ticket)
	if others := w.waitersByID[removed.id]; len(others) == 1 {
		delete(w.waitersByID, removed.id)
	} else {
		// Waiters usually leave in order, so the search ends at the first element.
		others[slices.Index(others, removed)] = others[0]
		w.waitersByID[removed.id] = others[1:]
	}
	for len(w.delivered) > 0 && w.delivered[0].isRemoved {
		w.delivered[0] = nil
		w.delivered, w.passedCount = w.delivered[1:], max(w.passedCount-1, 0)
	}
	if len(w.delivered) == 0 {
		w.timer.Stop()
	}
}

func (w *waiters) noteDelivered(delivered []*waiter, height uint64) {
	now := w.env.Now()
	for _, each := range delivered {
		if !each.isRemoved {
			w.queue.NoteOrdered(&each.Ticket)
			each.height, each.deliveredAt = height, now
			w.delivered = append(w.delivered, each)
		}
	}
	w.scheduleRemoval()
}

func (w *waiters) noteAnswered(height uint64) {
	w.answeredHeight = max(w.answeredHeight, height)
	w.scheduleRemoval()
}

// scheduleRemoval returns the credits at once, so that submissions which do not decrypt cannot keep an origin congested.
func (w *waiters) scheduleRemoval() {
	for ; w.passedCount < len(w.delivered) && w.delivered[w.passedCount].height <= w.answeredHeight; w.passedCount++ {
		w.queue.Remove(&w.delivered[w.passedCount].Ticket)
	}
	if len(w.delivered) > 0 && w.delivered[0].height <= w.answeredHeight && !w.timer.IsRunning() {
		w.timedHeight = w.answeredHeight
		w.timer.Reset(skippedTimeout)
	}
}

func (w *waiters) removeSkipped() {
	for len(w.delivered) > 0 && w.delivered[0].height <= w.timedHeight {
		w.remove(w.delivered[0])
	}
	w.scheduleRemoval()
}
