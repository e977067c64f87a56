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
	// The polls of a late release are at most this fraction of its age apart, and maxPollPeriod.
	pollDivisor   = 3
	maxPollPeriod = 128 * time.Millisecond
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

// grid holds the times at which one filter decides. All collections share them.
type grid struct{ offset time.Duration }

func (g grid) roundUp(earliest time.Time, period time.Duration) time.Time {
	return RoundUp(earliest.Add(-g.offset), period).Add(g.offset)
}

func (g grid) findDeadline(acceptedAt time.Time, delay time.Duration) time.Time {
	return g.roundUp(acceptedAt.Add(delay), choosePeriod(delay/roundingDivisor))
}

// findNextPoll returns the time of the poll that follows one at polledAt, when the oldest release had the given age.
func (g grid) findNextPoll(age time.Duration, polledAt time.Time) time.Time {
	period := choosePeriod(min(age/pollDivisor, maxPollPeriod))
	return g.roundUp(polledAt.Add(period/2+1), period)
}
