package admission

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/wire"
)

// fullBatch is the size at which a batch closes without waiting for its interval.
// A larger submission forms a batch of its own.
var fullBatch = usage{transactionCount: 1024, byteCount: 256 << 10}

// earlyVerificationCount submissions are verified while their batch is still open. More would hardly lower the cost of each.
const earlyVerificationCount = 48

// maxOpenBatchCount bounds the different sets of dependencies for which a section has an open batch.
const maxOpenBatchCount = 64

// pendingBatch holds admitted submissions, and the waiter of each.
type pendingBatch struct {
	submissions []*ledger.Submission
	waiters     []*waiter
	// rejectedByID has the latest waiter of each submission that was rejected during a stall, after which the batch may still be ordered.
	rejectedByID map[ledger.SubmissionID]*waiter
	// minimums are those of the first submission. All others name the same collections, and agree on allowsStaleReads.
	minimums         []*wire.MinimumPosition
	allowsStaleReads bool
	usage            usage
	// reservedBytes is what the submissions reserve for their results.
	reservedBytes int
	// verdicts has an element for each submission whose verification has started.
	verdicts        []bool
	runningJobCount int
	isClosed        bool
}

func (b *pendingBatch) hasReads() bool { return len(b.minimums) > 0 }

// batcher groups the submissions of one section into batches. The submissions of a batch read the same
// dependencies, so that one of them waits only for the dependencies that it reads.
type batcher struct {
	env      node.Env
	schedule *flowcontrol.Schedule
	// verifyBatch takes a batch that has closed, or that has earlyVerificationCount unverified submissions.
	verifyBatch func(*pendingBatch)
	// open holds batches that are not empty, oldest first.
	open     []*pendingBatch
	closedAt time.Time
	timer    node.Timer
}

func newBatcher(env node.Env, schedule *flowcontrol.Schedule, verifyBatch func(*pendingBatch)) *batcher {
	b := &batcher{env: env, schedule: schedule, verifyBatch: verifyBatch}
	b.timer = env.NewTimer(func() {
		for len(b.open) > 0 {
			b.closeBatch(b.open[0])
		}
	})
	return b
}

func (b *batcher) addSubmission(submission *ledger.Submission, admitted *waiter) {
	batch := b.selectBatch(submission, admitted)
	batch.reservedBytes += admitted.reservedBytes
	batch.submissions = append(batch.submissions, submission)
	batch.waiters = append(batch.waiters, admitted)
	batch.usage = batch.usage.add(admitted.usage)
	if !batch.usage.isWithin(fullBatch) {
		b.closeBatch(batch)
		return
	}
	if len(batch.submissions)-len(batch.verdicts) >= earlyVerificationCount {
		b.verifyBatch(batch)
	}
	if !b.timer.IsRunning() {
		b.timer.Reset(b.schedule.GetBatchDelay(b.closedAt))
	}
}

// selectBatch returns an open batch for the reads of submission, with room for admitted.
func (b *batcher) selectBatch(submission *ledger.Submission, admitted *waiter) *pendingBatch {
	minimums, allowsStaleReads := submission.Envelope.Minimums, submission.AllowsStaleReads()
	index := slices.IndexFunc(b.open, func(batch *pendingBatch) bool {
		return batch.allowsStaleReads == allowsStaleReads &&
			slices.EqualFunc(batch.minimums, minimums, func(a, b *wire.MinimumPosition) bool { return a.Collection == b.Collection })
	})
	switch {
	case index >= 0 && b.open[index].hasRoomFor(admitted):
		return b.open[index]
	case index >= 0:
		b.closeBatch(b.open[index])
	case len(b.open) == maxOpenBatchCount:
		b.closeBatch(b.open[0])
	}
	b.open = append(b.open, &pendingBatch{minimums: minimums, allowsStaleReads: allowsStaleReads})
	return b.open[len(b.open)-1]
}

func (b *pendingBatch) hasRoomFor(admitted *waiter) bool {
	return b.usage.add(admitted.usage).isWithin(fullBatch) &&
		(b.reservedBytes == 0 || b.reservedBytes+admitted.reservedBytes <= ledger.MaxBatchReservedBytes)
}

func (b *batcher) closeBatch(closed *pendingBatch) {
	if b.open = slices.DeleteFunc(b.open, func(batch *pendingBatch) bool { return batch == closed }); len(b.open) == 0 {
		b.timer.Stop()
	}
	b.closedAt, closed.isClosed = b.env.Now(), true
	b.verifyBatch(closed)
}
