package deadline

import (
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// The executors take 4 ms per block and 10 µs per transaction, and stall for up to 20 ms in one block of 50.
func TestLoadStepDoesNotMultiplyTheStallMargin(t *testing.T) {
	d, random := newDriver(), rand.New(rand.NewPCG(1, 1))
	runLoad := func(transactionRate int, duration time.Duration) (maxDelay time.Duration) {
		block := Block{TransactionCount: transactionRate / int(time.Second/blockInterval)}
		for range duration / blockInterval {
			latency := 4*time.Millisecond + time.Duration(block.TransactionCount)*10*time.Microsecond
			if random.IntN(50) == 0 {
				latency += time.Duration(random.Int64N(int64(20 * time.Millisecond)))
			}
			maxDelay = max(maxDelay, d.releaseBlock(block, latency).Delay)
		}
		return maxDelay
	}
	runLoad(5000, time.Minute)
	afterStep := runLoad(40_000, 10*time.Second)
	runLoad(40_000, time.Minute)
	settled := runLoad(40_000, 10*time.Second)
	if afterStep > settled*3/2 {
		t.Errorf("the delay rises to %v, and settles at %v", afterStep, settled)
	}
}

// Eight collections resume at different times after one stall of the executors, so each of them misses.
func TestOneStallDoesNotMultiplyTheDelay(t *testing.T) {
	const collectionCount, latency = 8, 20 * time.Millisecond
	d := newDriver()
	before := d.releaseBlocksFor(time.Minute, smallBlock, latency).Delay
	var deadlines []Deadline
	for index := range collectionCount {
		d.now = d.now.Add(blockInterval / 2)
		deadlines = append(deadlines, d.ScheduleBlock(Block{Collection: ledger.CollectionID(index), AcceptedAt: d.now, TransactionCount: 1}))
	}
	for index, each := range deadlines {
		d.NoteDeparture(nil, d.PlanDeparture(each, Departure{}, each.AcceptedAt.Add(2*latency+time.Duration(index)*blockInterval)))
	}
	d.now = d.now.Add(maxDelay)
	if after := d.releaseBlock(smallBlock, latency).Delay; after <= before || after > 2*before {
		t.Errorf("the delay changes from %v to %v, expected a rise by less than a factor of 2", before, after)
	}
}
