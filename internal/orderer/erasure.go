package orderer

import "pinegate.example/cordon/internal/wire"

// erasureProgress tells through which position an orderer's segments hold no body of a log. It starts at zero with each process.
type erasureProgress struct {
	// The records of the blocks through prunedPosition are durably deleted. unsweptCount of them were after the last sweep began.
	prunedPosition, unsweptCount uint64
	// When the last sweep began, the bodies through markedPosition were pruned, and in the first markedSegmentCount segments.
	markedPosition     uint64
	markedSegmentCount int
	// The positions through which the last sweep, and the one before it, could see every pruned body.
	sweptPosition, previousSweptPosition uint64
	erasedPosition                       uint64
}

// allowsPurges reports whether every pruned body of the log must leave the disk, however full its segment is.
func (l *collectionLog) allowsPurges() bool {
	return len(l.history.delivered.VersionRetention.GetPurgingCompanies()) > 0
}

// needsErasure keeps the blocks of other collections from delaying a sweep.
func (l *collectionLog) needsErasure() bool {
	return l.allowsPurges() && l.erasure.unsweptCount*sweepRatio > l.history.delivered.Height-l.store.firstHeight
}

// findPositionBefore returns the last position before a stored block, or zero if its header cannot be read.
func (l *collectionLog) findPositionBefore(height uint64) uint64 {
	var header wire.Header
	encoded, found, err := l.disk.GetRecord(l.store.buildKey(keyCommit), height)
	if err != nil || !found || header.UnmarshalVT(encoded) != nil {
		return 0
	}
	return header.FirstPosition - 1
}

// noteSweep runs before a sweep scans the first closedCount of segmentCount segments. The last ones may still have unwritten bodies.
func (l *collectionLog) noteSweep(closedCount, segmentCount int) {
	e := &l.erasure
	if e.previousSweptPosition = e.sweptPosition; !l.allowsPurges() {
		e.previousSweptPosition, e.sweptPosition = 0, 0
	} else if closedCount >= e.markedSegmentCount {
		e.sweptPosition = e.markedPosition
	}
	e.markedPosition, e.markedSegmentCount, e.unsweptCount = e.prunedPosition, segmentCount, 0
}
