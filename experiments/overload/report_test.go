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
		all = append(all, arrival{phase, scheduledAt, scheduledAt + getLatency(scheduledAt), "busy"})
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
		light := arrivals{{"light", 9, 9.1, "busy"}, {"light", 21, math.Inf(1), "busy"}, {"light", 23, 23.1, "busy"}}
		result := measureBurst(all.splitPhases()[1], all, light, 2)
		if math.Round(result.completedRate) != 80 || math.Round(result.drainSeconds) != 2 ||
			result.recoverySeconds != expectedSeconds || len(result.light) != 1 {
			t.Errorf("got %+v, expected 80 tx/s, a drain of 2 s, a recovery of %v s and 1 light read", result, expectedSeconds)
		}
	}
}

func TestBusyCollectionDoesNotHideStarvedOne(t *testing.T) {
	all := buildRun(func(float64) float64 { return 0.001 })
	for index := 0; index < len(all); index += 10 {
		if all[index].collection = "starved"; all[index].scheduledAt >= 12 && all[index].scheduledAt < 17 {
			all[index].completedAt = math.Inf(1)
		}
	}
	if wait := findLongestWait(all.splitPhases()[1], all); wait.collection != "starved" || math.Round(wait.seconds) != 5 {
		t.Errorf("got %+v, expected 5 s in starved", wait)
	}
}
