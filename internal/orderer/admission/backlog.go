package admission

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

// maxBacklogBlocks bounds the backlog's memory while the executors are stopped.
const maxBacklogBlocks = 4096

// backlog tracks the delivered blocks for which this cluster's executors have yet to release replies.
type backlog struct {
	blocks []unansweredBlock
	usage  usage
	// answeredHeight is the highest block of a verified release.
	answeredHeight uint64
}

type unansweredBlock struct {
	height uint64
	// usage covers the sections that this cluster executes.
	usage       usage
	deliveredAt time.Time
}

func (b *backlog) addBlock(block unansweredBlock) {
	// A block's release can arrive first, if another orderer passed the block inward.
	if block.height <= b.answeredHeight {
		return
	}
	b.usage = b.usage.add(block.usage)
	if len(b.blocks) < maxBacklogBlocks {
		b.blocks = append(b.blocks, block)
		return
	}
	last := &b.blocks[len(b.blocks)-1]
	last.height, last.usage = block.height, last.usage.add(block.usage)
}

// removeThrough removes the blocks through height, and returns the one at height if there is one.
func (b *backlog) removeThrough(height uint64) (last unansweredBlock, found bool) {
	b.answeredHeight = max(b.answeredHeight, height)
	for len(b.blocks) > 0 && b.blocks[0].height <= height {
		last, found = b.blocks[0], b.blocks[0].height == height
		b.usage, b.blocks = b.usage.subtract(last.usage), b.blocks[1:]
	}
	return last, found
}

// isOlderThan reports whether the oldest block was delivered at least age ago.
func (b *backlog) isOlderThan(age time.Duration, now time.Time) bool {
	return len(b.blocks) > 0 && timing.GetRemaining(age, b.blocks[0].deliveredAt, now) == 0
}
