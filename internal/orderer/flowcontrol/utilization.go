package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// The cost model: the time that a block, a batch and a transaction take at the cluster's
	// busiest node, when it uses all the cores that the kernel leaves it. See journal/pacing.md.
	blockCost       = time.Millisecond
	batchCost       = 100 * time.Microsecond
	transactionCost = 15 * time.Microsecond
	costPeriod      = 200 * time.Millisecond

	// The cost model sets an interval within these bounds.
	minBlockInterval, saturatedInterval = 3 * time.Millisecond, 32 * time.Millisecond
)

// utilization is the smoothed fraction of time that delivered blocks take under the cost model.
type utilization struct {
	fraction float64
	// countedCost is the cost of the blocks that were delivered after countedSince.
	countedCost  time.Duration
	countedSince time.Time
}

// addBlock takes a delivered block, whose fixed cost counts copyCount times.
func (u *utilization) addBlock(copyCount, batchCount, transactionCount int, now time.Time) {
	u.countedCost += time.Duration(copyCount)*(blockCost+time.Duration(batchCount)*batchCost) + time.Duration(transactionCount)*transactionCost
	if timing.GetRemaining(costPeriod, u.countedSince, now) > 0 {
		return
	}
	// The previous estimate has the weight of one period, so a long pause replaces it. With a cost
	// above the elapsed time, the interval would overshoot when a load starts.
	elapsed := max(now.Sub(u.countedSince), costPeriod)
	u.fraction = (u.fraction*costPeriod.Seconds() + min(u.countedCost, elapsed).Seconds()) / (costPeriod.Seconds() + elapsed.Seconds())
	u.countedCost, u.countedSince = 0, now
}

func (u *utilization) getInterval() time.Duration {
	return time.Duration(min(float64(minBlockInterval)/((1-u.fraction)*(1-u.fraction)), float64(saturatedInterval)))
}
