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
	step step
	// neededAt is the last release whose delay justified step.
	neededAt time.Time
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

// selectStep returns the step for delay, and whether its interval saves blocks. Beyond maxPeriod, most of a delay is stalls
// and deadlines, which fewer blocks do not shorten.
func (r *releaseInterval) selectStep(delay time.Duration, now time.Time) (selected step, isUseful bool) {
	minUsefulInterval := time.Duration(minMergedCount * float64(ratePeriod) / max(r.transactionCount.getValue(now), 1))
	selected = selectStep(min(delay, maxPeriod+delay/4, max(minUsefulInterval*3/2, maxReleaseInterval)))
	return selected, selected.getInterval() >= minUsefulInterval
}

// raiseStep takes a lower bound of a block's delay.
func (r *releaseInterval) raiseStep(delay time.Duration, now time.Time) {
	if selected, isUseful := r.selectStep(delay, now); isUseful && selected >= r.getStep(now) {
		r.step, r.neededAt = selected, now
	}
}

// noteRelease takes the delay of a released block. The step falls only after a ratePeriod below two thirds of
// the delay that caused it, since each change costs a message to every voter.
func (r *releaseInterval) noteRelease(delay time.Duration, now time.Time) {
	r.raiseStep(delay, now)
	if highest, _ := r.selectStep(delay*3/2, now); highest >= r.getStep(now) || timing.GetRemaining(ratePeriod, r.neededAt, now) == 0 {
		r.step, r.neededAt = min(r.getStep(now), highest), now
	}
}

// getStep returns zero MaxInterval after the last delay, so a cluster whose executors have stopped delays no other member.
func (r *releaseInterval) getStep(now time.Time) step {
	if timing.GetRemaining(MaxInterval, r.neededAt, now) == 0 {
		return 0
	}
	return r.step
}
