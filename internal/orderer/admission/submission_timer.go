package admission

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// submissionTimer divides a submission's time at its origin into stages.
type submissionTimer struct {
	stages *node.SubmissionStages
	// batchedAt is zero for a retry that joined the batch of an earlier copy.
	arrivedAt, batchedAt time.Time
}

func startSubmissionTimer(collection *ledger.Collection, submission *ledger.Submission, now time.Time) submissionTimer {
	stages := &node.StagesOfLocal
	switch isShared, hasReads := len(collection.Committee) > 1, len(submission.Envelope.Minimums) > 0; {
	case isShared && hasReads:
		stages = &node.StagesOfSharedRead
	case isShared:
		stages = &node.StagesOfShared
	case hasReads:
		stages = &node.StagesOfLocalRead
	case submission.Envelope.CrossShard:
		stages = &node.StagesOfCrossShard
	}
	return submissionTimer{stages: stages, arrivedAt: now}
}

// recordStages runs when the replies leave. deliveredAt is zero if they have overtaken their block.
func (t submissionTimer) recordStages(env node.Env, deliveredAt time.Time) {
	if t.stages != nil && !t.batchedAt.IsZero() && !deliveredAt.IsZero() {
		env.RecordLatency(t.stages.Batching, t.batchedAt.Sub(t.arrivedAt))
		env.RecordLatency(t.stages.Ordering, deliveredAt.Sub(t.batchedAt))
		env.RecordLatency(t.stages.Firewall, env.Now().Sub(deliveredAt))
	}
}
