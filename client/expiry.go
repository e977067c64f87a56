package client

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// A retry must expire before the outcome of the first attempt does, or an orderer that holds a copy could have it executed
// again. A rejection cannot ensure that, since the orderer may wait until the expiry is near. The client therefore signs no
// expiry that is far ahead of the orderers' clocks, which they report with each key check.
const (
	// maxExpiryLead is how far an expiry may be ahead of the orderers' clocks. It is below ledger.MaxSubmissionLifetime.
	maxExpiryLead = 5 * time.Minute
	// maxClockReportAge excludes the report of an orderer that has stopped answering, since its clock may have been set meanwhile.
	maxClockReportAge = time.Minute
)

// clockReading is the Unix time that an orderer has reported, or zero.
type clockReading struct {
	timeNs     int64
	receivedAt time.Time
}

// estimateTime advances the reading by this machine's monotonic clock.
func (c clockReading) estimateTime(now time.Time) time.Time {
	return time.Unix(0, c.timeNs).Add(now.Sub(c.receivedAt))
}

// observeClocks selects the (f+1)th earliest clock. It is no earlier than an honest one, and among 2f+1 reports no later either.
// If 2f+1 recent reports have too few clocks, the other orderers lack the collection, and nothing could correct an earlier reading.
func (t *route) observeClocks(reports []keyReport) {
	now, readings, recentCount := time.Now(), make([]clockReading, 0, len(reports)), 0
	for _, report := range reports {
		if report.askedAt.IsZero() || isOlderThan(report.askedAt, maxClockReportAge, now) {
			continue
		}
		if recentCount++; report.clock.timeNs != 0 {
			readings = append(readings, report.clock)
		}
	}
	if len(readings) > t.cluster.faultBound {
		slices.SortFunc(readings, func(a, b clockReading) int { return a.estimateTime(now).Compare(b.estimateTime(now)) })
		t.ordererClock.Store(&readings[t.cluster.faultBound])
	} else if recentCount > 2*t.cluster.faultBound {
		t.ordererClock.Store(nil)
	}
}

// chooseLifetime lets dependency reads outlast the lag of their shard, if a late execution has no effect.
func (r *request) chooseLifetime() time.Duration {
	if r.dependencyIDs == "" || slices.ContainsFunc(r.calls, func(pending *call) bool { return !pending.transaction.IsReadOnly() }) {
		return submissionLifetime
	}
	return ledger.MaxReadWait
}

// chooseExpiry returns the expiry of a submission that is signed at now.
func (t *route) chooseExpiry(now time.Time, lifetime time.Duration) time.Time {
	expiry := now.Add(lifetime)
	if clock := t.ordererClock.Load(); clock != nil {
		if latest := clock.estimateTime(now).Add(maxExpiryLead); latest.Before(expiry) {
			return latest
		}
	}
	return expiry
}
