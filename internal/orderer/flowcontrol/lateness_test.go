package flowcontrol

import (
	"testing"
	"time"
)

func TestIntervalFollowsWaitsForACore(t *testing.T) {
	var pacer Pacer
	addSamples := func(count int, lateness time.Duration) time.Duration {
		for range count {
			pacer.AddLateness(lateness)
		}
		return pacer.GetBlockInterval(false)
	}
	if interval := addSamples(1, time.Hour); interval != minBlockInterval {
		t.Errorf("one stall gives the interval %s, expected %s", interval, minBlockInterval)
	}
	if interval := addSamples(100, 5*time.Millisecond); interval <= saturatedInterval {
		t.Errorf("constant waits give the interval %s, expected over %s", interval, saturatedInterval)
	}
	if interval := addSamples(100, time.Millisecond); interval != minBlockInterval {
		t.Errorf("free cores give the interval %s, expected %s", interval, minBlockInterval)
	}
}

func TestStallsOfOtherTenantsDoNotLengthenTheInterval(t *testing.T) {
	var pacer Pacer
	for range 100 {
		for _, lateness := range []time.Duration{0, 0, 15 * time.Millisecond} {
			pacer.AddLateness(lateness)
		}
	}
	if interval := pacer.GetBlockInterval(false); interval != minBlockInterval {
		t.Errorf("stalls in a third of the samples give the interval %s, expected %s", interval, minBlockInterval)
	}
}
