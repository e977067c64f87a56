package timing

import "time"

const (
	// After a recheck, the next one waits pausePerEntry for each entry beyond freeEntryCount, up to maxRecheckPause.
	freeEntryCount  = 16
	pausePerEntry   = 100 * time.Microsecond
	maxRecheckPause = 75 * time.Millisecond
)

// RecheckLimiter limits the rate at which events make a node recheck a whole backlog. The cost would
// otherwise be the product of the backlog and the event rate. The zero value allows a recheck.
type RecheckLimiter struct {
	startedAt time.Time
	pause     time.Duration
}

// NoteRecheck takes a recheck of entryCount entries.
func (l *RecheckLimiter) NoteRecheck(entryCount int, now time.Time) {
	l.startedAt, l.pause = now, min(time.Duration(max(0, entryCount-freeEntryCount))*pausePerEntry, maxRecheckPause)
}

// GetDelay returns the time until the next recheck may start.
func (l *RecheckLimiter) GetDelay(now time.Time) time.Duration {
	return GetRemaining(l.pause, l.startedAt, now)
}
