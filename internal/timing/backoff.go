package timing

import "time"

// Backoff yields delays that double from Initial up to Max.
type Backoff struct {
	Initial, Max time.Duration
	attemptCount int
}

// GetDelay returns the current delay.
func (b *Backoff) GetDelay() time.Duration { return ComputeBackoff(b.Initial, b.Max, b.attemptCount) }

// IncreaseDelay doubles the current delay, up to Max.
func (b *Backoff) IncreaseDelay() { b.attemptCount++ }

// GetNextDelay returns the current delay, and then increases it.
func (b *Backoff) GetNextDelay() time.Duration {
	delay := b.GetDelay()
	b.IncreaseDelay()
	return delay
}

// Reset returns the delay to Initial.
func (b *Backoff) Reset() { b.attemptCount = 0 }

// ComputeBackoff returns initial doubled doublingCount times, or limit if that is lower. It never overflows.
func ComputeBackoff(initial, limit time.Duration, doublingCount int) time.Duration {
	if initial > limit>>doublingCount {
		return limit
	}
	return initial << doublingCount
}
