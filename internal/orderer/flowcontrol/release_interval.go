package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// A firewall latency beyond maxUnloadedLatency is a delay. The filters' deadlines count, since they follow the slowest executors.
	maxUnloadedLatency = 80 * time.Millisecond
	// A shorter interval than minMergedCount transactions take to arrive would delay most of them, and save few blocks.
	minMergedCount = 2
	// ratePeriod is the time over which the collection's rate of transactions is averaged.
	ratePeriod = time.Second
)

// releaseInterval is the block interval that a cluster requests for one collection while that collection's releases are late.
// It depends on no other collection, so a member that delays the releases learns nothing about those.
type releaseInterval struct {
	step      step
	sampledAt time.Time
	// transactionCount is a decayed sum over all members. At a constant rate, it is that of ratePeriod.
	transactionCount decayingValue
}

func newReleaseInterval() releaseInterval {
	return releaseInterval{transactionCount: newDecayingSum(ratePeriod)}
}

// getDelay returns the part of the block's age that fewer blocks could save.
func (o owedBlock) getDelay(now time.Time) time.Duration {
	return time.Duration(float64(max(now.Sub(o.deliveredAt)-maxUnloadedLatency, 0)) * float64(amortizingWork) / (float64(amortizingWork) + o.work))
}

// addSample takes the delay of a release. The step follows a higher delay at once, and stays while the delay has two thirds
// of that value, since each change costs a message to every voter.
func (r *releaseInterval) addSample(delay time.Duration, now time.Time) {
	minUsefulInterval := time.Duration(minMergedCount * float64(ratePeriod) / max(r.transactionCount.getValue(now), 1))
	// A delay that remains after most blocks have been saved has another cause than their number.
	limit := max(minUsefulInterval*3/2, periodsPerInterval*maxPeriod)
	lowest, highest := selectStep(min(limitDelay(delay, maxPeriod), limit)), selectStep(min(limitDelay(delay*3/2, maxPeriod), limit))
	if lowest.getInterval() < minUsefulInterval {
		lowest = 0
	}
	r.step, r.sampledAt = min(max(r.getStep(now), lowest), highest), now
}

// getStep returns zero once the releases have paused, so a cluster whose executors have stopped delays no other member.
func (r *releaseInterval) getStep(now time.Time) step {
	if timing.GetRemaining(MaxInterval, r.sampledAt, now) == 0 {
		return 0
	}
	return r.step
}
