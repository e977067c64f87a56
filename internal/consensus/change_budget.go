package consensus

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

// A collection may replace leaderChangeBurst leaders that have committed a block at once, and then one per leaderChangePeriod.
const (
	leaderChangeBurst  = 3
	leaderChangePeriod = 2 * time.Second
)

// changeBudget is a token bucket for the leader changes of one collection. A leader change adds work, so during an
// overload each one causes the next timeout. The leader timeout does not grow then, because each new leader commits
// its first block. Terms without a commit are free, so that several stopped leaders in a row are replaced without delay.
type changeBudget struct {
	// debt is the time that the bucket needed at chargedAt to become full.
	debt      time.Duration
	chargedAt time.Time
}

// countChange takes the end of a term with a commit, whatever caused it.
func (b *changeBudget) countChange(now time.Time) {
	b.debt = min(timing.GetRemaining(b.debt, b.chargedAt, now)+leaderChangePeriod, leaderChangeBurst*leaderChangePeriod)
	b.chargedAt = now
}

// hasToken is true at the latest leaderChangePeriod after the last change.
func (b *changeBudget) hasToken(now time.Time) bool {
	return timing.GetRemaining(b.debt, b.chargedAt, now) <= (leaderChangeBurst-1)*leaderChangePeriod
}

// ComplainAboutDelay is Complain for an expired timeout, which may be due to an overload instead of the leader.
// It does nothing while the budget of leader changes is exhausted, so the caller must repeat it.
func (r *Replica) ComplainAboutDelay() {
	if r.changeBudget.hasToken(r.env.Now()) || r.rules.Term > r.getCommittedTerm() || r.env.IsLinkDown(r.GetLeader()) {
		r.Complain()
	}
}
