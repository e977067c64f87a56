package deadline

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const blockInterval = 10 * time.Millisecond

// driver feeds one filter's scheduler with a block every blockInterval.
type driver struct {
	*Scheduler
	now      time.Time
	previous map[ledger.CollectionID]Departure
}

func newDriver() *driver {
	return &driver{NewScheduler(1, 1, BitsPerSecond), time.Unix(1e9, 0), map[ledger.CollectionID]Departure{}}
}

// releaseBlock accepts block, and certifies its release after latency.
func (d *driver) releaseBlock(block Block, latency time.Duration) Departure {
	d.now = d.now.Add(blockInterval)
	block.AcceptedAt = d.now
	departure := d.PlanDeparture(d.ScheduleBlock(block), d.previous[block.Collection], d.now.Add(latency))
	d.NoteDeparture(nil, departure)
	d.previous[block.Collection] = departure
	return departure
}

func (d *driver) releaseBlocksFor(duration time.Duration, block Block, latency time.Duration) (last Departure) {
	for range duration / blockInterval {
		last = d.releaseBlock(block, latency)
	}
	return last
}

var smallBlock = Block{TransactionCount: 1}

// The second scheduler sees other certification times, which lead to the same departures.
func TestCertificationTimeAffectsOnlyMissCount(t *testing.T) {
	first, second, random := newDriver(), newDriver(), rand.New(rand.NewPCG(1, 1))
	missCount := 0
	for range 20000 {
		block := Block{Collection: ledger.CollectionID(random.IntN(3)), TransactionCount: random.IntN(300)}
		expected := first.releaseBlock(block, time.Duration(float64(2*time.Millisecond)/random.Float64()))
		latency := time.Duration(0)
		if expected.MissCount > 0 {
			latency, missCount = expected.SendAt.Sub(expected.AcceptedAt), missCount+1
		}
		if actual := second.releaseBlock(block, latency); actual != expected {
			t.Fatalf("the departure is %+v, expected %+v", actual, expected)
		}
		if !expected.SendAt.Equal(expected.SendAt.Truncate(Resolution)) {
			t.Fatalf("a release leaves at %v, between two ticks", expected.SendAt)
		}
	}
	if missCount == 0 {
		t.Error("no release missed its deadline")
	}
}

// The faulty executor chooses between a fast and a slow honest one. The entropy of the misses bounds what it can send.
func TestEntropyOfMissesStaysWithinBudget(t *testing.T) {
	const warmUpCount, blockCount = 6000, 180000
	for _, slowLatency := range []time.Duration{9 * time.Millisecond, 100 * time.Millisecond} {
		for _, density := range []float64{0.5, 0.05, 0.005} {
			d, random, missCount := newDriver(), rand.New(rand.NewPCG(1, 1)), 0.0
			for index := range warmUpCount + blockCount {
				latency := time.Millisecond
				if random.Float64() < density {
					latency = slowLatency
				}
				if d.releaseBlock(smallBlock, latency).MissCount > 0 && index >= warmUpCount {
					missCount++
				}
			}
			p := missCount / blockCount
			bitsPerSecond := -(p*math.Log2(p) + (1-p)*math.Log2(1-p)) / blockInterval.Seconds()
			if !(bitsPerSecond > 1 && bitsPerSecond <= BitsPerSecond/2) {
				t.Errorf("latency %v, density %v: one filter's misses carry %.1f bit/s", slowLatency, density, bitsPerSecond)
			}
		}
	}
}

func TestDelayRecoversWithinTenSeconds(t *testing.T) {
	const latency = 10 * time.Millisecond
	for _, disturbedLatency := range []time.Duration{100 * time.Millisecond, time.Second} {
		d := newDriver()
		d.releaseBlocksFor(time.Minute, smallBlock, latency)
		d.releaseBlocksFor(10*time.Second, smallBlock, disturbedLatency)
		last := d.releaseBlocksFor(10*time.Second, smallBlock, latency)
		if age := last.SendAt.Sub(last.AcceptedAt); age > 2*latency {
			t.Errorf("10 s after a latency of %v, a release still waits for %v", disturbedLatency, age)
		}
	}
}

