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

// A forward step of the clock makes a periodic tick seem late by that step.
func TestCorrectedClockLeavesNoLongPause(t *testing.T) {
	for _, step := range []time.Duration{time.Second, time.Hour} {
		d := newDriver()
		d.NoteTick(d.now, d.now.Add(step))
		if departure := d.releaseBlock(smallBlock, 0); departure.SendAt.Sub(departure.AcceptedAt) > maxDelay {
			t.Errorf("step %v: a release waits for %v after the clock was corrected", step, departure.SendAt.Sub(departure.AcceptedAt))
		}
	}
}
