package deadline

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The executors take 4 ms per block and 10 µs per transaction, and stall for up to 20 ms in one block of 50.
func TestLoadStepDoesNotMultiplyTheStallMargin(t *testing.T) {
	d, random := newDriver(1), rand.New(rand.NewPCG(1, 1))
	runLoad := func(transactionRate int, duration time.Duration) (maxDelay time.Duration) {
		transactionCount := transactionRate / int(time.Second/blockInterval)
		d.runFor(duration, func(int) time.Duration {
			maxDelay = max(maxDelay, d.GetDelay(0))
			latency := 4*time.Millisecond + time.Duration(transactionCount)*10*time.Microsecond
			if random.IntN(50) == 0 {
				latency += time.Duration(random.Int64N(int64(20 * time.Millisecond)))
			}
			return latency
		})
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
