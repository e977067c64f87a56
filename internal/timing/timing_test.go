package timing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBackoffDoublesUpToMaxAndResets(t *testing.T) {
	backoff := Backoff{Initial: 3 * time.Second, Max: 13 * time.Second}
	for range 2 {
		expected := backoff.Initial
		for attempt := range 200 {
			if delay := backoff.GetNextDelay(); delay != expected {
				t.Fatalf("delay %d is %v, expected %v", attempt, delay, expected)
			}
			expected = min(2*expected, backoff.Max)
		}
		backoff.Reset()
	}
}

func TestRemainingIntervalIsZeroAfterClockStepsBack(t *testing.T) {
	start := time.Unix(1000, 0)
	for elapsed, expected := range map[time.Duration]time.Duration{-1: 0, 0: 10, 4: 6, 10: 0, time.Hour: 0} {
		if remaining := GetRemaining(10, start, start.Add(elapsed)); remaining != expected {
			t.Errorf("%v remain after %v, expected %v", remaining, elapsed, expected)
		}
	}
}

func TestLatencyEstimatorFollowsRFC6298(t *testing.T) {
	estimator := LatencyEstimator{smoothed: 800, deviation: 400}
	estimator.AddSample(1600)
	if estimator.GetSmoothed() != 900 || estimator.GetDeviation() != 500 {
		t.Errorf("estimate is %+v, expected 900 with a deviation of 500", estimator)
	}
	estimator.AddSample(-time.Hour)
	if estimator.GetSmoothed() != 788 {
		t.Errorf("estimate is %+v after a negative sample, expected 788", estimator)
	}
}

func TestMedianWindowMatchesSortedSuffix(t *testing.T) {
	const windowSize = 7
	window, random := NewMedianWindow(windowSize), rand.New(rand.NewPCG(1, 2))
	for range 2 {
		var samples []time.Duration
		for index := range 100 {
			samples = append(samples, time.Duration(random.IntN(20)))
			window.AddSample(samples[index])
			sorted := slices.Sorted(slices.Values(samples[max(0, len(samples)-windowSize):]))
			if expected := sorted[len(sorted)/2]; window.GetMedian() != expected || len(window.samples) != len(sorted) {
				t.Fatalf("median of %v is %v, expected %v", sorted, window.GetMedian(), expected)
			}
		}
		window.Reset()
	}
}
