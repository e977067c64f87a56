package admission

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// Schedule applies the pacer to the proposals of one collection. In a shared
// collection the leader also follows the intervals that other clusters request.
type Schedule struct {
	Config
	env node.Env
	// requests holds what this orderer received as the leader, and announcements what it received in any role.
	requests, announcements *intervalRequests
	// This orderer last sent the other voters announcedStepCount, at announcedAt.
	announcedStepCount uint32
	announcedAt        time.Time
	// requestedAt is when this orderer last had an IntervalRequest to send.
	requestedAt time.Time
	proposedAt  time.Time
	periods     periodSelector
	// isNotarizing is true from a proposal until the leader can next propose.
	isNotarizing bool
	arrivals     arrivalPhases
}

// NewSchedule returns a schedule that allows a proposal at once.
func NewSchedule(env node.Env, config Config) *Schedule {
	return &Schedule{
		Config: config, env: env,
		requests:      newIntervalRequests(config.Directory.Parameters, intervalRequestTimeout),
		announcements: newIntervalRequests(config.Directory.Parameters, announcementTimeout),
	}
}

func (s *Schedule) isShared() bool { return len(s.Collection.Committee) > 1 }

// GetInterval returns the minimum time between this orderer's proposals.
func (s *Schedule) GetInterval() time.Duration {
	if s.isShared() {
		return max(s.Pacer.GetBlockInterval(true), s.requests.getInterval(s.env.Now()))
	}
	return s.Pacer.GetBlockInterval(false)
}

// GetToleratedInterval returns the interval that an honest leader may be following. The leader cannot raise it.
func (s *Schedule) GetToleratedInterval() time.Duration {
	return max(s.GetInterval(), s.announcements.getInterval(s.env.Now()))
}

// GetProposalDelay returns how long the leader must still wait before it proposes transactionCount transactions.
// budgetInterval is what the members' block budgets allow. Like any interval, it delays only a block whose cost is mostly fixed.
func (s *Schedule) GetProposalDelay(transactionCount int, budgetInterval time.Duration) time.Duration {
	interval := s.GetInterval()
	switch {
	case transactionCount >= ledger.MaxTransactionsPerBlock/2:
		return 0
	case transactionCount >= amortizingCount*s.Directory.ShardCount:
		interval = min(interval, saturatedInterval)
	case budgetInterval > 0:
		// Each collection has its own phase, or the collections that caused an overload would keep proposing together.
		phase := time.Duration(uint64(s.Collection.ID) % uint64(budgetInterval))
		return timing.GetRemaining(budgetInterval, s.proposedAt.Add(-phase).Truncate(budgetInterval).Add(phase), s.env.Now())
	case s.isShared() && interval >= minAlignedInterval:
		period := interval.Truncate(minAlignedInterval)
		return timing.GetRemaining(period, s.proposedAt.Truncate(period), s.env.Now())
	}
	if !s.isShared() && interval <= saturatedInterval {
		period := s.periods.selectPeriod(interval)
		return getDelayInPhase(s.proposedAt, s.arrivals.findBestPhase(period), period, s.env.Now())
	}
	return timing.GetRemaining(interval, s.proposedAt, s.env.Now())
}

// NoteOrderable takes each batch when a block could first hold it.
func (s *Schedule) NoteOrderable(transactionCount int) {
	s.arrivals.addArrival(transactionCount, s.env.Now())
}

// NoteProposal starts the next interval, and returns the period for the block's header.
func (s *Schedule) NoteProposal() (periodMs uint32) {
	s.proposedAt, s.isNotarizing = s.env.Now(), true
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
		s.periods.addNotarizationTime(s.env.Now().Sub(s.proposedAt))
	}
}

// HandleRequest takes another orderer's request for fewer blocks.
func (s *Schedule) HandleRequest(from ledger.NodeID, request *wire.IntervalRequest, leader ledger.NodeID) error {
	if err := s.announcements.handleRequest(from, request, s.env.Now()); err != nil || leader != s.Self {
		return err
	}
	return s.requests.handleRequest(from, request, s.env.Now())
}

// RequestInterval tells the leader and the other voters of a shared collection what interval this cluster
// needs. It runs at each delivery, so an idle collection sends nothing.
func (s *Schedule) RequestInterval(leader ledger.NodeID, voters []ledger.NodeID) {
	now, stepCount := s.env.Now(), uint32(s.Pacer.GetBlockInterval(true)/intervalStep)
	if !s.isShared() || stepCount == 0 || timing.GetRemaining(intervalRequestPeriod, s.requestedAt, now) > 0 {
		return
	}
	var recipients []ledger.NodeID
	isDue := stepCount > s.announcedStepCount || timing.GetRemaining(announcementPeriod, s.announcedAt, now) == 0
	if stepCount >= minAnnouncedSteps && isDue {
		s.announcedStepCount, s.announcedAt = stepCount, now
		recipients = slices.DeleteFunc(slices.Clone(voters), func(id ledger.NodeID) bool { return id == leader || id == s.Self })
	}
	if leader.Cluster() != s.Self.Cluster() {
		recipients = append(recipients, leader)
	}
	if len(recipients) == 0 {
		return
	}
	s.requestedAt = now
	body := &wire.Message_IntervalRequest{IntervalRequest: &wire.IntervalRequest{StepCount: stepCount}}
	s.env.Send(&wire.Message{Collection: uint64(s.Collection.ID), Body: body}, recipients...)
}
