package exchange

import (
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/timing"
)

// An executor that lags by more than MaxEarlyBytes cannot hold all values. Those that it drops would cross the link
// again, and could keep it saturated. It therefore gets no pushes, and requests only what it can hold.

// lagTracker decides whether a sibling is too far behind for pushes. The sibling treats an omitted push as a lost one.
type lagTracker struct {
	// The values after markedHeight have byteCount bytes, and those after laggingHeight over half of MaxEarlyBytes.
	markedHeight, laggingHeight uint64
	byteCount                   int
	// laggedAt is the time of the last request, if that was for a block through laggingHeight.
	laggedAt time.Time
}

// addValues counts the values of the block at height, and reports whether to omit their push.
func (l *lagTracker) addValues(height uint64, byteCount int, now time.Time) (isLagging bool) {
	if l.byteCount += earlyValueChargeBytes + byteCount; l.byteCount > MaxEarlyBytes/2 {
		l.laggingHeight, l.markedHeight, l.byteCount = l.markedHeight, height, 0
	}
	return !l.laggedAt.IsZero() && timing.GetRemaining(2*maxTimeout, l.laggedAt, now) > 0
}

func (l *lagTracker) noteRequest(height uint64, now time.Time) {
	if l.laggedAt = (time.Time{}); height <= l.laggingHeight {
		l.laggedAt = now
	}
}

// canRequestEarly reports whether one more answer of the last one's size fits in half of MaxEarlyBytes.
func (s *sibling) canRequestEarly() bool {
	return (len(s.sentRequests)+1)*(earlyValueChargeBytes+s.lastValueBytes) <= MaxEarlyBytes/2
}

// evictValuesAfter drops the highest values after height until byteCount more bytes fit.
func (s *sibling) evictValuesAfter(height uint64, byteCount int) {
	for _, held := range slices.Backward(slices.Sorted(maps.Keys(s.values))) {
		if held <= height || s.byteCount+byteCount <= MaxEarlyBytes {
			return
		}
		s.dropValues(held)
		delete(s.sentRequests, held)
	}
}
