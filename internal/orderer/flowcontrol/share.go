package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A commit takes about eventsPerCommit successive events at a voter, each of which may wait for a core. That
	// extends the voter's timeouts by at most maxDelayExtension.
	eventsPerCommit   = 10
	maxDelayExtension = 2 * time.Second
)

// Share is one collection's part of the budgets of its members' clusters.
type Share struct {
	Slowdown Slowdown

	budget *Budget
	// members is empty for a collection that no interval applies to.
	members []*company
	// activeAt is the time of the last batch or block, or zero once the collection is inactive.
	activeAt    time.Time
	deliveredAt time.Time
}

// NewShare adds a collection to the budget. No interval applies to it before SetMembers.
func (b *Budget) NewShare(collection ledger.CollectionID) *Share {
	share := &Share{budget: b, Slowdown: Slowdown{
		budget: b, collection: collection, window: newWindow(float64(minLateBacklogWork) / windowsPerBacklog),
		requests:        requestTable{parameters: b.parameters},
		peakWorkSeconds: decayingValue{halfLife: 2 * MaxInterval}, peakByteWorkSeconds: decayingValue{halfLife: 2 * MaxInterval},
	}}
	b.shares = append(b.shares, share)
	return share
}

// SetMembers takes the current members of a shared collection.
func (s *Share) SetMembers(members []ledger.CompanyID) {
	s.members = s.members[:0]
	for _, id := range members {
		s.members = append(s.members, s.budget.getOrAddCompany(id))
	}
}

// NoteActivity runs for each batch, proposal and delivery. The other members must learn of an overload before it makes them time out.
func (s *Share) NoteActivity() {
	b := s.budget
	if len(s.members) == 0 {
		return
	}
	b.probe.startSample()
	s.activeAt = b.env.Now()
	requested := b.getRequestedStep(s.activeAt)
	for _, member := range s.members {
		member.collection, member.activeAt = s.Slowdown.collection, s.activeAt
		b.updateRequest(member, requested, s.activeAt)
	}
}

// GetObeyedInterval returns the interval that applies to this leader's proposals. That is zero for an
// inactive collection, whose other members may not have been sent the request.
func (s *Share) GetObeyedInterval() time.Duration {
	interval := s.findInterval((*requestTable).getObeyedStep)
	if timing.GetRemaining(activityTimeout+interval, s.deliveredAt, s.budget.env.Now()) == 0 {
		return 0
	}
	return interval
}

// GetToleratedInterval returns the interval that an honest leader may be obeying. The leader cannot raise it.
func (s *Share) GetToleratedInterval() time.Duration {
	return s.findInterval((*requestTable).getToleratedStep)
}

func (s *Share) findInterval(getStep func(*requestTable, time.Time) step) time.Duration {
	var highest step
	now := s.budget.env.Now()
	for _, member := range s.members {
		highest = max(highest, getStep(&member.received, now))
	}
	return highest.getInterval()
}

// NoteDelivery runs for each delivered block.
func (s *Share) NoteDelivery() { s.deliveredAt = s.budget.env.Now() }

// GetPeakLateness returns the longest recent wait of this orderer's events for a core.
func (s *Share) GetPeakLateness() time.Duration { return s.budget.probe.getPeakLateness() }

// GetTimeoutExtension returns the delay of a commit that the members' requests and this orderer's own load explain.
// It does not depend on missing blocks or votes, which a faulty leader could withhold.
func (s *Share) GetTimeoutExtension() time.Duration {
	intervals := s.GetToleratedInterval()
	// The first block of an idle collection may be queued at the overloaded member behind those of all others.
	if timing.GetRemaining(toleranceMargin, s.deliveredAt, s.budget.env.Now()) == 0 {
		intervals *= 2
	}
	return intervals + s.Slowdown.getTimeoutExtension() + min(eventsPerCommit*s.budget.probe.getPeakLateness(), maxDelayExtension)
}
