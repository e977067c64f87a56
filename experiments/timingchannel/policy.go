package timingchannel

import (
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
)

// PolicyName selects a release policy.
type PolicyName string

// The release policies. Budget is the product's, and the others were rejected.
// Commit 35dbc484 has two more: a delay per size class, and the regression of v0.4.0.
const (
	NextTick   PolicyName = "next_tick"
	FixedDelay PolicyName = "fixed_delay"
	Budget     PolicyName = "budget"
)

// Policies lists every release policy.
var Policies = []PolicyName{NextTick, FixedDelay, Budget}

// immediatePeriod is the period of a filter without a policy, which sends a release almost as soon as it is certified.
const immediatePeriod = 100 * time.Microsecond

// newPolicy returns the policy of a filter in row 0 or 1.
func (name PolicyName) newPolicy(row int, partners [][]ledger.CompanyID) deadline.Policy {
	scheduler := deadline.NewScheduler(row, 1, partners, deadline.BitsPerSecond)
	periodic := &periodicPolicy{Policy: scheduler, period: immediatePeriod, missedAt: make([]time.Time, len(partners))}
	switch name {
	case Budget:
		return scheduler
	case FixedDelay:
		periodic.period, periodic.delay = filter.TickPeriod, []time.Duration{176 * time.Millisecond, 144 * time.Millisecond}[row]
	case NextTick:
		// Row 0 sends half a period after row 1.
		periodic.period, periodic.offset = filter.TickPeriod, time.Duration(1-row)*filter.TickPeriod/2
	}
	return periodic
}

// periodicPolicy sends a release at the first tick after its constant delay. One that is not
// certified by then waits for that delay again, or else for the next tick. It pays for nothing.
type periodicPolicy struct {
	// Policy schedules the requests for bodies.
	deadline.Policy
	delay, period, offset time.Duration
	// missedAt is by collection.
	missedAt []time.Time
}

func (p *periodicPolicy) GetDelay(int) time.Duration { return p.delay }

func (p *periodicPolicy) IsReviewDue(time.Time) bool { return false }

func (p *periodicPolicy) findSendTime(backlog deadline.Backlog) time.Time {
	earliest := backlog.GetAcceptanceTime(0).Add(p.delay)
	if retryAt := p.missedAt[backlog.GetCollectionIndex()].Add(max(p.delay, 1)); retryAt.After(earliest) {
		earliest = retryAt
	}
	return deadline.RoundUp(earliest.Add(-p.offset), p.period).Add(p.offset)
}

func (p *periodicPolicy) PlanDecision(backlog deadline.Backlog, _ time.Time) time.Time {
	return p.findSendTime(backlog)
}

func (p *periodicPolicy) SendDueReleases(backlogs []deadline.Backlog, _, now time.Time) {
	for _, backlog := range backlogs {
		for backlog.CountReleases() > 0 && !p.findSendTime(backlog).After(now) {
			if certification := backlog.GetCertification(0); certification.At.IsZero() {
				p.missedAt[backlog.GetCollectionIndex()] = now
			} else {
				backlog.SendRelease(!certification.LacksBody)
			}
		}
	}
}

// observedPolicy gives the receiver the exact time from each deadline to its release. A real
// receiver would have to compute the deadlines from noisy arrival times.
type observedPolicy struct {
	deadline.Policy
	// observe gets, as lateness, the time since the first decision about the release.
	observe func(statement *ledger.Statement, delay time.Duration, sentAt time.Time, lateness time.Duration)
	// dueTimes is by collection, and is set while that is late.
	dueTimes map[int]time.Time
}

type observedBacklog struct {
	deadline.Backlog
	onSend func(*ledger.Statement)
}

func (b observedBacklog) SendRelease(keepsBody bool) *ledger.Statement {
	statement := b.Backlog.SendRelease(keepsBody)
	b.onSend(statement)
	return statement
}

func (p observedPolicy) SendDueReleases(backlogs []deadline.Backlog, dueAt, now time.Time) {
	observed := make([]deadline.Backlog, len(backlogs))
	for offset, backlog := range backlogs {
		index := backlog.GetCollectionIndex()
		isDue := now.Sub(backlog.GetAcceptanceTime(0)) >= p.GetDelay(index) && !p.PlanDecision(backlog, now).After(now)
		if _, isLate := p.dueTimes[index]; !isLate && isDue {
			p.dueTimes[index] = dueAt
		}
		observed[offset] = observedBacklog{backlog, func(statement *ledger.Statement) {
			// The releases behind a late one leave with it, and show nothing themselves.
			var lateness time.Duration
			if firstDueAt, isFirst := p.dueTimes[index]; isFirst {
				lateness = dueAt.Sub(firstDueAt)
			}
			delete(p.dueTimes, index)
			p.observe(statement, p.GetDelay(index), now, lateness)
		}}
	}
	p.Policy.SendDueReleases(observed, dueAt, now)
}
