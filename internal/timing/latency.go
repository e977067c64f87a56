package timing

import (
	"slices"
	"time"
)

// LatencyEstimator keeps a smoothed latency and its mean deviation, with the gains of RFC 6298.
// The zero value estimates zero, and converges on the samples from below.
type LatencyEstimator struct {
	smoothed, deviation time.Duration
}

// AddSample updates the estimate. A negative sample, from a clock that stepped back, counts as zero.
func (e *LatencyEstimator) AddSample(sample time.Duration) {
	difference := max(sample, 0) - e.smoothed
	e.deviation += (difference.Abs() - e.deviation) / 4
	e.smoothed += difference / 8
}

// GetSmoothed returns the smoothed latency.
func (e *LatencyEstimator) GetSmoothed() time.Duration { return e.smoothed }

// GetDeviation returns the mean deviation of the samples from the smoothed latency.
func (e *LatencyEstimator) GetDeviation() time.Duration { return e.deviation }

// MedianWindow keeps the latest samples, for a median that ignores stalls shorter than half of the window.
type MedianWindow struct {
	// samples is a ring in order of arrival, and sorted holds the same values in ascending order.
	samples, sorted []time.Duration
	oldestIndex     int
}

// NewMedianWindow returns an empty window for sampleCount samples, which must be positive.
func NewMedianWindow(sampleCount int) *MedianWindow {
	return &MedianWindow{samples: make([]time.Duration, 0, sampleCount), sorted: make([]time.Duration, 0, sampleCount)}
}

// AddSample adds sample, and evicts the oldest one from a full window.
func (w *MedianWindow) AddSample(sample time.Duration) {
	if w.IsFull() {
		index, _ := slices.BinarySearch(w.sorted, w.samples[w.oldestIndex])
		w.sorted = slices.Delete(w.sorted, index, index+1)
		w.samples[w.oldestIndex] = sample
		w.oldestIndex = (w.oldestIndex + 1) % len(w.samples)
	} else {
		w.samples = append(w.samples, sample)
	}
	index, _ := slices.BinarySearch(w.sorted, sample)
	w.sorted = slices.Insert(w.sorted, index, sample)
}

// IsFull reports whether the window holds as many samples as it can.
func (w *MedianWindow) IsFull() bool { return len(w.samples) == cap(w.samples) }

// GetMedian returns the upper median, or zero if the window is empty.
func (w *MedianWindow) GetMedian() time.Duration {
	if len(w.sorted) == 0 {
		return 0
	}
	return w.sorted[len(w.sorted)/2]
}

// Reset empties the window.
func (w *MedianWindow) Reset() { w.samples, w.sorted, w.oldestIndex = w.samples[:0], w.sorted[:0], 0 }
