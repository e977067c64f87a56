package budget

import (
	"cmp"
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
	// One release adds at most maxLagIncrease to the sustained lag, so an outage does not count as slow execution.
	maxLagIncrease = 500 * time.Millisecond
	// The next three bound the memory of a backlog while the executors are stopped.
	minMarkerInterval = 100 * time.Millisecond
	minMarkerWork     = 50 * time.Millisecond
	maxMarkerCount    = 4096

	// Executors that have released nothing for stallTimeout are stopped or wait, and so use no core.
	stallTimeout = 15 * time.Second
)

// marker is a block for which the cluster's executors owe a release.
type marker struct {
	height uint64
	// deliveredWork is the work through that block.
	deliveredWork time.Duration
	deliveredAt   time.Time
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
	// lag is the age of the first marker at the last release, and sustainedLag the part of it that arose gradually.
	// That shows work which no header declares.
	lag, sustainedLag time.Duration
	// lowestWork is the minimum at the releases of an excessive backlog, and growth the increase since then.
	lowestWork, growth time.Duration
	speed              executionSpeed
}

func (b *backlog) addBlock(height uint64, work time.Duration, hasRelease bool, now time.Time) {
	b.deliveredWork += work
	count := len(b.markers)
	if count == 0 {
		b.progressAt = now
		b.speed.startSample(b.deliveredWork-work, now)
	}
	hasRoom := count == 0 || count < maxMarkerCount &&
		(b.deliveredWork-b.markers[count-1].deliveredWork >= minMarkerWork || now.Sub(b.markers[count-1].deliveredAt) >= minMarkerInterval)
	// A block's release can arrive first, if another orderer passed the block inward.
	if hasRelease && hasRoom && height > b.answeredHeight {
		b.markers = append(b.markers, marker{height, b.deliveredWork, now})
	}
	b.isExcessive = b.isExcessive || b.getWork() >= maxBacklogWork
}

func (b *backlog) removeThrough(height uint64, now time.Time) {
	if height <= b.answeredHeight {
		return
	}
	b.answeredHeight, b.progressAt = height, now
	var answered marker
	for len(b.markers) > 0 && b.markers[0].height <= height {
		answered, b.markers = b.markers[0], b.markers[1:]
	}
	if answered.height > 0 {
		b.speed.noteRelease(answered, len(b.markers) > 0, now)
	}
	var lag time.Duration
	if len(b.markers) > 0 {
		lag = max(now.Sub(b.markers[0].deliveredAt), 0)
	}
	b.lag, b.sustainedLag = lag, max(b.sustainedLag+min(lag-b.lag, maxLagIncrease), 0)
	work := max(b.getWork(), b.sustainedLag)
	b.isExcessive = work >= maxBacklogWork || b.isExcessive && work > resumeBacklogWork
	if !b.isExcessive {
		b.lowestWork, b.growth = 0, 0
		return
	}
	b.lowestWork = min(cmp.Or(b.lowestWork, work), work)
	b.growth = work - b.lowestWork
}

func (b *backlog) getWork() time.Duration {
	if len(b.markers) == 0 {
		return 0
	}
	return b.deliveredWork - b.markers[0].deliveredWork
}

// isCompeting reports whether the executors are working on an excessive backlog.
func (b *backlog) isCompeting(now time.Time) bool {
	return (b.isExcessive || b.speed.getStep(now) > 0) && timing.GetRemaining(stallTimeout, b.progressAt, now) > 0
}
