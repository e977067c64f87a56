package deadline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

// twoRows runs one filter of each row in series.
type twoRows struct {
	outer, inner *driver
	random       *rand.Rand
	// intervals has the mean times between two blocks, which the collections take in turn.
	intervals []time.Duration
	// windowSize is the limit of a collection's unanswered blocks.
	windowSize int
	// sentAges has the age at which each release has left row 0.
	sentAges []time.Duration
}

// newTwoRows has 7 busy collections, 7 with a block per second, and 7 with one per 4 s.
func newTwoRows(seed uint64, windowSize int) *twoRows {
	const collectionCount = 21
	r := joinRows(newDriver(collectionCount), newDriver(collectionCount), seed)
	r.outer.Scheduler = newTestScheduler(0, collectionCount)
	r.intervals, r.windowSize = []time.Duration{blockInterval, time.Second, 4 * time.Second}, windowSize
	return r
}

// joinRows discards the releases that wait in the drivers.
func joinRows(outer, inner *driver, seed uint64) *twoRows {
	r := &twoRows{outer: outer, inner: inner, random: rand.New(rand.NewPCG(seed, 1))}
	for index := range outer.backlogs {
		outer.backlogs[index].releases, inner.backlogs[index].releases = nil, nil
	}
	r.outer.onSend = func(_ int, age time.Duration, _ bool) { r.sentAges = append(r.sentAges, age) }
	r.inner.onSend = func(index int, age time.Duration, _ bool) {
		releases := r.outer.backlogs[index].releases
		releases[len(releases)-len(r.inner.backlogs[index].releases)].latency = age + time.Duration(r.random.Int64N(int64(2*Resolution)))
	}
	return r
}

// runFor returns the sorted ages at which releases have left row 0. getLatency returns the executors' latency.
func (r *twoRows) runFor(duration time.Duration, getLatency func(collectionIndex int, elapsed time.Duration) time.Duration) []time.Duration {
	r.sentAges = nil
	for elapsed := time.Duration(0); elapsed < duration; elapsed += Resolution {
		for index, outer := range r.outer.backlogs {
			if r.random.Int64N(int64(r.intervals[index%len(r.intervals)])) < int64(Resolution) && len(outer.releases) < r.windowSize {
				inner := r.inner.backlogs[index]
				inner.releases = append(inner.releases, testRelease{acceptedAt: r.inner.now, latency: getLatency(index, elapsed)})
				outer.releases = append(outer.releases, testRelease{acceptedAt: r.outer.now, latency: never})
			}
		}
		r.inner.runTick()
		r.outer.runTick()
	}
	slices.Sort(r.sentAges)
	return r.sentAges
}

// newStallingLatency returns latencies of 5 to 15 ms, with a stall of all collections of up to maxStall about once a second.
func (r *twoRows) newStallingLatency(maxStall time.Duration) func(int, time.Duration) time.Duration {
	var stallStart, stallEnd time.Time
	return func(int, time.Duration) time.Duration {
		now, latency := r.inner.now, usualLatency/2+time.Duration(r.random.Int64N(int64(usualLatency)))
		if now.After(stallEnd) {
			fraction := r.random.Float64()
			stallStart = now.Add(time.Duration(r.random.ExpFloat64() * float64(time.Second)))
			stallEnd = stallStart.Add(time.Duration(fraction * fraction * fraction * float64(maxStall)))
		}
		if now.After(stallStart) {
			latency += stallEnd.Sub(now)
		}
		return latency
	}
}

const overloadDuration = 15 * time.Second

// getOverloadLatency rises to between 3 and 6 s, depending on the collection.
func (r *twoRows) getOverloadLatency(collectionIndex int, elapsed time.Duration) time.Duration {
	peak := 3*time.Second + time.Duration(collectionIndex)*140*time.Millisecond
	return usualLatency + time.Duration(float64(peak)*elapsed.Seconds()/overloadDuration.Seconds()*(0.9+r.random.Float64()/10))
}

// The executors' latency rises to 6 s, so they certify the last block of the overload 6 s after its end.
func TestBothRowsRecoverFromOverloadThatDrainsTheirBuckets(t *testing.T) {
	const drainTime, recoveryTime, maxStall = 6 * time.Second, 6 * time.Second, 50 * time.Millisecond
	for _, windowSize := range []int{32, 1000} {
		for _, balance := range []float64{100, 700} {
			t.Run(fmt.Sprintf("windowSize=%d,balance=%v", windowSize, balance), func(t *testing.T) {
				r := newTwoRows(1, windowSize)
				getLatency := r.newStallingLatency(maxStall)
				r.runFor(10*time.Second, getLatency)
				r.inner.bucket.balance, r.outer.bucket.balance = balance, balance
				r.runFor(overloadDuration, r.getOverloadLatency)
				r.runFor(drainTime+recoveryTime, getLatency)
				ages := r.runFor(30*time.Second, getLatency)
				if median, highest := ages[len(ages)/2], slices.Max(ages); median > 4*maxStall || highest > 3*time.Second {
					t.Errorf("from %v after the executors have recovered, the median release waits for %v, and the slowest for %v", recoveryTime, median, highest)
				}
			})
		}
	}
}

// A client that waits for its reply causes no further block, and so no further deadline.
func TestLongDelayFallsBeforeTheFirstDeadline(t *testing.T) {
	maxDelay := levelDelays[maxLevel]
	d, sentAge := newDriver(1), never
	d.delays.shared, d.bucket.balance = maxLevel, 120
	d.backlogs[0].releases = []testRelease{{acceptedAt: d.now, latency: usualLatency}}
	d.onSend = func(_ int, age time.Duration, _ bool) { sentAge = age }
	if d.runTicksFor(maxDelay + time.Second); sentAge > 2*time.Second {
		t.Errorf("with a delay of %v, a release that is certified after %v leaves after %v", maxDelay, usualLatency, sentAge)
	}
}

// The executors are idle, but send a release only once the windowSize-th before it has left, as with large replies.
func TestKnownBugFullReleaseWindowKeepsLongDelay(t *testing.T) {
	const windowSize = 3
	d := newDriver(1)
	d.delays.own[0], d.bucket.balance = findLevel(2*time.Second), 600
	for range 20 * time.Second / Resolution {
		d.acceptBlocks(useLatency(never))
		releases := d.backlogs[0].releases
		for index := range min(windowSize, len(releases)) {
			releases[index].latency = min(releases[index].latency, d.now.Sub(releases[index].acceptedAt)+usualLatency)
		}
		d.runTick()
	}
	var violation error
	if delay := d.GetDelay(0); delay > 10*usualLatency {
		violation = fmt.Errorf("after 20 s the delay is still %v", delay)
	}
	require.ExpectFailure(t, violation, "the delay is still")
}
