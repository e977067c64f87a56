package orderer

import (
	"time"

	"pinegate.example/cordon/internal/orderer/vector"
	"pinegate.example/cordon/internal/timing"
)

// releaseLag measures how far this cluster's executors lag in one collection. The age of the oldest owed release does not
// suffice: admission stops adding this cluster's own submissions during a lag, so that age falls to zero at each release.
type releaseLag struct {
	// lateSince is the first of the consecutive releases that took over vector.MaxReadLateness, or zero.
	lateSince time.Time
	// peakLag is the highest latency since periodStart of the blocks that were delivered after lateSince, so one outage causes none.
	// previousPeakLag is that of the period before. The last latency alone would let a read precede a lag that varies.
	peakLag, previousPeakLag time.Duration
	periodStart, releasedAt  time.Time
}

// noteRelease takes the delivery time of the oldest block for which a release was owed.
func (r *releaseLag) noteRelease(deliveredAt, now time.Time) {
	switch latency := now.Sub(deliveredAt); {
	case latency <= vector.MaxReadLateness:
		*r = releaseLag{}
	case r.lateSince.IsZero() || deliveredAt.Sub(r.releasedAt) > vector.ReleaseTimeout:
		*r = releaseLag{lateSince: now, releasedAt: now}
	case deliveredAt.After(r.lateSince):
		if timing.GetRemaining(vector.ReleaseTimeout, r.periodStart, now) == 0 {
			r.periodStart, r.previousPeakLag, r.peakLag = now, r.peakLag, 0
		}
		r.peakLag, r.releasedAt = max(r.peakLag, latency), now
	}
}

// measureExecutionLag implements vector.Log.MeasureExecutionLag.
func (l *collectionLog) measureExecutionLag() (sustainedLag time.Duration, isOverdue bool) {
	now := l.env.Now()
	if timing.GetRemaining(vector.ReleaseTimeout, l.releaseLag.releasedAt, now) > 0 {
		sustainedLag = max(l.releaseLag.peakLag, l.releaseLag.previousPeakLag)
	}
	deliveredAt, isOwed := l.schedule.Slowdown.FindOldestUnanswered()
	return sustainedLag, isOwed && now.Sub(deliveredAt) > max(sustainedLag, vector.MaxReadLateness)
}