func TestIdleTimeRemovesDelay(t *testing.T) {
	d := newDriver()
	d.releaseBlocksFor(time.Minute, smallBlock, 100*time.Millisecond)
	d.now = d.now.Add(10 * time.Minute)
	if delay := d.releaseBlock(smallBlock, 0).Delay; delay > 4*time.Millisecond {
		t.Errorf("after ten idle minutes, the delay is %v", delay)
	}
}

func TestSlowScansBarelyDelaySmallWrites(t *testing.T) {
	d := newDriver()
	scan := d.releaseBlocksFor(time.Minute, Block{TransactionCount: 1, ReservedBytes: 2 << 20}, 60*time.Millisecond)
	if write := d.releaseBlock(Block{Collection: 1, TransactionCount: 1}, 0); write.Delay > scan.Delay/8 {
		t.Errorf("the delay of a small write is %v, and that of a scan %v", write.Delay, scan.Delay)
	}
}

func TestStalledCollectionDoesNotHoldOthers(t *testing.T) {
	d := newDriver()
	expected := d.releaseBlocksFor(time.Minute, smallBlock, 10*time.Millisecond)
	d.releaseBlock(Block{Collection: 1}, 30*time.Second)
	if actual := d.releaseBlock(smallBlock, 0); actual.SendAt.Sub(actual.AcceptedAt) > 2*expected.Delay {
		t.Errorf("a release waits for %v, and the delay was %v", actual.SendAt.Sub(actual.AcceptedAt), expected.Delay)
	}
}

// The executors complete 20,000 transactions per second, and the orderers admit 30,000 while the backlog is under 250 ms.
func TestOverloadCausesFewMissesAndKeepsThroughput(t *testing.T) {
	const warmUpCount, blockCount, serviceTime = 3000, 12000, 50 * time.Microsecond
	d, last := newDriver(), Departure{}
	var backlog, busyTime time.Duration
	missCount := 0
	for index := range warmUpCount + blockCount {
		block := smallBlock
		if last.SendAt.Sub(last.AcceptedAt) < 250*time.Millisecond {
			block.TransactionCount = 300
		}
		service := time.Duration(block.TransactionCount) * serviceTime
		backlog = max(backlog-blockInterval, 0) + service
		if last = d.releaseBlock(block, backlog+5*time.Millisecond); index >= warmUpCount {
			busyTime, missCount = busyTime+service, missCount+min(last.MissCount, 1)
		}
	}
	const duration = blockCount * blockInterval
	if missCount > int(duration.Seconds()) || busyTime < duration*9/10 {
		t.Errorf("in %v, %d releases were late and the executors were busy for %v", duration, missCount, busyTime)
	}
}

func TestLateReleaseHasFewPermittedTimes(t *testing.T) {
	d, sendTimes := newDriver(), map[time.Time]bool{}
	deadline := d.releaseBlocksFor(time.Minute, smallBlock, 16*time.Millisecond).Deadline
	for latency := deadline.Delay; latency < time.Second; latency += time.Millisecond {
		certifiedAt := deadline.AcceptedAt.Add(latency)
		sendAt := d.PlanDeparture(deadline, Departure{}, certifiedAt).SendAt
		if wait := sendAt.Sub(certifiedAt); wait < 0 || wait > latency*3/8 {
			t.Fatalf("a release that is certified after %v waits for %v", latency, wait)
		}
		sendTimes[sendAt] = true
	}
	if len(sendTimes) > 26 {
		t.Errorf("the first second has %d permitted times", len(sendTimes))
	}
}

// With an honest executor down, the faulty one can delay releases past the largest delay.
func TestDelaysPastLimitCauseFewMisses(t *testing.T) {
	const warmUpCount, blockCount = 12000, 12000
	d, random, last, missCount := newDriver(), rand.New(rand.NewPCG(1, 1)), Departure{}, 0
	for index := range warmUpCount + blockCount {
		block := smallBlock
		if last.SendAt.Sub(last.AcceptedAt) < 250*time.Millisecond || index < warmUpCount/2 {
			block.TransactionCount = 300
		}
		last = d.releaseBlock(block, time.Duration(random.IntN(2))*400*time.Millisecond)
		if index >= warmUpCount {
			missCount += min(last.MissCount, 1)
		}
	}
	if duration := blockCount * blockInterval; missCount > int(duration.Seconds()) {
		t.Errorf("in %v, %d releases were late", duration, missCount)
	}
}
