package deadline

import (
	"testing"
	"time"
)

// One block per second of collection 1 is slow. It follows its predecessor too late to queue, so it always misses.
func TestSlowCollectionDoesNotQueueOthers(t *testing.T) {
	const slowLatency = 250 * time.Millisecond
	d, slowDeparture := newDriver(), Departure{}
	for second := range 180 {
		slow := d.ScheduleBlock(Block{Collection: 1, AcceptedAt: d.now, TransactionCount: 1})
		slowDeparture = d.PlanDeparture(slow, slowDeparture, d.now.Add(slowLatency))
		d.NoteDeparture(nil, slowDeparture)
		last := d.releaseBlocksFor(time.Second, smallBlock, time.Millisecond)
		if age := last.SendAt.Sub(last.AcceptedAt); age > maxDelay {
			t.Fatalf("after %d s, a release of the punctual collection waits for %v, expected at most %v", second, age, maxDelay)
		}
	}
}
