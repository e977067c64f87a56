package delivery

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A throughputSample covers at least minSampleDuration, which is below rotationPeriod, and minSampleBlocks.
	minSampleDuration = 500 * time.Millisecond
	minSampleBlocks   = 4
	// maxExclusiveDelay is how far an exclusive source may fall behind its required rate, unless transfers are slow.
	maxExclusiveDelay = 2 * time.Second
	// A sample expires, since the other sources may have become faster. The next one costs up to a window of
	// duplicates, so the period doubles with each expiry until the primary source is trusted again.
	minExclusivePeriod, maxExclusivePeriod = 30 * time.Second, 4 * time.Minute
	// requiredRateFraction is the part of the sampled rate that an exclusive source must sustain.
	requiredRateFraction = 0.75
)

// throughputSample measures the sources while several of them send, and the follower lags nevertheless.
type throughputSample struct {
	startedAt, updatedAt time.Time
	blockCount           int
	// receivedBytes counts all copies, and acceptedBytes only the first valid one. Both are by source index.
	receivedBytes, acceptedBytes []int
}

// exclusiveSource is the only source that sends. If the sources share a saturated link, duplicates take the bandwidth
// that the follower needs to catch up. It may be faulty, so it must sustain the rate that f+1 sources have achieved.
type exclusiveSource struct {
	id                     ledger.NodeID
	requiredBytesPerSecond float64
	// maxDelay and period are fixed at the selection, so that the source cannot raise them by sending slowly.
	maxDelay, period time.Duration
	// Each accepted block extends deadline, up to expiresAt.
	deadline, expiresAt time.Time
}

// recordThroughput runs for each accepted block.
func (f *follower) recordThroughput(source ledger.NodeID, byteCount int) {
	switch {
	case f.exclusive != nil:
		f.extendExclusiveDeadline(time.Duration(float64(byteCount) / f.exclusive.requiredBytesPerSecond * float64(time.Second)))
	case f.isPrimaryTrusted() && timing.GetRemaining(f.transferTime.extendTimeout(distrustPeriod), f.distrustedAt, f.env.Now()) == 0:
		// Trust alone may only mean that the probes which renew the distrust are queued behind a block.
		f.throughput = nil
		f.exclusiveBackoff.Reset()
	case !f.isLagConfirmed(source):
		f.throughput = nil
	case f.throughput == nil || f.env.Now().Sub(f.throughput.updatedAt).Abs() > f.transferTime.extendTimeout(maxExclusiveDelay):
		f.throughput = &throughputSample{
			startedAt: f.env.Now(), updatedAt: f.env.Now(),
			receivedBytes: make([]int, len(f.sources)), acceptedBytes: make([]int, len(f.sources)),
		}
	default:
		sample := f.throughput
		sample.updatedAt = f.env.Now()
		sample.blockCount++
		sample.acceptedBytes[source.Index()] += byteCount
		if duration := f.env.Now().Sub(sample.startedAt); duration >= minSampleDuration && sample.blockCount >= minSampleBlocks {
			f.throughput = nil
			f.selectExclusiveSource(sample, duration)
		}
	}
}

// selectExclusiveSource pauses all sources but the fastest one, if both it and they have sent half of the accepted bytes.
func (f *follower) selectExclusiveSource(sample *throughputSample, duration time.Duration) {
	fastest, acceptedBytes, receivedBytes := f.primary, 0, 0
	for index, source := range f.sources {
		acceptedBytes += sample.acceptedBytes[index]
		receivedBytes += sample.receivedBytes[index]
		// A paused source would repeat its queued blocks if it were resumed.
		if f.isActiveSource(source) && sample.acceptedBytes[index] > sample.acceptedBytes[fastest.Index()] {
			fastest = source
		}
	}
	fastestBytes := sample.receivedBytes[fastest.Index()]
	if 2*min(fastestBytes, receivedBytes-fastestBytes) < acceptedBytes || !f.isLagConfirmed(fastest) || f.env.IsLinkDown(fastest) {
		return
	}
	// Slow transfers make the next sample longer, so the period grows in proportion.
	maxDelay := f.transferTime.extendTimeout(maxExclusiveDelay)
	period := min(f.exclusiveBackoff.GetDelay()*(maxDelay/maxExclusiveDelay), maxExclusivePeriod)
	f.exclusive = &exclusiveSource{
		id: fastest, requiredBytesPerSecond: requiredRateFraction * float64(acceptedBytes) / duration.Seconds(),
		maxDelay: maxDelay, period: period, deadline: f.env.Now(), expiresAt: f.env.Now().Add(period),
	}
	f.extendExclusiveDeadline(f.exclusive.maxDelay)
	f.receiver.SendAcks()
}

func (f *follower) extendExclusiveDeadline(extension time.Duration) {
	now := f.env.Now()
	lifetime := f.exclusive.expiresAt.Sub(now)
	if lifetime > f.exclusive.period {
		// The clock has stepped back.
		lifetime = 0
	}
	remaining := max(0, min(f.exclusive.deadline.Sub(now)+extension, f.exclusive.maxDelay, lifetime))
	f.exclusive.deadline = now.Add(remaining)
	f.exclusiveTimer.Reset(remaining)
}

// releaseExclusiveSource returns to the primary source and, if that is distrusted, the next f further ones.
func (f *follower) releaseExclusiveSource() {
	if !f.exclusive.deadline.Before(f.exclusive.expiresAt) {
		f.exclusiveBackoff.IncreaseDelay()
	}
	f.exclusive = nil
	f.exclusiveTimer.Stop()
	f.rotationCount += f.Directory.OrdererFaults
	f.rotatedAt = f.env.Now()
	f.receiver.SendAcks()
}
