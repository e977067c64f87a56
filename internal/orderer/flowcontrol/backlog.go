package flowcontrol

import "time"

const (
	// maxBacklogBlocks bounds a backlog's memory while the executors are stopped.
	maxBacklogBlocks = 4096
	// An orderer that delivers a block late measures too short a latency. minRateInterval bounds the resulting rate.
	minRateInterval = TargetLatency / 16
)

// backlog is the delivered work of one collection that this cluster's executors have yet to answer. An orderer sees
// their progress only in releases, so it keeps the blocks for which they owe one.
type backlog struct {
	// deliveredWork and answeredWork are totals since the start.
	deliveredWork, answeredWork float64
	owed                        []owedBlock
	// answeredHeight is the highest block of a verified release.
	answeredHeight uint64
	// oldestDeliveredAt is no later than the delivery of any unanswered work.
	oldestDeliveredAt time.Time
}

// owedBlock is a block for which the executors owe a release.
type owedBlock struct {
	height      uint64
	deliveredAt time.Time
	// deliveredWork is the total through this block, and work the block's part of it.
	deliveredWork, work float64
	// answeredWork and oldestDeliveredAt are those of the backlog at deliveredAt.
	answeredWork      float64
	oldestDeliveredAt time.Time
}

func (b *backlog) getWork() float64 { return b.deliveredWork - b.answeredWork }

func (b *backlog) addBlock(height uint64, work float64, hasRelease bool, now time.Time) {
	if b.getWork() == 0 {
		b.oldestDeliveredAt = now
	}
	b.deliveredWork += work
	switch count := len(b.owed); {
	case height <= b.answeredHeight:
		// A block's release can arrive first, if another orderer passed the block inward.
		b.answeredWork = b.deliveredWork
	case !hasRelease:
	case count < maxBacklogBlocks:
		b.owed = append(b.owed, owedBlock{height, now, b.deliveredWork, work, b.answeredWork, b.oldestDeliveredAt})
	default:
		b.owed[count-1].height, b.owed[count-1].deliveredWork = height, b.deliveredWork
	}
}

// removeThrough removes the owed blocks through height, and returns the last of them.
func (b *backlog) removeThrough(height uint64) (last owedBlock, found bool) {
	b.answeredHeight = max(b.answeredHeight, height)
	for ; len(b.owed) > 0 && b.owed[0].height <= height; b.owed = b.owed[1:] {
		last, found = b.owed[0], true
		b.answeredWork, b.oldestDeliveredAt = last.deliveredWork, last.deliveredAt
	}
	return last, found
}

// measureRate returns the work per second that the executors have answered between the delivery of o and its release at now.
// It is at most the rate at which that work was delivered, since the filters may release at once what took long to execute.
func (o owedBlock) measureRate(now time.Time) float64 {
	elapsed := max(now.Sub(o.deliveredAt), o.deliveredAt.Sub(o.oldestDeliveredAt), minRateInterval)
	return (o.deliveredWork - o.answeredWork) / elapsed.Seconds()
}
