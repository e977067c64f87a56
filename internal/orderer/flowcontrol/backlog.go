package flowcontrol

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// A sustained lag is excessive from maxSustainedLag, until it has fallen to resumeSustainedLag.
	// Admission keeps the clients of honest orderers far below that.
	maxSustainedLag    = 3 * time.Second
	resumeSustainedLag = 2 * time.Second

	// Each escalationLag that an excessive lag grows shows that the slowdown is too low.
	escalationLag = 500 * time.Millisecond
	// One release adds at most maxLagIncrease to the sustained lag, so an outage does not count as slow execution.
	maxLagIncrease = 500 * time.Millisecond
	// The next three bound the memory of a backlog while the executors are stopped.
	minMarkerInterval = 100 * time.Millisecond
	minMarkerWork     = 50 * time.Millisecond
	maxMarkerCount    = 4096

	// A release is late after releaseTimeout.
	releaseTimeout = 500 * time.Millisecond
	// Executors that have released nothing for stallTimeout are stopped or wait, and so use no core.
	stallTimeout = 15 * time.Second
)

// marker is a block for which the cluster's executors owe a release.
type marker struct {
	height uint64
	// deliveredWork is the work through that block, and ownWork the block's part of it.
	deliveredWork, ownWork time.Duration
	deliveredAt            time.Time
}

// backlog is the delivered work of one collection that this cluster's executors have yet to finish. An orderer
// sees their progress only in releases, so it counts the work from the oldest block that lacks its release.
type backlog struct {
	deliveredWork  time.Duration
	markers        []marker
	answeredHeight uint64
	// progressAt is the time of the last release, or from which one has been owed.
	progressAt  time.Time
	isExcessive bool
	// lag is the age of the first marker at the last release, and sustainedLag the part of it that arose gradually.
	// That shows the cost of blocks that declare too little work to fill the window, such as copies of large values.
	lag, sustainedLag time.Duration
	// lowestLag is the minimum of an excessive sustainedLag, and growth the increase since then.
	lowestLag, growth time.Duration
	window            workWindow
}

func (b *backlog) addBlock(height uint64, work time.Duration, hasRelease bool, now time.Time) {
	b.deliveredWork += work
	count := len(b.markers)
	if count == 0 {
		b.progressAt = now
	}
	hasRoom := count == 0 || count < maxMarkerCount &&
		(b.deliveredWork-b.markers[count-1].deliveredWork >= minMarkerWork || now.Sub(b.markers[count-1].deliveredAt) >= minMarkerInterval)
	// A block's release can arrive first, if another orderer passed the block inward.
	if height <= b.answeredHeight {
		b.window.noteAnswered(b.deliveredWork, now)
	} else if hasRelease && hasRoom {
		b.markers = append(b.markers, marker{height, b.deliveredWork, work, now})
	}
}

func (b *backlog) removeThrough(height uint64, now time.Time) {
	if height <= b.answeredHeight {
		return
	}
	b.answeredHeight, b.progressAt = height, now
	for ; len(b.markers) > 0 && b.markers[0].height <= height; b.markers = b.markers[1:] {
		b.window.noteAnswered(b.markers[0].deliveredWork, now)
	}
	var lag time.Duration
	if len(b.markers) > 0 {
		lag = max(now.Sub(b.markers[0].deliveredAt), 0)
	}
	b.lag, b.sustainedLag = lag, max(b.sustainedLag+min(lag-b.lag, maxLagIncrease), 0)
	b.isExcessive = b.sustainedLag >= maxSustainedLag || b.isExcessive && b.sustainedLag > resumeSustainedLag
	if !b.isExcessive {
		b.lowestLag, b.growth = 0, 0
		return
	}
	b.lowestLag = min(cmp.Or(b.lowestLag, b.sustainedLag), b.sustainedLag)
	b.growth = b.sustainedLag - b.lowestLag
}

// selectWindowStep returns the slowdown that the window needs. The executors have probably executed
// the blocks before the first marker, unless its release is late.
func (b *backlog) selectWindowStep(now time.Time) step {
	switch {
	case len(b.markers) == 0:
		return 0
	case timing.GetRemaining(releaseTimeout, b.markers[0].deliveredAt, now) == 0:
		return b.window.selectStep(b.deliveredWork-b.window.answeredWork, minLateWindowWork, now)
	default:
		return b.window.selectStep(b.deliveredWork-b.markers[0].deliveredWork+b.markers[0].ownWork, minWindowWork, now)
	}
}

// isCompeting reports whether the executors are working on an excessive backlog.
func (b *backlog) isCompeting(now time.Time) bool {
	return (b.isExcessive || b.selectWindowStep(now) > 0) && timing.GetRemaining(stallTimeout, b.progressAt, now) > 0
}
