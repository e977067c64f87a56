package budget

import (
	"math/bits"
	"time"
)

const (
	// A sample of the executors' speed covers at least minSampleTime.
	minSampleTime = time.Second
	// The measured step falls by one after each stepLifetime in which the latency has not grown. A constant
	// latency may have a cause that no slowdown removes.
	stepLifetime = 10 * time.Second
	// While the latency is low, it falls after each drainedStepLifetime. Without any slowdown, the batches that
	// have waited would be ordered all at once.
	drainedStepLifetime = 2 * time.Second
	// drainFactor makes ordering slower than execution, so that the backlog shrinks.
	drainFactor = 2
)

// executionSpeed compares the time that the executors take with the declared work, which omits keys and free steps.
type executionSpeed struct {
	// The current sample started at sampledAt, after sampledWork, with a release that took sampledLatency.
	sampledAt                   time.Time
	sampledWork, sampledLatency time.Duration
	// hasGrown means that the latency grew in the previous sample.
	hasGrown bool
	// measuredStep would have kept ordering behind execution in the sample that ended at measuredAt.
	measuredStep step
	measuredAt   time.Time
	// isConfirmed means that no single outage explains measuredStep. isDrained means that the latency has been low since measuredAt.
	isConfirmed, isDrained bool
}

// startSample runs when the executors start to owe a release, after answeredWork.
func (s *executionSpeed) startSample(answeredWork time.Duration, now time.Time) {
	s.sampledAt, s.sampledWork, s.sampledLatency, s.hasGrown = now, answeredWork, 0, false
}

// noteRelease takes the last marker that a release has answered. hasBacklog means that later markers remain.
func (s *executionSpeed) noteRelease(answered marker, hasBacklog bool, now time.Time) {
	elapsed, latency := now.Sub(s.sampledAt), now.Sub(answered.deliveredAt)
	if !s.isConfirmed && (latency <= resumeBacklogWork || !hasBacklog) {
		s.measuredStep = 0
	}
	if isDrained := latency <= maxLagIncrease; isDrained != s.isDrained {
		s.measuredStep, s.measuredAt, s.isDrained = s.getStep(now), now, isDrained
	}
	if elapsed < minSampleTime || !hasBacklog {
		return
	}
	// An outage raises the latency once, and slow execution repeatedly.
	hasGrown := latency > s.sampledLatency+maxLagIncrease
	slowdown := drainFactor * elapsed / max(answered.deliveredWork-s.sampledWork, 1)
	sampledStep := step(min(1+bits.Len64(uint64(slowdown/minSlowdown)), int(maxByteSlowdownStep)))
	if hasGrown && latency >= maxBacklogWork && (elapsed < stallTimeout || s.hasGrown) {
		s.measuredStep, s.measuredAt, s.isConfirmed = sampledStep, now, s.hasGrown
	} else if sampledStep < s.getStep(now) {
		s.measuredStep, s.measuredAt = sampledStep, now // The executors have become faster.
	}
	s.sampledAt, s.sampledWork, s.sampledLatency, s.hasGrown = now, answered.deliveredWork, latency, hasGrown
}

func (s *executionSpeed) getStep(now time.Time) step {
	lifetime := stepLifetime
	if s.isDrained {
		lifetime = drainedStepLifetime
	}
	return step(max(int64(s.measuredStep)-int64(max(now.Sub(s.measuredAt), 0)/lifetime), 0))
}
