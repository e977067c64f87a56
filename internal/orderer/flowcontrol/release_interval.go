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
	// A delay that remains at maxReleaseInterval has another cause than the number of blocks. A collection that needs a longer
	// interval has so few blocks that the requests would cost more messages than they save.
	maxReleaseInterval = 4 * maxPeriod
	// ratePeriod is the time over which the collection's rate of transactions is averaged.
	ratePeriod = time.Second
)

// releaseInterval is the block interval that a cluster requests for one collection while that collection's releases are late.
// It depends on no other collection, so a member that delays the releases learns nothing about those.
type releaseInterval struct {
	controller controller
	sampledAt  time.Time
	// releaseDelay is that of the last release.
	releaseDelay time.Duration
	requests     requestTable
	toVoters     sentRequest
	// transactionCount is a decayed sum over all members. At a constant rate, it is that of ratePeriod.
	transactionCount decayingValue
}

// getDelay returns the part of the block's age that fewer blocks could save.
func (o owedBlock) getDelay(now time.Time) time.Duration {
	return time.Duration(float64(max(now.Sub(o.deliveredAt)-maxUnloadedLatency, 0)) * float64(amortizingWork) / (float64(amortizingWork) + o.work))
}

// updateStep samples the delay of w, whose executors last made progress at progressAt. A delay counts for only MaxInterval,
// so a cluster whose executors have stopped delays no other member for long.
func (r *releaseInterval) updateStep(w *window, progressAt, now time.Time) step {
	var delay time.Duration
	if timing.GetRemaining(MaxInterval, w.releasedAt, now) > 0 {
		delay = r.releaseDelay
	}
	// A backlog also delays the release that would show it.
	if len(w.owed) > 0 && timing.GetRemaining(MaxInterval, progressAt, now) > 0 {
		delay = max(delay, w.owed[0].getDelay(now))
	}
	minUsefulInterval := time.Duration(minMergedCount * float64(ratePeriod) / max(r.transactionCount.getValue(now), 1))
	// Beyond maxPeriod, most of a delay is stalls and deadlines, which fewer blocks do not shorten.
	interval := min(delay, maxPeriod+delay/4, maxReleaseInterval)
	if selectStep(interval).getInterval() < minUsefulInterval {
		interval = 0
	}
	if timing.GetRemaining(2*MaxInterval, r.sampledAt, now) == 0 {
		r.controller, r.sampledAt = controller{}, now
	}
	r.controller.addSample(interval, now.Sub(r.sampledAt).Abs())
	r.sampledAt = now
	return r.controller.step
}
