package rejoin

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A page ends at either limit.
	maxPageBlocks = 128
	maxPageBytes  = 512 << 10

	// A peer serves the pages of all collections in turn, so the timeout grows while they time out.
	minPageTimeout = 250 * time.Millisecond
	// A peer that has failed is skipped for skipPeriod, unless all have.
	skipPeriod = 10 * time.Second
)

// IsPageFull reports whether a page with blockCount blocks and byteCount bytes takes no further block.
func IsPageFull(blockCount, byteCount int) bool {
	return blockCount >= maxPageBlocks || byteCount >= maxPageBytes
}

// Log is the collection's log, as far as a backfill needs it.
type Log interface {
	// GetFirstHeight returns the lowest stored block, or 1 if no block is missing.
	GetFirstHeight() uint64
	GetHeader(height uint64) *ledger.Header
	FindCommittee(height uint64) *consensus.Committee
	// PrependBlocks stores the ancestors of the lowest block, from its parent downward, and calls then once they are durable.
	PrependBlocks(blocks []*Block, then func())
}

// Backfill fetches the blocks below one collection's anchor, newest first, from the cluster's other orderers in turn.
type Backfill struct {
	verifier
	env node.Env
	log Log
	// throttle lets one page of all collections be verified and stored at a time, which leaves a core to the live blocks.
	throttle *peers.Throttle

	rotation peers.Rotation
	failedAt map[ledger.NodeID]time.Time
	// source is the peer whose page timer waits for, or zero after an invalid page.
	source ledger.NodeID
	// requestedAt holds the peers that owe the next page.
	requestedAt map[ledger.NodeID]time.Time
	timeout     timing.TransferTimeout
	timer       node.Timer
}

// NewBackfill returns a backfill that has sent nothing. The backfills of an orderer share throttle.
func NewBackfill(env node.Env, config Config, collection *ledger.Collection, log Log, throttle *peers.Throttle) *Backfill {
	b := &Backfill{
		verifier: verifier{config, collection}, env: env, log: log, throttle: throttle.ShareRate(),
		failedAt: map[ledger.NodeID]time.Time{}, requestedAt: map[ledger.NodeID]time.Time{},
	}
	b.timer = env.NewTimer(func() {
		b.failedAt[b.source] = env.Now()
		if b.source != 0 {
			b.timeout.NoteExpiry()
		}
		b.RequestPage()
	})
	return b
}

// RequestPage asks the next peer for the next page, unless the log is complete.
func (b *Backfill) RequestPage() {
	lastHeight := b.log.GetFirstHeight() - 1
	if lastHeight == 0 {
		return
	}
	b.source = b.rotation.SelectNext(b.ClusterPeers, func(peer ledger.NodeID) bool {
		return b.env.IsLinkDown(peer) || timing.GetRemaining(skipPeriod, b.failedAt[peer], b.env.Now()) > 0
	})
	body := &wire.Message_HistoryRequest{HistoryRequest: &wire.HistoryRequest{LastHeight: lastHeight}}
	b.env.Send(&wire.Message{Collection: uint64(b.collection.ID), Body: body}, b.source)
	b.requestedAt[b.source] = b.env.Now()
	b.timer.Reset(b.timeout.GetTimeout(minPageTimeout))
}

// HandlePage takes the first answer for the next page, even a late one. An empty one is left to the timeout.
func (b *Backfill) HandlePage(from ledger.NodeID, page *wire.HistoryPage) error {
	firstHeight := b.log.GetFirstHeight()
	requestedAt, isRequested := b.requestedAt[from]
	if !b.timer.IsRunning() || !isRequested || page.GetLastHeight() != firstHeight-1 || len(page.Blocks) == 0 {
		return nil
	}
	if uint64(len(page.Blocks)) > min(maxPageBlocks, page.LastHeight) {
		return fmt.Errorf("history page of %d blocks exceeds %d, or passes the genesis", len(page.Blocks), maxPageBlocks)
	}
	b.timer.Stop()
	delete(b.requestedAt, from)
	duration := b.env.Now().Sub(requestedAt)
	child, committees := b.log.GetHeader(firstHeight), make([]*consensus.Committee, len(page.Blocks))
	for index := range committees {
		committees[index] = b.log.FindCommittee(page.LastHeight - uint64(index))
	}
	b.throttle.ServeAsync(b.Self, func(finish func(int)) {
		var blocks []*Block
		var err error
		b.env.RunAsync(func() { blocks, err = b.verifyPage(child, committees, page) }, func() {
			if err != nil {
				b.env.ReportMisbehavior(from, fmt.Errorf("history page: %w", err))
				finish(0)
				b.failedAt[from], b.source = b.env.Now(), 0
				b.timer.Reset(minPageTimeout)
				return
			}
			b.log.PrependBlocks(blocks, func() {
				finish(0)
				b.timeout.NoteResponse(duration)
				clear(b.requestedAt)
				b.RequestPage()
			})
		})
	})
	return nil
}
