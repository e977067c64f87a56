package orderer

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/admission"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

func (l *collectionLog) updateBudgetMembers() {
	if l.history.committed.GetRules().HasBlockBudget {
		l.schedule.SetMembers(l.committee.Members)
	}
}

// chargeBudgets takes each delivered block, with the batches that this orderer holds of it.
func (l *collectionLog) chargeBudgets(header *ledger.Header, batches []*ledger.Batch) {
	l.schedule.NoteActivity()
	if header.GetRules().ChargesWork {
		hasRelease := l.directory.IsCheckpoint(header) || admission.HasRepliesFrom(l.self.Cluster(), batches)
		l.updateSlowdownRule()
		l.schedule.Slowdown.AddBlock(header.Height, header.ComputeShardWork(l.self.Cluster().Shard), hasRelease, l.committee.Voters)
	}
}

func (l *collectionLog) updateSlowdownRule() {
	rules := l.history.committed.GetRules()
	l.schedule.Slowdown.HasByteSlowdowns, l.schedule.Slowdown.HasCollectionIntervals = rules.HasByteSlowdowns, rules.HasCollectionIntervals
}

// noteAnswered takes the height of a verified release.
func (l *collectionLog) noteAnswered(height uint64) {
	deliveredAt, wasOwed := l.schedule.Slowdown.FindOldestUnanswered()
	hasChanged := l.schedule.Slowdown.NoteAnswered(height, l.committee.Voters)
	if nextDeliveredAt, isOwed := l.schedule.Slowdown.FindOldestUnanswered(); wasOwed && (!isOwed || nextDeliveredAt.After(deliveredAt)) {
		l.releaseLag.noteRelease(deliveredAt, l.env.Now())
	}
	if hasChanged && l.voter != nil {
		l.voter.replica.Advance()
	}
}

func (l *collectionLog) handleBudgetRequest(from ledger.NodeID, request *wire.BudgetRequest) error {
	l.updateSlowdownRule()
	err := l.schedule.Slowdown.HandleRequest(from, request)
	if errors.Is(err, flowcontrol.ErrStepOfLaterFormat) {
		return nil // The sender renews its request.
	}
	if l.voter != nil {
		l.voter.replica.Advance() // The delay of a vote may have become shorter.
	}
	return err
}

// releaseObserver is the intake as receipts.Waiters. It also passes each bundle's height to the log.
type releaseObserver struct {
	*admission.Intake
	log *collectionLog
}

func (o releaseObserver) NoteBundle(height uint64, receivedAt time.Time) {
	o.Intake.NoteBundle(height, receivedAt)
	o.log.noteAnswered(height)
}

// IsVoteDelayed applies the slowdown that a backlogged cluster has requested.
func (v *voter) IsVoteDelayed(block *consensus.Block, receivedAt time.Time) bool {
	voteDelay := v.log.schedule.Slowdown.NoteProposal(block.Header.ComputeWork(), block.Header.ComputeByteWork())
	remaining := timing.GetRemaining(voteDelay, receivedAt, v.log.env.Now())
	if remaining > 0 {
		v.pacingTimer.Reset(remaining)
	}
	return remaining > 0
}
