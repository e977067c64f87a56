package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// A seat that fetches every shard's batches catches up more slowly than a busy collection grows. Its lanes therefore fetch their own
// sections of the backlog. A voter cannot see their progress, and its own fetch would be a second copy on a slow link. It so
// delegates only once it has itself received minDelegationBytes in a second, at which rate a whole backlog arrives within delegationTimeout.
const (
	minDelegationBytes = 4 << 20
	delegationTimeout  = 2 * maxBacklogBytes / minDelegationBytes * time.Second
	// After that timeout the voter fetches for its lanes again, for delegationPause.
	delegationPause = time.Minute
	// A follower ignores a request for a block that is too far ahead, so the voter repeats it.
	delegationRequestPeriod = 500 * time.Millisecond
)

// delegation decides whether the lanes fetch their sections of the backlog. The zero value means no.
type delegation struct {
	isActive bool
	// arrivedBytes is the size of the fetched bodies since countedSince.
	arrivedBytes             int
	countedSince, timedOutAt time.Time
}

func (d *delegation) noteArrival(batches []*ledger.Batch, now time.Time) {
	if timing.GetRemaining(time.Second, d.countedSince, now) == 0 {
		d.arrivedBytes, d.countedSince = 0, now
	}
	for _, batch := range batches {
		d.arrivedBytes += batch.ByteCount
	}
	d.isActive = d.isActive || d.arrivedBytes >= minDelegationBytes && timing.GetRemaining(delegationPause, d.timedOutAt, now) == 0
}

// delegateSection asks the lane of section for the missing batches of a block of the backlog. It returns false if the voter must fetch them.
func (r *Replica) delegateSection(a *assembly, section int, missing []ledger.Hash) bool {
	d, now := &r.fetching.delegation, r.env.Now()
	if !a.isDelegated || !d.isActive || !r.Lanes.CanLaneReport(section, a.header.Height) {
		return false
	}
	if timing.GetRemaining(delegationTimeout, a.startedAt, now) == 0 {
		*d = delegation{timedOutAt: now}
		return false
	}
	if timing.GetRemaining(delegationRequestPeriod, a.delegatedAt[section], now) == 0 {
		a.delegatedAt[section] = now
		r.Lanes.RequestLaneBacklog(section, a.header.Height, missing)
	}
	return true
}
