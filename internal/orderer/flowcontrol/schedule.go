package flowcontrol

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A collection with more than turnTransactionCount transactions per budget interval does not wait for its turn.
	turnTransactionCount = 16
	// Turns are multiples of turnResolution on the clock, so that several collections share wake-ups, socket writes and syncs.
	turnResolution = time.Second / 32
	// budgetCheckPeriod bounds how long a leader keeps obeying a budget interval that has been withdrawn.
	budgetCheckPeriod = 250 * time.Millisecond
)

// Schedule applies the pacer to the proposals of one collection.
type Schedule struct {
	pacer      *Pacer
	collection *ledger.Collection
	shardCount int
	env        node.Env
	proposedAt time.Time
	// waitingSince is when the first batch after proposedAt became orderable, or zero.
	waitingSince time.Time
	periods      periodSelector
	// isNotarizing is true from a proposal until the leader can next propose.
	isNotarizing bool
	arrivals     arrivalPhases
}

// NewSchedule returns a schedule that allows a proposal at once.
func NewSchedule(env node.Env, pacer *Pacer, collection *ledger.Collection, shardCount int) *Schedule {
	return &Schedule{env: env, pacer: pacer, collection: collection, shardCount: shardCount}
}

func (s *Schedule) isShared() bool { return len(s.collection.Committee) > 1 }

func (s *Schedule) getStages() node.LeaderStages {
	if s.isShared() {
		return node.StagesOfSharedLeader
	}
	return node.StagesOfPrivateLeader
}

// GetInterval returns the minimum time between this orderer's proposals.
func (s *Schedule) GetInterval() time.Duration { return s.pacer.GetBlockInterval(s.isShared()) }

// getBudgetDelay returns the time until the collection's turn in budgetInterval. It ends sooner once transactionCount
// transactions have together waited as long as turnTransactionCount would, so a busy collection gets more blocks.
func (s *Schedule) getBudgetDelay(transactionCount int, budgetInterval time.Duration) time.Duration {
	// Each collection has its own phase, or the collections that caused an overload would keep proposing together.
	phase := time.Duration(uint64(s.collection.ID) % uint64(budgetInterval)).Truncate(turnResolution)
	since, now := cmp.Or(s.waitingSince, s.proposedAt), s.env.Now()
	return min(
		timing.GetRemaining(budgetInterval, since.Add(-phase).Truncate(budgetInterval).Add(phase), now),
		timing.GetRemaining(budgetInterval*turnTransactionCount/time.Duration(max(transactionCount, 1)), since, now),
		budgetCheckPeriod)
}

// GetProposalDelay returns how long the leader must wait before it asks again to propose transactionCount transactions.
// budgetInterval is what the members' block budgets allow. Like any interval, it delays only a block whose cost is mostly fixed.
func (s *Schedule) GetProposalDelay(transactionCount int, budgetInterval time.Duration) time.Duration {
	interval := s.GetInterval()
	switch {
	case transactionCount >= ledger.MaxTransactionsPerBlock/2:
		return 0
	case transactionCount >= amortizingCount*s.shardCount:
		interval = min(interval, saturatedInterval)
	case budgetInterval > 0:
		return max(timing.GetRemaining(interval, s.proposedAt, s.env.Now()), s.getBudgetDelay(transactionCount, budgetInterval))
	}
	if !s.isShared() && interval <= saturatedInterval {
		period := s.periods.selectPeriod(interval)
		return GetDelayInPhase(s.proposedAt, s.arrivals.findBestPhase(period), period, s.env.Now())
	}
	return timing.GetRemaining(interval, s.proposedAt, s.env.Now())
}

// NoteOrderable takes each batch when a block could first hold it.
func (s *Schedule) NoteOrderable(transactionCount int) {
	s.arrivals.addArrival(transactionCount, s.env.Now())
	s.waitingSince = cmp.Or(s.waitingSince, s.env.Now())
}

// NoteProposal starts the next interval, and returns the period for the block's header.
func (s *Schedule) NoteProposal() (periodMs uint32) {
	if !s.waitingSince.IsZero() {
		s.env.RecordLatency(s.getStages().Pacing, s.env.Now().Sub(s.waitingSince))
	}
	s.proposedAt, s.waitingSince, s.isNotarizing = s.env.Now(), time.Time{}, true
	s.arrivals.applyDecay()
	if s.isShared() {
		return 0
	}
	return uint32(s.periods.selectPeriod(s.GetInterval()).Milliseconds())
}

// NoteNotarized runs whenever this leader has no proposal that awaits its notarization.
func (s *Schedule) NoteNotarized() {
	if s.isNotarizing {
		s.isNotarizing = false
		s.env.RecordLatency(s.getStages().Notarization, s.env.Now().Sub(s.proposedAt))
		s.periods.addNotarizationTime(s.env.Now().Sub(s.proposedAt))
	}
}
