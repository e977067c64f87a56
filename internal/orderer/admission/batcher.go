package admission

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// fullBatch is the size at which a batch closes without waiting for its interval.
// A larger submission forms a batch of its own.
var fullBatch = usage{transactionCount: 1024, byteCount: 256 << 10}

// earlyVerificationCount submissions are verified while their batch is still open. More would hardly lower the cost of each.
const earlyVerificationCount = 48

// pendingBatch holds admitted submissions, and the waiter of each.
type pendingBatch struct {
	submissions []*ledger.Submission
	waiters     []*waiter
	usage       usage
	// reservedBytes is what the submissions reserve for their results.
	reservedBytes int
	// verdicts has an element for each submission whose verification has started.
	verdicts        []bool
	runningJobCount int
	isClosed        bool
}

// batcher groups the submissions of one section into batches.
type batcher struct {
	env node.Env
	// verifyBatch takes a batch that has closed, or that has earlyVerificationCount unverified submissions.
	verifyBatch func(*pendingBatch)
	open        *pendingBatch
	closedAt    time.Time
	timer       node.Timer
}

func newBatcher(env node.Env, verifyBatch func(*pendingBatch)) *batcher {
	b := &batcher{env: env, verifyBatch: verifyBatch, open: &pendingBatch{}}
	b.timer = env.NewTimer(b.closeBatch)
	return b
}

// addSubmission adds to the open batch, which closes about one interval after the previous one, at the
// given phase. The batches of a cluster's origins then share syncs and availability votes.
func (b *batcher) addSubmission(submission *ledger.Submission, admitted *waiter, phase, interval time.Duration) {
	if len(b.open.submissions) > 0 && !b.open.usage.add(admitted.usage).isWithin(fullBatch) ||
		b.open.reservedBytes+admitted.reservedBytes > ledger.MaxBatchReservedBytes && b.open.reservedBytes > 0 {
		b.closeBatch()
	}
	b.open.reservedBytes += admitted.reservedBytes
	b.open.submissions = append(b.open.submissions, submission)
	b.open.waiters = append(b.open.waiters, admitted)
	b.open.usage = b.open.usage.add(admitted.usage)
	if !b.open.usage.isWithin(fullBatch) {
		b.closeBatch()
		return
	}
	if len(b.open.submissions)-len(b.open.verdicts) >= earlyVerificationCount {
		b.verifyBatch(b.open)
	}
	if !b.timer.IsRunning() {
		b.timer.Reset(getDelayInPhase(b.closedAt, phase, interval, b.env.Now()))
	}
}

func (b *batcher) closeBatch() {
	closed := b.open
	b.timer.Stop()
	b.open, b.closedAt = &pendingBatch{}, b.env.Now()
	closed.isClosed = true
	b.verifyBatch(closed)
}
