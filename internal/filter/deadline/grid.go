package deadline

import (
	"math/bits"
	"time"
)

const (
	// Resolution divides every time at which a filter sends outward.
	Resolution = 2 * time.Millisecond
	// A deadline is rounded to at most this fraction of its delay, so that the releases of a slow cluster share writes.
	roundingDivisor = 16
	// After a miss, the permitted times are at most this fraction of the release's age apart, and maxGridPeriod.
	gridDivisor   = 4
	maxGridPeriod = 128 * time.Millisecond
	// gridOffsetPerRow covers one hop and one verification, so that a late release waits for a whole period
	// only once if the rows' clocks agree. Nothing requires that they do.
	gridOffsetPerRow = 6 * time.Millisecond
)

// RoundUp returns the first multiple of period on the local clock that is not before earliest.
func RoundUp(earliest time.Time, period time.Duration) time.Time {
	return earliest.Add(period - 1).Truncate(period)
}

// choosePeriod returns the largest Resolution times a power of two that does not exceed limit, and at least Resolution.
func choosePeriod(limit time.Duration) time.Duration {
	return Resolution << (bits.Len64(uint64(max(limit/Resolution, 1))) - 1)
}

// grid holds the times at which one filter's releases may leave. All collections share them.
type grid struct {
	offset time.Duration
	pauses pauseList
}

func (g *grid) roundUp(earliest time.Time, period time.Duration) time.Time {
	return g.pauses.skipPause(RoundUp(earliest.Add(-g.offset), period).Add(g.offset))
}

// findSendTime returns the first permitted time from dueAt that is not before certifiedAt, and how many precede it.
func (g *grid) findSendTime(acceptedAt, dueAt, certifiedAt time.Time) (sendAt time.Time, missCount int) {
	for sendAt = dueAt; sendAt.Before(certifiedAt); missCount++ {
		period := choosePeriod(min(sendAt.Sub(acceptedAt)/gridDivisor, maxGridPeriod))
		sendAt = g.roundUp(sendAt.Add(period/2+1), period)
		if period == maxGridPeriod && sendAt.Before(certifiedAt) {
			last := g.roundUp(certifiedAt, period)
			return last, missCount + 1 + int(last.Sub(sendAt)/period)
		}
	}
	return sendAt, missCount
}
