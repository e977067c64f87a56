package main

import (
	"math"
	"testing"
)

// buildRun returns 100 arrivals per second for 30 s, of which those from 10 to 20 s are a burst.
func buildRun(getLatency func(scheduledAt float64) float64) (all arrivals) {
	for index := range 3000 {
		scheduledAt := float64(index) / 100
		phase := []string{baselinePhase, burstPrefix, "after"}[index/1000]
		all = append(all, arrival{phase, scheduledAt, scheduledAt + getLatency(scheduledAt)})
	}
	return all
}

func TestRecoveryCountsFromTheDrain(t *testing.T) {
	for slowUntil, expectedSeconds := range map[float64]float64{20: 0, 25.5: 4, 30: math.Inf(1)} {
		all := buildRun(func(scheduledAt float64) float64 {
			if scheduledAt >= 10 && scheduledAt < slowUntil {
				return 2
			}
			return 0.001
		})
		light := arrivals{{"light", 9, 9.1}, {"light", 21, math.Inf(1)}, {"light", 23, 23.1}}
		result := measureBurst(all.splitPhases()[1], all, light, 2)
		if math.Round(result.completedRate) != 80 || math.Round(result.drainSeconds) != 2 ||
			result.recoverySeconds != expectedSeconds || len(result.light) != 1 {
			t.Errorf("got %+v, expected 80 tx/s, a drain of 2 s, a recovery of %v s and 1 light read", result, expectedSeconds)
		}
	}
}
