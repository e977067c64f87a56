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

// updateBudgetMembers omits a private collection, whose pacer already counts the work of all collections.
func (l *collectionLog) updateBudgetMembers() {
	if len(l.collection.Committee) > 1 && l.history.committed.GetRules().HasBlockBudget {
		l.budgetShare.SetMembers(l.committee.Members)
	}
}

// noteBlockActivity runs for each proposal and delivery.
func (l *collectionLog) noteBlockActivity() {
	l.blockBudget.StartSample()
	l.budgetShare.NoteActivity()
}

// chargeBudgets takes each delivered block, with the batches that this orderer holds of it.
func (l *collectionLog) chargeBudgets(header *ledger.Header, batches []*ledger.Batch) {
	l.noteBlockActivity()
	l.budgetShare.NoteDelivery()
	if header.GetRules().ChargesWork {
		hasRelease := l.directory.IsCheckpoint(header) || admission.HasRepliesFrom(l.self.Cluster(), batches)
		l.updateSlowdownRule()
		l.budgetShare.Slowdown.AddBlock(header.Height, header.ComputeShardWork(l.self.Cluster().Shard), hasRelease, l.committee.Voters)
	}
}

func (l *collectionLog) updateSlowdownRule() {
	l.budgetShare.Slowdown.HasByteSlowdowns = l.history.committed.GetRules().HasByteSlowdowns
}

// noteAnswered takes the height of a verified release.
func (l *collectionLog) noteAnswered(height uint64) {
	deliveredAt, wasOwed := l.budgetShare.Slowdown.FindOldestUnanswered()
	hasChanged := l.budgetShare.Slowdown.NoteAnswered(height, l.committee.Voters)
	if nextDeliveredAt, isOwed := l.budgetShare.Slowdown.FindOldestUnanswered(); wasOwed && (!isOwed || nextDeliveredAt.After(deliveredAt)) {
		l.releaseLag.noteRelease(deliveredAt, l.env.Now())
	}
	if hasChanged && l.voter != nil {
		l.voter.replica.Advance()
	}
}

func (l *collectionLog) handleBudgetRequest(from ledger.NodeID, request *wire.BudgetRequest) error {
	l.updateSlowdownRule()
	err := l.budgetShare.Slowdown.HandleRequest(from, request)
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

func (o releaseObserver) NoteBundle(height uint64, byteCount int, receivedAt time.Time) {
	o.Intake.NoteBundle(height, byteCount, receivedAt)
	o.log.noteAnswered(height)
}

// IsVoteDelayed applies the slowdown that a backlogged cluster has requested.
func (v *voter) IsVoteDelayed(block *consensus.Block, receivedAt time.Time) bool {
	voteDelay := v.log.budgetShare.Slowdown.NoteProposal(block.Header.ComputeWork(), block.Header.ComputeByteWork())
	remaining := timing.GetRemaining(voteDelay, receivedAt, v.log.env.Now())
	if remaining > 0 {
		v.pacingTimer.Reset(remaining)
	}
	return remaining > 0
}
