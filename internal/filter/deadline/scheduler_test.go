package deadline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const usualLatency = 10 * time.Millisecond

// newSettledDriver returns a driver that has had usualLatency for 20 s, with at most about 500 blocks per second in all.
func newSettledDriver(collectionCount int) *driver {
	d := newDriver(collectionCount)
	d.interval = max(blockInterval, time.Duration(collectionCount)*Resolution)
	d.runFor(12*time.Second, useLatency(usualLatency))
	return d
}

func TestStalledCollectionsDelayNoOthers(t *testing.T) {
	for _, scenario := range []struct {
		collectionCount, stalledCount int
		duration                      time.Duration
	}{
		{2, 1, 100 * time.Millisecond}, {2, 1, time.Second}, {21, 1, 300 * time.Millisecond}, {21, 3, 3 * time.Second},
		{21, 20, 30 * time.Second}, {450, 10, 2 * time.Second}, {450, 300, 30 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			const observedDuration = 3 * time.Second
			undisturbed, d := newSettledDriver(scenario.collectionCount), newSettledDriver(scenario.collectionCount)
			expected := slices.Max(undisturbed.runFor(scenario.duration+observedDuration, useLatency(usualLatency)))
			ages := d.runFor(scenario.duration+observedDuration, d.stallFor(scenario.duration, scenario.stalledCount, usualLatency))
			if actual := slices.Max(ages[scenario.stalledCount:]); actual > expected {
				t.Errorf("a release of another collection waits for %v, and without the stall for %v", actual, expected)
			}
			if actual := slices.Max(ages); actual > scenario.duration+min(scenario.duration/2, 2*maxPollPeriod) {
				t.Errorf("a stalled release waits for %v", actual)
			}
		})
	}
}

func TestSlowCollectionDelaysNoOthers(t *testing.T) {
	const slowLatency = 250 * time.Millisecond
	for _, slowInterval := range []time.Duration{blockInterval, time.Second} {
		d, random := newSettledDriver(2), rand.New(rand.NewPCG(1, 1))
		ages := d.runFor(3*time.Minute, func(index int) time.Duration {
			if index == 0 && d.now.UnixNano()%int64(slowInterval) == 0 {
				return slowLatency - time.Duration(random.IntN(100))*time.Millisecond
			}
			return usualLatency
		})
		if ages[1] > 2*usualLatency || ages[0] > 2*slowLatency {
			t.Errorf("slowInterval %v: the releases of the slow and the other collection wait for %v", slowInterval, ages)
		}
	}
}

func TestOneStallDoesNotMultiplyTheDelay(t *testing.T) {
	for _, collectionCount := range []int{1, 21, 450} {
		for _, duration := range []time.Duration{50 * time.Millisecond, time.Second, 15 * time.Second} {
			d := newSettledDriver(collectionCount)
			before := d.GetDelay(0)
			d.runFor(duration+2*maxPollPeriod, d.stallFor(duration, collectionCount, usualLatency))
			if after := slices.Max(d.runFor(time.Second, useLatency(usualLatency))); after > 2*before+2*Resolution {
				t.Errorf("after %d collections have stalled for %v, a release waits for %v. The delay was %v", collectionCount, duration, after, before)
			}
		}
	}
}

// Many collections pay more for a hundredfold latency, and the filter then reviews its delays less often.
func TestDelayRecoversWithinSeconds(t *testing.T) {
	for collectionCount, recoveryTime := range map[int]time.Duration{1: 10 * time.Second, 21: 12 * time.Second, 450: 15 * time.Second} {
		for _, disturbedLatency := range []time.Duration{100 * time.Millisecond, time.Second} {
			d, random := newSettledDriver(collectionCount), rand.New(rand.NewPCG(1, 1))
			ages := d.runFor(10*time.Second, func(int) time.Duration {
				return disturbedLatency - time.Duration(random.Int64N(int64(disturbedLatency/4)))
			})
			d.runFor(recoveryTime-time.Second, useLatency(usualLatency))
			if after := slices.Max(d.runFor(time.Second, useLatency(usualLatency))); after > 2*usualLatency || slices.Max(ages) > 2*disturbedLatency {
				t.Errorf("%d collections: at a latency of %v a release waits for %v, and %v later for %v",
					collectionCount, disturbedLatency, slices.Max(ages), recoveryTime, after)
			}
		}
	}
}

