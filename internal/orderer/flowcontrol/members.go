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

// SetMembers takes the current members of the collection. No requested interval applies to it before that.
func (s *Schedule) SetMembers(members []ledger.CompanyID) {
	s.members = s.members[:0]
	for _, id := range members {
		s.members = append(s.members, s.budget.getOrAddCompany(id))
	}
}

// NoteActivity runs for each batch, proposal and delivery. The other members must learn of an overload before it makes them time out.
func (s *Schedule) NoteActivity() {
	b := s.budget
	b.startProbe()
	s.activeAt = b.env.Now()
	requested := b.getRequestedStep(s.activeAt)
	for _, member := range s.members {
		member.collection, member.activeAt = s.Slowdown.collection, s.activeAt
		b.updateRequest(member, requested, s.activeAt)
	}
}

// getObeyedInterval returns the interval that applies to this leader's proposals. That is zero for an
// inactive collection, whose other members may not have been sent the request.
func (s *Schedule) getObeyedInterval() time.Duration {
	interval := s.findInterval((*requestTable).getObeyedStep)
	if timing.GetRemaining(activityTimeout+interval, s.deliveredAt, s.budget.env.Now()) == 0 {
		return 0
	}
	return interval
}

// GetToleratedInterval returns the interval that an honest leader may be obeying. The leader cannot raise it.
func (s *Schedule) GetToleratedInterval() time.Duration {
	return s.findInterval((*requestTable).getToleratedStep)
}

func (s *Schedule) findInterval(getStep func(*requestTable, time.Time) step) time.Duration {
	now := s.budget.env.Now()
	highest := getStep(&s.Slowdown.interval.requests, now)
	for _, member := range s.members {
		highest = max(highest, getStep(&member.received, now))
	}
	if s.isShared {
		return highest.getInterval()
	}
	return getBusyInterval(highest.getInterval())
}

// GetPeakLateness returns the longest recent wait of this orderer's events for a core.
func (s *Schedule) GetPeakLateness() time.Duration {
	return s.budget.peakLateness.getDuration(s.budget.env.Now())
}

// GetTimeoutExtension returns the delay of a commit that the members' requests and this orderer's own load explain.
// It does not depend on missing blocks or votes, which a faulty leader could withhold.
func (s *Schedule) GetTimeoutExtension() time.Duration {
	intervals := s.GetToleratedInterval()
	// The first block of an idle collection may be queued at the overloaded member behind those of all others.
	if timing.GetRemaining(toleranceMargin, s.deliveredAt, s.budget.env.Now()) == 0 {
		intervals *= 2
	}
	return intervals + s.Slowdown.getTimeoutExtension() + min(eventsPerCommit*s.GetPeakLateness(), maxDelayExtension)
}
