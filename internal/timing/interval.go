package timing

import "time"

// GetRemaining returns how much of interval is left at now, if it began at start.
// It returns zero if now is before start, so that a clock that steps back extends no wait.
func GetRemaining(interval time.Duration, start, now time.Time) time.Duration {
	if elapsed := now.Sub(start); elapsed >= 0 {
		return interval - min(elapsed, interval)
	}
	return 0
}
