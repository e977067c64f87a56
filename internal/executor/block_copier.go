package executor

import (
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A release needs only g+1 executors, so nothing slows the log down for the others. Whatever one of those lags by becomes
// a gap in the receipts when a peer fails. Storing a block's result takes a fraction of the time for executing it, so a
// slow executor stays close to its peers by copying their results. See journal/lagging-executors.md.

const (
	// copyDelay is how long a block waits for its execution before the executor asks its peers for the result.
	copyDelay = 200 * time.Millisecond
	// The pause after an attempt that has copied nothing doubles from copyDelay to maxCopyRetryDelay.
	maxCopyRetryDelay = 2 * copyDelay
	// maxExecutionPause bounds how long execution waits for the blocks of a page.
	maxExecutionPause = 2 * copyDelay
)

// recentBlockSource is the part of statesync.Replica that a blockCopier uses.
type recentBlockSource interface {
	CanFetchRecentBlocks() bool
	FetchRecentBlocks(firstHeight uint64, handleAgreement func(lastHeight uint64) uint64, done func(blocks []*wire.RecentBlock, firstHeight uint64))
}

// blockCopier decides when one collection fetches a page of stored blocks, and holds that page until it can be stored.
type blockCopier struct {
	env      node.Env
	source   recentBlockSource
	onChange func()

	// executedHeight is the last block that is executed or being stored.
	executedHeight        uint64
	isFetching, isStoring bool
	// page holds the verified blocks from pageHeight on.
	page       []*wire.RecentBlock
	pageHeight uint64
	// No fetch starts while delayTimer runs. pauseTimer runs while the executor expects a page, and so saves the work on its blocks.
	delayTimer, pauseTimer node.Timer
	retryBackoff           timing.Backoff
}

func newBlockCopier(env node.Env, source recentBlockSource, onChange func()) *blockCopier {
	return &blockCopier{
		env: env, source: source, onChange: onChange, delayTimer: env.NewTimer(onChange), pauseTimer: env.NewTimer(onChange),
		retryBackoff: timing.Backoff{Initial: copyDelay, Max: maxCopyRetryDelay},
	}
}

func (c *blockCopier) isExecutionPaused() bool {
	return c.pauseTimer.IsRunning() || c.page != nil || c.isStoring
}

// fetchIfOverdue takes the time at which the block after executedHeight arrived, which is zero if it has not.
func (c *blockCopier) fetchIfOverdue(executedHeight uint64, arrivalTime time.Time) {
	if c.isStoring {
		return
	}
	c.executedHeight = executedHeight
	if arrivalTime.IsZero() || c.isFetching || c.page != nil || c.delayTimer.IsRunning() {
		return
	}
	if remaining := timing.GetRemaining(copyDelay, arrivalTime, c.env.Now()); remaining > 0 {
		c.delayTimer.Reset(remaining)
	} else if c.source.CanFetchRecentBlocks() {
		c.startFetching()
	}
}

// startStoring takes the height of the last block that is being stored, and meanwhile fetches the blocks after it.
func (c *blockCopier) startStoring(lastHeight uint64) {
	if c.isStoring, c.executedHeight = true, lastHeight; c.source.CanFetchRecentBlocks() {
		c.startFetching()
	}
}

// startFetching pauses execution only once g+1 peers agree. A faulty peer could otherwise pace it with late digests.
func (c *blockCopier) startFetching() {
	c.isFetching = true
	c.source.FetchRecentBlocks(c.executedHeight+1, func(lastHeight uint64) (firstNeededHeight uint64) {
		// The next block may be executing already, and is not worth a fetch by itself.
		if lastHeight <= c.executedHeight+1 {
			return lastHeight + 1
		}
		c.pauseTimer.Reset(maxExecutionPause)
		return c.executedHeight + 1
	}, func(blocks []*wire.RecentBlock, firstHeight uint64) {
		c.isFetching, c.page, c.pageHeight = false, blocks, firstHeight
		if c.pauseTimer.Stop(); blocks == nil {
			c.delayNextFetch()
		} else {
			c.retryBackoff.Reset()
		}
		c.onChange()
	})
}

func (c *blockCopier) delayNextFetch() {
	c.delayTimer.Reset(c.retryBackoff.GetDelay())
	c.retryBackoff.IncreaseDelay()
}

// takeBlocksAfter discards the page, and returns its blocks that directly follow height.
func (c *blockCopier) takeBlocksAfter(height uint64) []*wire.RecentBlock {
	page := c.page
	if c.page = nil; height+1 < c.pageHeight {
		return nil
	}
	return page[min(height+1-c.pageHeight, uint64(len(page))):]
}
