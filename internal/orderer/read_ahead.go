package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/wire"
)

const (
	// A step of a stream reads blocks until their cost reaches streamStepBytes.
	streamStepBytes = 512 << 10
	// streamedBlockCostBytes is charged for the lookups of each block, in addition to its size.
	streamedBlockCostBytes = 16 << 10
)

func computeStreamCost(blockCount, byteCount int) int {
	return byteCount + blockCount*streamedBlockCostBytes
}

// readAhead reads stored blocks off the event loop, for stream senders that ask for one block at a time.
// It runs one round of reads at a time, with one step for each waiting sender, and keeps no block afterwards.
type readAhead struct {
	history *history
	shard   int
	// resumeSenders makes the senders call loadBlock again.
	resumeSenders func()
	// scheduleStep calls runStep, now or later. runStep calls finish with its cost in bytes.
	scheduleStep func(runStep func(finish func(byteCount int)))

	runningStepCount int
	// blocks holds the results of the current round, by height.
	blocks map[uint64]*committedBlock
	// missedHeights collects the next round while isResuming is set.
	missedHeights []uint64
	isResuming    bool
}

// newReadAhead returns a reader without a rate limit.
func newReadAhead(h *history, shard int, resumeSenders func()) *readAhead {
	return &readAhead{
		history: h, shard: shard, resumeSenders: resumeSenders, blocks: map[uint64]*committedBlock{},
		scheduleStep: func(runStep func(func(int))) { runStep(func(int) {}) },
	}
}

// loadBlock returns a delivered block, or nil if the sender must wait for resumeSenders.
func (r *readAhead) loadBlock(height uint64) *committedBlock {
	switch {
	case r.blocks[height] != nil:
		return r.blocks[height]
	case r.history.store.lacksBodies(height):
	case r.isResuming:
		if !slices.Contains(r.missedHeights, height) {
			r.missedHeights = append(r.missedHeights, height)
		}
	case r.runningStepCount == 0:
		r.startStep(height)
	}
	return nil
}

func (r *readAhead) startStep(height uint64) {
	r.runningStepCount++
	isFull := func(blockCount, byteCount int) bool {
		return computeStreamCost(blockCount, byteCount) >= streamStepBytes
	}
	r.scheduleStep(func(finish func(int)) {
		selected := blockSelection{heights: listHeights(height, r.history.delivered.Height), shard: r.shard, isFull: isFull}
		r.history.store.readBlocks(selected, func(blocks []*committedBlock) {
			byteCount := 0
			for _, block := range blocks {
				r.blocks[block.Header.Height] = block
				byteCount += block.countHeldBytes()
			}
			finish(computeStreamCost(len(blocks), byteCount))
			r.runningStepCount--
			if r.runningStepCount == 0 {
				r.finishRound()
			}
		})
	})
}

func (r *readAhead) finishRound() {
	r.isResuming, r.missedHeights = true, nil
	r.resumeSenders()
	r.isResuming = false
	clear(r.blocks)
	for _, height := range r.missedHeights {
		r.startStep(height)
	}
}

// newFollowerReader returns the reader of one lagging follower's stream. All such streams take turns within one rate.
func (l *collectionLog) newFollowerReader(shard int, resumeSender func()) func(height uint64) *wire.Message {
	reader, throttle := newReadAhead(l.history, shard, resumeSender), l.catchUpThrottle.ShareRate()
	reader.scheduleStep = func(runStep func(func(int))) { throttle.ServeAsync(l.self, runStep) }
	return func(height uint64) *wire.Message {
		if height > l.history.delivered.Height {
			return nil
		}
		return l.history.buildDelivery(reader.loadBlock(height), shard)
	}
}
