package orderer

import (
	"bytes"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// erasureProgress tells through which position an orderer's segments hold no body of a log. Each start derives it again.
type erasureProgress struct {
	// The records of the blocks through prunedPosition are durably deleted. unsweptCount of them were after the last sweep began.
	prunedPosition, unsweptCount uint64
	// When the last sweep began, the bodies through markedPosition were pruned, and in the first markedSegmentCount segments.
	markedPosition     uint64
	markedSegmentCount int
	// The positions through which the last sweep, and the one before it, could see every pruned body.
	sweptPosition, previousSweptPosition uint64
	// No segment has a body through segmentsErasedPosition, and no file at all through erasedPosition.
	segmentsErasedPosition, erasedPosition uint64
	// rewritePosition is the first markedPosition after which every block allows purges, or zero.
	rewritePosition uint64
	isRewriting     bool
}

// keyDatabaseRewritten is empty. It is present once no file of the database holds a body from before the log allowed purges.
const keyDatabaseRewritten = 'n'

const rewritePollPeriod = time.Second

// sweepsPerErasure sweeps take a pruned body from unmarked to erased.
const sweepsPerErasure = 3

// resumeErasure makes up for the sweeps that an earlier run may have owed.
func (l *collectionLog) resumeErasure() {
	if prunedEnd := min(l.store.firstHeight, l.store.horizon); prunedEnd > l.collection.GetFirstHeight() {
		l.erasure.prunedPosition, l.dueSweepCount = l.findPositionBefore(prunedEnd), sweepsPerErasure
	}
}

// publishErasure reports what the sweeps have erased. Until a log allows purges, the database gets copies of small bodies, and version 0.1.0
// stored whole blocks there. Its files keep deleted entries. Every purge follows those blocks, so the database is rewritten once, after the last is erased.
func (l *collectionLog) publishErasure() {
	e, key := &l.erasure, l.store.buildKey(keyDatabaseRewritten)
	if e.isRewriting || e.segmentsErasedPosition == e.erasedPosition {
		return
	}
	if _, isRewritten, _ := l.disk.GetRecord(key, 0); isRewritten {
		e.erasedPosition = e.segmentsErasedPosition
		return
	}
	if e.rewritePosition == 0 || e.segmentsErasedPosition < e.rewritePosition {
		return
	}
	e.isRewriting = true
	l.store.Sync(func() {
		isFinished := l.records.StartRewrite()
		var timer node.Timer
		timer = l.env.NewTimer(func() {
			switch hasEnded, err := isFinished(); {
			case !hasEnded:
				timer.Reset(rewritePollPeriod)
			case err != nil:
				e.isRewriting = false
				l.env.Logger().Error("cannot erase the copies of bodies in the database; the next sweep tries again", "collection", l.collection.Name, "cause", err)
			default:
				e.isRewriting = false
				l.disk.SetRecord(key, 0, nil)
				l.publishErasure()
			}
		})
		timer.Reset(0)
	})
}

// allowsPurges reports whether every pruned body of the log must leave the disk, however full its segment is.
func (l *collectionLog) allowsPurges() bool {
	return len(l.history.delivered.VersionRetention.GetPurgingCompanies()) > 0
}

// needsErasure keeps the blocks of other collections from delaying a sweep.
func (l *collectionLog) needsErasure() bool {
	return l.allowsPurges() && l.erasure.unsweptCount*sweepRatio > l.history.delivered.Height-l.store.firstHeight
}

// readHeaderFields returns the header of a stored block, or nil if it cannot be read.
func (l *collectionLog) readHeaderFields(height uint64) *wire.Header {
	header := &wire.Header{}
	encoded, found, err := l.disk.GetRecord(l.store.buildKey(keyCommit), height)
	if err != nil || !found || ledger.DecodeHeaderFields(header, bytes.Clone(encoded)) != nil {
		return nil
	}
	return header
}

// findPositionBefore returns the last position before a stored block, or zero if its header cannot be read.
func (l *collectionLog) findPositionBefore(height uint64) uint64 {
	return max(l.readHeaderFields(height).GetFirstPosition(), 1) - 1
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
	if e.rewritePosition == 0 && l.allowsPurges() && l.allowedPurgesAt(l.store.firstHeight) {
		e.rewritePosition = e.markedPosition
	}
}

// allowedPurgesAt is false for a block that cannot be read.
func (l *collectionLog) allowedPurgesAt(height uint64) bool {
	return len(l.readHeaderFields(height).GetVersionRetention().GetPurgingCompanies()) > 0
}
