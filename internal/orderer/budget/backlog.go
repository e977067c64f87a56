package budget

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// A collection is backlogged from maxBacklogWork of unexecuted work, until that has fallen to resumeBacklogWork.
	// Admission keeps the clients of honest orderers far below that.
	maxBacklogWork    = 3 * time.Second
	resumeBacklogWork = 2 * time.Second

	// Each escalationWork that a backlog grows under a work request shows that its work is underestimated.
	escalationWork = 500 * time.Millisecond
	// minMarkerWork and maxMarkerCount bound the memory of a backlog while the executors are stopped.
	minMarkerWork  = 50 * time.Millisecond
	maxMarkerCount = 4096

	// Executors that have released nothing for stallTimeout are stopped or wait, and so use no core.
	stallTimeout = 15 * time.Second
)

// marker is a block for which the cluster's executors owe a release.
type marker struct {
	height uint64
	// deliveredWork is the work through that block.
	deliveredWork time.Duration
}

// backlog is a lower bound on the delivered work of one collection that this cluster's executors have yet to do.
// An orderer sees their progress only in releases, so the bound is the work after the oldest block that lacks its release.
type backlog struct {
	deliveredWork  time.Duration
	markers        []marker
	answeredHeight uint64
	// progressAt is the time of the last release, or from which one has been owed.
	progressAt  time.Time
	isExcessive bool
	// workAtRelease is the backlog after the last release. It does not grow while the executors are stopped.
	workAtRelease time.Duration
}

func (b *backlog) addBlock(height uint64, work time.Duration, hasRelease bool, now time.Time) {
	b.deliveredWork += work
	count := len(b.markers)
	if count == 0 {
		b.progressAt = now
	}
	hasRoom := count == 0 || count < maxMarkerCount && b.deliveredWork-b.markers[count-1].deliveredWork >= minMarkerWork
	// A block's release can arrive first, if another orderer passed the block inward.
	if hasRelease && hasRoom && height > b.answeredHeight {
		b.markers = append(b.markers, marker{height, b.deliveredWork})
	}
	b.isExcessive = b.isExcessive || b.getWork() >= maxBacklogWork
}

func (b *backlog) removeThrough(height uint64, now time.Time) {
	if height > b.answeredHeight {
		b.answeredHeight, b.progressAt = height, now
	}
	for len(b.markers) > 0 && b.markers[0].height <= height {
		b.markers = b.markers[1:]
	}
	b.workAtRelease = b.getWork()
	b.isExcessive = b.isExcessive && b.getWork() > resumeBacklogWork
}

func (b *backlog) getWork() time.Duration {
	if len(b.markers) == 0 {
		return 0
	}
	return b.deliveredWork - b.markers[0].deliveredWork
}

// isCompeting reports whether the executors are working on an excessive backlog.
func (b *backlog) isCompeting(now time.Time) bool {
	return b.isExcessive && timing.GetRemaining(stallTimeout, b.progressAt, now) > 0
}