func TestIdleTimeRemovesDelay(t *testing.T) {
	d := newDriver(1)
	d.runFor(time.Minute, useLatency(100*time.Millisecond))
	d.runTicksFor(10 * time.Minute)
	if age := d.runFor(blockInterval, useLatency(0))[0]; age > Resolution {
		t.Errorf("after ten idle minutes, a release waits for %v", age)
	}
}

func (d *driver) runTicksFor(duration time.Duration) {
	for range duration / Resolution {
		d.runTick()
	}
}

// The latencies are so irregular that the filter cannot pay for its misses until the delay covers them all.
func TestEmptyBucketLengthensTheDelayInsteadOfStoppingReleases(t *testing.T) {
	const maxLatency = 100 * time.Millisecond
	for _, collectionCount := range []int{1, 21, 450} {
		d, random := newSettledDriver(collectionCount), rand.New(rand.NewPCG(1, 1))
		d.bucket.balance = 0
		getLatency := func(int) time.Duration { return time.Duration(random.Int64N(int64(maxLatency))) }
		d.runFor(time.Minute, getLatency)
		if age := slices.Max(d.runFor(time.Minute, getLatency)); age > 2*maxLatency {
			t.Errorf("%d collections: a minute after the bucket was empty, a release waits for %v", collectionCount, age)
		}
	}
}

// The orderers admit blocks while the unanswered ones need under 800 ms of the executors' time.
func TestOverloadKeepsExecutorsBusy(t *testing.T) {
	const duration, window, serviceTime = 5 * time.Minute, 800 * time.Millisecond, 8 * time.Millisecond
	for _, collectionCount := range []int{1, 21} {
		d, random := newSettledDriver(collectionCount), rand.New(rand.NewPCG(1, 1))
		unansweredCount, freeAt, busyTime := 0, d.now, time.Duration(0)
		d.runTicksFor(time.Second)
		d.onSend = func(int, time.Duration, bool) { unansweredCount-- }
		for range duration / Resolution {
			if unansweredCount < int(window/serviceTime) {
				work, backlog := serviceTime/2+time.Duration(random.Int64N(int64(serviceTime))), d.backlogs[random.IntN(collectionCount)]
				freeAt = d.now.Add(max(freeAt.Sub(d.now), 0) + work)
				backlog.releases = append(backlog.releases, testRelease{acceptedAt: d.now, latency: freeAt.Sub(d.now) + usualLatency})
				unansweredCount, busyTime = unansweredCount+1, busyTime+work
			}
			d.runTick()
		}
		if busyTime < duration*9/10 {
			t.Errorf("%d collections: in %v, the executors were busy for %v", collectionCount, duration, busyTime)
		}
	}
}

func TestLateReleaseHasFewPermittedTimes(t *testing.T) {
	sendAges := map[time.Duration]bool{}
	for latency := 20 * time.Millisecond; latency < time.Second; latency += 3 * time.Millisecond {
		d := newDriver(1)
		d.delays.shared, d.backlogs[0].releases = findLevel(16*time.Millisecond), []testRelease{{acceptedAt: d.now, latency: latency}}
		d.onSend = func(_ int, age time.Duration, _ bool) {
			if sendAges[age] = true; age > latency*3/2 {
				t.Errorf("a release that is certified after %v leaves after %v", latency, age)
			}
		}
		d.runTicksFor(2 * time.Second)
	}
	if len(sendAges) < 2 || len(sendAges) > 26 {
		t.Errorf("the first second has %d permitted times", len(sendAges))
	}
}

func TestReleaseLeavesAlthoughEveryTickIsLate(t *testing.T) {
	for _, lateness := range []time.Duration{Resolution, 3900 * time.Microsecond, 11 * time.Millisecond} {
		d := newDriver(1)
		backlog, limit := d.backlogs[0], d.now.Add(levelDelays[initialLevel]+2*lateness+recoveryTime+Resolution)
		for backlog.releases = []testRelease{{acceptedAt: d.now}}; len(backlog.releases) > 0; {
			dueAt := d.PlanDecision(backlog, d.now)
			if d.now = dueAt.Add(lateness); d.now.After(limit) {
				t.Fatalf("lateness %v: the release still waits after %v", lateness, d.now.Sub(backlog.releases[0].acceptedAt))
			}
			d.SendDueReleases([]Backlog{backlog}, dueAt, d.now)
			d.ReviewDelays([]Backlog{backlog}, d.now)
		}
	}
}

