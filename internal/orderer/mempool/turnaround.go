package mempool

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

// A voter times the leader only on batches that it has itself sent there, and may have none of its own. An
// origin whose batches have become slow therefore offers some as samples, which its company's voters forward at once.
const (
	// A batch is slow if it takes more than the block interval, slowLatencyFactor times the lowest latency, and slowLatencyMargin.
	slowLatencyFactor = 2
	slowLatencyMargin = 10 * time.Millisecond
	// A sample follows this many consecutive slow batches, which bounds what samples add to an overload.
	slowBatchesPerSample = 4
	// The time between samples doubles after each samplesPerPeriod of them. It resets after a pause of 2*maxSamplePeriod.
	minSamplePeriod  = 100 * time.Millisecond
	maxSamplePeriod  = 5 * time.Second
	samplesPerPeriod = 16
	// maxTimedBatchBytes keeps a faulty origin from having the leader timed on a body that takes long to verify.
	maxTimedBatchBytes = 64 << 10
)

// sampleSelector decides which of an origin's batches are samples.
type sampleSelector struct {
	slowBatchCount, sampleCount int
	sampledAt                   time.Time
}

func (s *sampleSelector) noteLatency(latency, lowestLatency, blockInterval time.Duration) {
	s.slowBatchCount++
	if latency <= blockInterval+slowLatencyFactor*lowestLatency+slowLatencyMargin {
		s.slowBatchCount = 0
	}
}

// selectAttempt returns how the next new batch is offered.
func (s *sampleSelector) selectAttempt(now time.Time) offerAttempt {
	if timing.GetRemaining(2*maxSamplePeriod, s.sampledAt, now) == 0 {
		s.sampleCount = 0
	}
	period := timing.ComputeBackoff(minSamplePeriod, maxSamplePeriod, s.sampleCount/samplesPerPeriod)
	if s.slowBatchCount < slowBatchesPerSample || timing.GetRemaining(period, s.sampledAt, now) > 0 {
		return attemptFirst
	}
	s.slowBatchCount, s.sampledAt = 0, now
	s.sampleCount++
	return attemptSample
}

// timeBatch runs when this voter has just sent the leader an orderable entry.
func (p *pool) timeBatch(e *entry) {
	if e.ByteCount <= maxTimedBatchBytes || e.body == nil && e.certificate != nil {
		p.replica.TimeBatch(e.account.sender, e.Digest, p.log.GetBlockInterval()+p.lag.blockInterval)
	}
}
