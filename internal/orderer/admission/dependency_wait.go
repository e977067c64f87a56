package admission

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// MinimumTimeout is how long a submission waits for its dependencies.
const MinimumTimeout = 500 * time.Millisecond

// deferredSubmission waits until this orderer holds its minimum positions, and none of those dependencies has stalled.
type deferredSubmission struct {
	submission *ledger.Submission
	waiter     *waiter
	receivedAt time.Time
}

// findStallTimeout reports whether a dependency that submission reads has stalled. The timeout runs from the start
// of the stall, so that the reads during a long one do not occupy their client's share.
func (in *Intake) findStallTimeout(submission *ledger.Submission) (remaining time.Duration, isStalled bool) {
	envelope, allowsStaleReads := &submission.Envelope, submission.AllowsStaleReads()
	remaining, section := MinimumTimeout, in.Self.Cluster().Shard
	if envelope.CrossShard {
		section = in.Directory.ShardCount
	}
	for _, minimum := range envelope.Minimums {
		if since, found := in.log.FindStall(ledger.CollectionID(minimum.Collection), section, allowsStaleReads); found {
			remaining, isStalled = min(remaining, timing.GetRemaining(MinimumTimeout, since, in.env.Now())), true
		}
	}
	return remaining, isStalled
}

func (in *Intake) holdsMinimums(submission *ledger.Submission) bool {
	for _, minimum := range submission.Envelope.Minimums {
		if !in.log.HoldsMinimum(ledger.CollectionID(minimum.Collection), minimum.Position) {
			return false
		}
	}
	return true
}

func (in *Intake) addOrDefer(deferred deferredSubmission) {
	switch remaining, isStalled := in.findStallTimeout(deferred.submission); {
	case !isStalled && in.holdsMinimums(deferred.submission):
		in.addToBatch(deferred.submission, deferred.waiter)
	case remaining == 0 || timing.GetRemaining(MinimumTimeout, deferred.receivedAt, in.env.Now()) == 0:
		in.rejectWaiter(deferred.waiter, wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED)
	default:
		in.awaitingDependency = append(in.awaitingDependency, deferred)
		node.StartTimer(in.dependencyTimer, MinimumTimeout/4)
	}
}

// RetryDeferred runs when a dependency advances, or a read that was not executable may have become so.
func (in *Intake) RetryDeferred() {
	if delay := in.rechecks.GetDelay(in.env.Now()); delay > 0 {
		in.dependencyTimer.Reset(delay)
	} else {
		in.recheckDeferred()
	}
}

// recheckDeferred admits the submissions whose dependencies are ready, and rejects those that timed out.
func (in *Intake) recheckDeferred() {
	in.rechecks.NoteRecheck(len(in.awaitingDependency)+len(in.unorderedReads), in.env.Now())
	pending := in.awaitingDependency
	in.awaitingDependency = nil
	for _, deferred := range pending {
		in.addOrDefer(deferred)
	}
	// A stalled batch may still be ordered, but must not make this orderer seem overloaded until then.
	in.unorderedReads = slices.DeleteFunc(in.unorderedReads, func(batch *pendingBatch) bool {
		remaining, isStalled := in.findStallTimeout(batch.submissions[0])
		if isStalled && remaining == 0 {
			batch.rememberWaiters()
			in.rejectBatch(batch, wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED)
		}
		return batch.waiters == nil
	})
}

func (b *pendingBatch) rememberWaiters() {
	if b.rejectedByID == nil {
		b.rejectedByID = map[ledger.SubmissionID]*waiter{}
	}
	for _, each := range b.waiters {
		b.rejectedByID[each.id] = each
	}
}

// restoreWaiter makes the client that a stall has rejected await the replies to a submission of the delivered batch.
// A client repeats a submission only until it signs a new one, whose reads would wait for the whole lag again.
func (in *Intake) restoreWaiter(batch *pendingBatch, id ledger.SubmissionID) {
	if rejected := batch.rejectedByID[id]; rejected != nil {
		restored := *rejected
		restored.isRemoved = false
		in.waiters.add(&restored)
		batch.waiters = append(batch.waiters, &restored)
	}
}
