package mempool

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

const (
	// maxSignaturesPerJob is the number of submissions from which a job takes no further batch.
	maxSignaturesPerJob = 512
	// From minSplitSignatures, which take about 4 ms, two halves are verified in parallel. That costs under a tenth more.
	minSplitSignatures = 256
	// maxSignatureTime is what a busy leader may need for each signature that a voter forwards.
	maxSignatureTime = 100 * time.Microsecond
)

var errForgedSubmission = errors.New("batch holds a submission with an invalid signature, or reserves too many result bytes and steps")

// verifyBatches checks the clients' signatures in a job, and calls done with a verdict for each batch.
func (m *member) verifyBatches(batches []*ledger.Batch, done func(verdicts []bool)) {
	var submissions []*ledger.Submission
	for _, batch := range batches {
		submissions = append(submissions, batch.Submissions...)
	}
	m.verifySubmissions(submissions, func(remaining []bool) {
		verdicts := make([]bool, len(batches))
		for index, batch := range batches {
			verdicts[index] = !slices.Contains(remaining[:len(batch.Submissions)], false) &&
				batch.ComputeReservation(m.log.GetDelivered().GetRules()) <= ledger.MaxBatchReservedBytes
			remaining = remaining[len(batch.Submissions):]
		}
		done(verdicts)
	})
}

func (m *member) verifySubmissions(submissions []*ledger.Submission, done func(verdicts []bool)) {
	parts := [][]*ledger.Submission{submissions}
	if count := len(submissions); count >= minSplitSignatures {
		parts = [][]*ledger.Submission{submissions[:count/2], submissions[count/2:]}
	}
	verdicts, runningCount := make([][]bool, len(parts)), len(parts)
	for index, part := range parts {
		node.RunJob(m.env, ledger.EstimateVerificationTime(part), func() { verdicts[index] = m.Verifier.VerifySubmissions(part) }, func() {
			runningCount--
			if runningCount == 0 {
				done(slices.Concat(verdicts...))
			}
		})
	}
}

// verificationQueues runs one job at a time for each account, so that a flood delays only its own batches.
type verificationQueues struct {
	*member
	// needsVerdict is false once a batch has a verdict from another account's queue, or has been dropped.
	needsVerdict func(*ledger.Batch) bool
	onVerdicts   func(owner account, batches []*ledger.Batch, verdicts []bool)
	// queues has an element for each account with a running job.
	queues map[account][]*ledger.Batch
	// running has the digests of the batches in those jobs. Every voter forwards an overdue batch, so one can be in all queues.
	running map[ledger.Hash]bool
}

func newVerificationQueues(
	m *member, needsVerdict func(*ledger.Batch) bool, onVerdicts func(account, []*ledger.Batch, []bool),
) *verificationQueues {
	return &verificationQueues{m, needsVerdict, onVerdicts, map[account][]*ledger.Batch{}, map[ledger.Hash]bool{}}
}

func (q *verificationQueues) addBatches(owner account, batches []*ledger.Batch) {
	if len(batches) == 0 {
		return
	}
	queue, isRunning := q.queues[owner]
	q.queues[owner] = append(queue, batches...)
	if !isRunning {
		q.startJob(owner)
	}
}

func (q *verificationQueues) startJob(owner account) {
	queue := slices.DeleteFunc(q.queues[owner], func(batch *ledger.Batch) bool { return q.running[batch.Digest] || !q.needsVerdict(batch) })
	if len(queue) == 0 {
		delete(q.queues, owner)
		return
	}
	batchCount := 0
	for signatureCount := 0; batchCount < len(queue) && signatureCount < maxSignaturesPerJob; batchCount++ {
		signatureCount += len(queue[batchCount].Submissions)
	}
	batches := slices.Clone(queue[:batchCount])
	q.queues[owner] = slices.Delete(queue, 0, batchCount)
	for _, batch := range batches {
		q.running[batch.Digest] = true
	}
	q.verifyBatches(batches, func(verdicts []bool) {
		for _, batch := range batches {
			delete(q.running, batch.Digest)
		}
		q.onVerdicts(owner, batches, verdicts)
		q.startJob(owner)
	})
}
