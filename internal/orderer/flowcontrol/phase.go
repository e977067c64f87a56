package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// phaseResolution is the width of a bucket of arrivalPhases.
	phaseResolution  = 500 * time.Microsecond
	phaseBucketCount = int(maxPeriod / phaseResolution)
	// phaseDecay is the weight that earlier arrivals keep at each proposal.
	phaseDecay = 31.0 / 32
	// offsetDecay is the number of blocks over which leaderClock follows a lower offset.
	offsetDecay = 64
)

// leaderClock is a clock on which a collection's origins agree to about a millisecond, whatever their own clocks
// show. It is the leader's clock, less the shortest recent time from a proposal to its delivery.
// It only selects when batches close, so wrong values delay none by more than 1.5 batch intervals.
type leaderClock struct {
	offset time.Duration
	// period is the leader's, or zero.
	period time.Duration
}

// noteDelivered takes each delivered block.
func (c *leaderClock) noteDelivered(header *ledger.Header, now time.Time) {
	c.period = 0
	if header.PeriodMs > 0 {
		c.period = roundUpToPeriod(time.Duration(header.PeriodMs) * time.Millisecond)
	}
	if sample := header.GetClockOffset(now); sample > c.offset {
		c.offset = sample
	} else {
		c.offset += sample/offsetDecay - c.offset/offsetDecay
	}
}

// getDelayInPhase returns the time until getNextInPhase, or zero if that has passed or the clock has stepped back.
func getDelayInPhase(previous time.Time, phase, period time.Duration, now time.Time) time.Duration {
	return timing.GetRemaining(getNextInPhase(previous, phase, period).Sub(previous), previous, now)
}

// getNextInPhase returns the time nearest to one period after previous that is phase after a multiple of period.
func getNextInPhase(previous time.Time, phase, period time.Duration) time.Time {
	phase %= period
	return previous.Add(period - phase).Round(period).Add(phase)
}

// arrivalPhases is a histogram of the times, modulo maxPeriod, at which transactions became
// orderable at the leader. Origins close their batches together, so the arrivals come in bursts.
type arrivalPhases [phaseBucketCount]float64

func (a *arrivalPhases) addArrival(transactionCount int, now time.Time) {
	a[now.Sub(now.Truncate(maxPeriod))/phaseResolution] += float64(transactionCount)
}

func (a *arrivalPhases) applyDecay() {
	for index := range a {
		// Without the subtraction, an unused bucket would end as a subnormal number, which is slow to compute with.
		a[index] = max(a[index]*phaseDecay-1e-6, 0)
	}
}

// findBestPhase returns the offset from the multiples of period at which proposals would have
// minimized the recent transactions' wait. The period must divide maxPeriod.
func (a *arrivalPhases) findBestPhase(period time.Duration) time.Duration {
	bucketCount := int(period / phaseResolution)
	var folded arrivalPhases
	var total float64
	for index, weight := range a {
		folded[index%bucketCount] += weight
		total += weight
	}
	// Proposing one bucket later adds a bucket to every wait, and saves that bucket's arrivals a whole period.
	var wait, lowestWait float64
	bestIndex := 0
	for index, weight := range folded[:bucketCount] {
		if wait += total - weight*float64(bucketCount); wait < lowestWait {
			bestIndex, lowestWait = index+1, wait
		}
	}
	return time.Duration(bestIndex) * phaseResolution
}
