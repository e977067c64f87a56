package flowcontrol

import (
	"slices"
	"time"
)

// slidingMedian is the median of the most recent samples. Missing samples count as zero.
type slidingMedian struct {
	samples     [latencySampleCount]time.Duration
	sampleCount int
	median      time.Duration
}

// addSample requires the same windowSize in each call, which is at most latencySampleCount.
func (m *slidingMedian) addSample(sample time.Duration, windowSize int) {
	m.samples[m.sampleCount%windowSize] = sample
	m.sampleCount++
	sorted := m.samples
	slices.Sort(sorted[:windowSize])
	m.median = sorted[windowSize/2]
}
