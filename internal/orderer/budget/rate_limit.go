package budget

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// minBlocksPerSecond takes about a tenth of a core. An overload that persists at this rate has another cause.
	minBlocksPerSecond = 64
	// decreasePeriod is the time that a lower limit gets to take effect.
	decreasePeriod = 500 * time.Millisecond
	// doublingTime is how long the limit takes to double while there is no overload.
	doublingTime = 16 * time.Second
	// minLimitDuration keeps a limit after the last overload, even if it restricts no collection.
	minLimitDuration = 2 * time.Second
)

// rateLimit estimates the blocks per second that an orderer's cluster can afford. The rate that the cluster achieves
// during an overload is its measured capacity, and the limit is half of that. The zero value is no limit.
type rateLimit struct {
	// blocksPerSecond is the limit as of overloadedAt, or zero.
	blocksPerSecond           float64
	overloadedAt, decreasedAt time.Time
}

// getBlocksPerSecond returns zero if there is no limit.
func (l *rateLimit) getBlocksPerSecond(now time.Time) uint32 {
	if l.blocksPerSecond == 0 {
		return 0
	}
	growth := math.Exp2(now.Sub(l.overloadedAt).Abs().Seconds() / doublingTime.Seconds())
	return uint32(min(l.blocksPerSecond*growth, math.MaxUint32))
}

// noteOverload takes the rate at which the overloaded cluster delivers blocks.
func (l *rateLimit) noteOverload(deliveredPerSecond float64, now time.Time) {
	limit := float64(l.getBlocksPerSecond(now))
	if limit == 0 || timing.GetRemaining(decreasePeriod, l.decreasedAt, now) == 0 {
		if limit == 0 || deliveredPerSecond < limit {
			limit = deliveredPerSecond
		}
		limit, l.decreasedAt = max(limit/2, minBlocksPerSecond), now
	}
	l.blocksPerSecond, l.overloadedAt = limit, now
}

// removeAbove removes a limit that has reached unrestrictedPerSecond, unless an overload is recent.
func (l *rateLimit) removeAbove(unrestrictedPerSecond float64, now time.Time) {
	if float64(l.getBlocksPerSecond(now)) >= unrestrictedPerSecond && timing.GetRemaining(minLimitDuration, l.overloadedAt, now) == 0 {
		*l = rateLimit{}
	}
}
