package peers

import "time"

const (
	jitterSampleCount = 64
	// maxJitterSample keeps one long stall, or a lasting change of the round trip, below jitterMargin.
	maxJitterSample = 20 * time.Millisecond
	// A peer is slow if its jitter exceeds slowFactor times both the lowest peer's and this node's own by jitterMargin.
	jitterMargin = 3 * time.Millisecond
)

// jitterMeter holds the recent differences between consecutive round trips to one peer. Their mean is about the time for
// which a message waits for a processor, whatever the distance.
type jitterMeter struct {
	differences   [jitterSampleCount]time.Duration
	lastRoundTrip time.Duration
	sampleCount   int
}

func (m *jitterMeter) addSample(roundTrip time.Duration) {
	m.differences[m.sampleCount%jitterSampleCount] = min((roundTrip - m.lastRoundTrip).Abs(), maxJitterSample)
	m.lastRoundTrip = roundTrip
	m.sampleCount++
}

// computeMean returns zero without enough samples.
func (m *jitterMeter) computeMean() (mean time.Duration) {
	if m.sampleCount <= jitterSampleCount {
		return 0
	}
	for _, difference := range m.differences {
		mean += difference / jitterSampleCount
	}
	return mean
}
