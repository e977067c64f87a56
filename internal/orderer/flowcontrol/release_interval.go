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
	// A delay that remains at maxReleaseInterval has another cause than the number of blocks, unless the collection has fewer transactions.
	maxReleaseInterval = 4 * maxPeriod
	// ratePeriod is the time over which the collection's rate of transactions is averaged.
	ratePeriod = time.Second
)

// releaseInterval is the block interval that a cluster requests for one collection while that collection's releases are late.
// It depends on no other collection, so a member that delays the releases learns nothing about those.
type releaseInterval struct {
	controller controller
	sampledAt  time.Time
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

// addSample takes the current delay. Beyond maxPeriod, most of it is stalls and deadlines, which fewer blocks do not shorten.
func (r *releaseInterval) addSample(delay time.Duration, now time.Time) {
	minUsefulInterval := time.Duration(minMergedCount * float64(ratePeriod) / max(r.transactionCount.getValue(now), 1))
	interval := min(delay, maxPeriod+delay/4, max(minUsefulInterval*3/2, maxReleaseInterval))
	if selectStep(interval).getInterval() < minUsefulInterval {
		interval = 0
	}
	if timing.GetRemaining(2*MaxInterval, r.sampledAt, now) == 0 {
		r.controller, r.sampledAt = controller{}, now
	}
	r.controller.addSample(interval, now.Sub(r.sampledAt).Abs())
	r.sampledAt = now
}
