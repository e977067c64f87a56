package deadline

import (
	"testing"
	"time"
)

func TestReleaseLeavesAlthoughEveryTickIsLate(t *testing.T) {
	const tickPeriod = 2 * Resolution
	for _, lateness := range []time.Duration{minStall, 3900 * time.Microsecond, 11 * time.Millisecond} {
		d := newDriver()
		deadline := d.releaseBlocksFor(time.Minute, smallBlock, 16*time.Millisecond).Deadline
		limit := d.PlanDeparture(deadline, Departure{}, d.now).SendAt.Add(2*(lateness+tickPeriod) + recoveryTime)
		for firedAt := d.now; d.PlanDeparture(deadline, Departure{}, d.now).SendAt.After(firedAt); {
			dueAt := RoundUp(firedAt.Add(1), tickPeriod)
			if firedAt = dueAt.Add(lateness); firedAt.After(limit) {
				t.Fatalf("lateness %v: the release still waits after %v", lateness, firedAt.Sub(d.now))
			}
			d.NoteTick(dueAt, firedAt)
		}
	}
}
