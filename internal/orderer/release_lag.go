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
	// sustainedLag is the latency of the last release, at releasedAt, if its block was delivered after lateSince. One outage causes none.
	sustainedLag time.Duration
	releasedAt   time.Time
}

// noteRelease takes the delivery time of the oldest block for which a release was owed.
func (r *releaseLag) noteRelease(deliveredAt, now time.Time) {
	switch latency := now.Sub(deliveredAt); {
	case latency <= vector.MaxReadLateness:
		*r = releaseLag{}
	case r.lateSince.IsZero() || deliveredAt.Sub(r.releasedAt) > vector.ReleaseTimeout:
		*r = releaseLag{lateSince: now, releasedAt: now}
	case deliveredAt.After(r.lateSince):
		r.sustainedLag, r.releasedAt = latency, now
	}
}

// measureExecutionLag implements vector.Log.MeasureExecutionLag.
func (l *collectionLog) measureExecutionLag() (sustainedLag time.Duration, isOverdue bool) {
	now := l.env.Now()
	if timing.GetRemaining(vector.ReleaseTimeout, l.releaseLag.releasedAt, now) > 0 {
		sustainedLag = l.releaseLag.sustainedLag
	}
	deliveredAt, isOwed := l.budgetShare.Work.FindOldestUnanswered()
	return sustainedLag, isOwed && now.Sub(deliveredAt) > max(sustainedLag, vector.MaxReadLateness)
}
