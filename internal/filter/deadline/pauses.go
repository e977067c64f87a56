package deadline

import (
	"slices"
	"time"
)

const (
	// A periodic tick that is at least minStall late starts a pause.
	minStall = Resolution
	// recoveryTime lets the filter read and verify the releases that arrived during its stall.
	recoveryTime = 4 * time.Millisecond
	// maxPauseCount exceeds the number of pauses that can start before an earlier one ends.
	maxPauseCount = 4
)

// pause is the interval [start, end), in which no release leaves.
type pause struct{ start, end time.Time }

// pauseList holds the pauses after the filter's last stalls, ascending and disjoint. Its only input is the
// lateness of periodic ticks, which an outer neighbor can also measure with probes. See journal/filter-stalls.md.
type pauseList []pause

func (l *pauseList) noteTick(dueAt, firedAt time.Time) {
	// A lateness beyond maxDelay may be a step of the clock. Once that is corrected, its pause would hold every release.
	if lateness := firedAt.Sub(dueAt); lateness < minStall || lateness > maxDelay {
		return
	}
	added := pause{dueAt, RoundUp(firedAt.Add(recoveryTime), Resolution)}
	// Only a backward step of the clock leaves a pause that ends later.
	kept := slices.DeleteFunc(*l, func(each pause) bool { return each.end.After(added.end) })
	if len(kept) > 0 && kept[len(kept)-1].end.After(dueAt) {
		added.start = kept[len(kept)-1].end
	}
	*l = append(slices.Delete(kept, 0, max(len(kept)+1-maxPauseCount, 0)), added)
}

// skipPause returns the end of the pause that contains sendAt, or else sendAt. It skips
// only one pause, so that a filter whose every tick is late still sends its releases.
func (l pauseList) skipPause(sendAt time.Time) time.Time {
	for _, each := range l {
		if !sendAt.Before(each.start) && sendAt.Before(each.end) {
			return each.end
		}
	}
	return sendAt
}