// A forward step of the clock makes a tick seem late by that step.
func TestCorrectedClockLeavesNoLongPause(t *testing.T) {
	for _, step := range []time.Duration{time.Second, time.Hour} {
		d := newDriver(1)
		d.SendDueReleases(nil, d.now, d.now.Add(step))
		if age := d.runFor(2*blockInterval, useLatency(0))[0]; age > levelDelays[initialLevel] {
			t.Errorf("step %v: a release waits for %v after the clock was corrected", step, age)
		}
	}
}

func TestGraduallySlowingCollectionDelaysNoOthers(t *testing.T) {
	for _, collectionCount := range []int{2, 21} {
		d := newSettledDriver(collectionCount)
		startedAt := d.now
		ages := d.runFor(time.Minute, func(index int) time.Duration {
			if index == 0 {
				return usualLatency + d.now.Sub(startedAt)/64
			}
			return usualLatency
		})
		if age := slices.Max(ages[1:]); age > 2*usualLatency {
			t.Errorf("%d collections: while one slows down to %v, a release of another waits for %v", collectionCount, ages[0], age)
		}
	}
}

// Each slow block costs about 20 bits, so together they exceed the budget.
func TestRareSlowBlocksDelayNoOtherCollections(t *testing.T) {
	const slowLatency, slowBlockInterval = 300 * time.Millisecond, 5 * time.Second
	for _, slowCount := range []int{4, 16} {
		d, random := newSettledDriver(21), rand.New(rand.NewPCG(1, 1))
		getLatency := func(index int) time.Duration {
			if index < slowCount && random.IntN(int(slowBlockInterval/blockInterval)) == 0 {
				return slowLatency
			}
			return usualLatency/2 + time.Duration(random.Int64N(int64(usualLatency)))
		}
		d.runFor(2*time.Minute, getLatency)
		if age := slices.Max(d.runFor(2*time.Minute, getLatency)[slowCount:]); age > 4*usualLatency {
			t.Errorf("beside %d collections with slow blocks, a release waits for %v, and the bucket has %.0f bits", slowCount, age, d.bucket.balance)
		}
	}
}

// Sending each collection's releases as soon as they are certified would cost several bits for each collection.
func TestOneStallCostsAboutOneEvent(t *testing.T) {
	const stallCount, maxBits = 20, 45
	for _, collectionCount := range []int{1, 21, 450} {
		d, random := newSettledDriver(collectionCount), rand.New(rand.NewPCG(1, 1))
		startBits := d.bucket.spentBits
		for range stallCount {
			duration := time.Duration(100+random.IntN(400)) * time.Millisecond
			stallEnd := d.now.Add(duration)
			d.runFor(10*time.Second, func(int) time.Duration {
				return max(stallEnd.Sub(d.now)+time.Duration(random.Int64N(int64(usualLatency))), usualLatency)
			})
		}
		if bitCount := (d.bucket.spentBits - startBits) / stallCount; bitCount > maxBits || d.GetDelay(0) > 2*usualLatency {
			t.Errorf("%d collections: a stall costs %.0f bits, expected at most %d, and the delay is %v", collectionCount, bitCount, maxBits, d.GetDelay(0))
		}
	}
}

func TestPollsDoNotWaitForAnAlmostEmptyBucket(t *testing.T) {
	const outageTime = 2 * time.Second
	for _, collectionCount := range []int{1, 21, 450} {
		d := newSettledDriver(collectionCount)
		d.bucket.balance = 55
		age := slices.Max(d.runFor(outageTime+5*time.Second, d.stallFor(outageTime, collectionCount, usualLatency)))
		if age > outageTime+2*maxPollPeriod {
			t.Errorf("%d collections: after an outage of %v, a release waits for %v", collectionCount, outageTime, age)
		}
	}
}

// A slow minute raises the delay by a quarter. The bucket is too low for a high price, and would take over a minute to fill.
func TestDelayFallsSoonWhileTheBudgetIsUnspent(t *testing.T) {
	d := newSettledDriver(21)
	d.runFor(time.Minute, useLatency(usualLatency*5/4))
	d.bucket.balance = 0.6 * d.bucket.capacity
	before := d.GetDelay(0)
	if d.runFor(12*time.Second, useLatency(usualLatency)); d.GetDelay(0) >= before {
		t.Errorf("the delay was %v, and is still %v with %.0f bits", before, d.GetDelay(0), d.bucket.balance)
	}
}
