package filter

import (
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
)

// minMonitoredDelay is the shortest delay that gets periodic ticks. A shorter one has no margin for stalls
// that a pause could save, so a machine without stalls is spared the wake-ups.
const minMonitoredDelay = 2 * TickPeriod

// periodicTicks runs a tick at every multiple of TickPeriod until the deadlines of all accepted blocks have passed,
// and reports each one's lateness to the policy. No inner neighbor decides whether or when these ticks are due.
type periodicTicks struct {
	ticker         *ticker
	policy         deadline.Policy
	lastDeadlineAt time.Time
	// nextDueAt is zero while no tick is scheduled.
	nextDueAt time.Time
}

func (p *periodicTicks) addDeadline(added deadline.Deadline) {
	if added.Delay < minMonitoredDelay {
		return
	}
	if deadlineAt := added.AcceptedAt.Add(added.Delay); deadlineAt.After(p.lastDeadlineAt) {
		p.lastDeadlineAt = deadlineAt
	}
	p.scheduleTick(added.AcceptedAt)
}

// noteTick must run before a tick of any kind sends a release.
func (p *periodicTicks) noteTick(now time.Time) {
	switch {
	case p.nextDueAt.IsZero():
	case p.nextDueAt.Sub(now) > TickPeriod: // The clock has stepped back.
		p.nextDueAt, p.lastDeadlineAt = time.Time{}, time.Time{}
	case !now.Before(p.nextDueAt):
		p.policy.NoteTick(p.nextDueAt, now)
		p.nextDueAt = time.Time{}
	}
}

func (p *periodicTicks) scheduleTick(now time.Time) {
	if !now.Before(p.lastDeadlineAt) {
		// A passed deadline would be in the future again if the clock stepped back while no tick is scheduled.
		p.lastDeadlineAt = time.Time{}
	} else if p.nextDueAt.IsZero() {
		p.nextDueAt = deadline.RoundUp(now.Add(1), TickPeriod)
	}
	if !p.nextDueAt.IsZero() {
		p.ticker.startTimer(p.nextDueAt)
	}
}
