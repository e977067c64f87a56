package rejoin

import (
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A page ends at either limit.
	maxPageBlocks = 128
	maxPageBytes  = 512 << 10
)

// IsPageFull reports whether a page with blockCount blocks and byteCount bytes takes no further block.
func IsPageFull(blockCount, byteCount int) bool {
	return blockCount >= maxPageBlocks || byteCount >= maxPageBytes
}

// Log is the collection's log, as far as a backfill needs it.
type Log interface {
	// GetFirstHeight returns the lowest stored block, or 1 if no block is missing.
	GetFirstHeight() uint64
	// GetHorizon returns the lowest block that the log must hold.
	GetHorizon() uint64
	GetHeader(height uint64) *ledger.Header
	FindCommittee(height uint64) *consensus.Committee
	// PrependBlocks stores the ancestors of the lowest block, from its parent downward, and calls then once they are durable.
	PrependBlocks(blocks []*Block, then func())
}

// Backfill fetches the blocks below one collection's anchor, newest first, from the cluster's other orderers.
type Backfill struct {
	verifier
	env node.Env
	log Log
	// throttle lets one page of all collections be verified and stored at a time, which leaves a core to the live blocks.
	throttle  *peers.Throttle
	isStoring bool
}

// IsStoring reports whether a received page is on its way to Log.PrependBlocks, or to the disk.
func (b *Backfill) IsStoring() bool { return b.isStoring }

// NewBackfill returns a backfill that has sent nothing. The backfills of an orderer share throttle.
func NewBackfill(env node.Env, config Config, collection *ledger.Collection, log Log, throttle *peers.Throttle) *Backfill {
	return &Backfill{verifier: verifier{config, collection}, env: env, log: log, throttle: throttle.ShareRate()}
}

// RequestPage fetches the next page, and then the following ones until the log is complete.
func (b *Backfill) RequestPage() {
	lastHeight := b.log.GetFirstHeight() - 1
	if lastHeight < b.log.GetHorizon() {
		return
	}
	b.Fetcher.StartTransfer(fetch.Request{
		Collection: b.collection.ID, Priority: fetch.PriorityHistory,
		MaxBytes: ledger.MaxMessageBytes, ExpectedBytes: maxPageBytes,
		ListSources: func() []ledger.NodeID { return b.ClusterPeers },
		BuildQuery: func(ledger.NodeID) *wire.Message {
			return &wire.Message{Body: &wire.Message_HistoryRequest{HistoryRequest: &wire.HistoryRequest{LastHeight: lastHeight}}}
		},
		HandleResponse: func(source ledger.NodeID, response *wire.Message) error {
			return b.handlePage(source, response.GetHistoryPage())
		},
	})
}

func (b *Backfill) handlePage(source ledger.NodeID, page *wire.HistoryPage) error {
	firstHeight := b.log.GetFirstHeight()
	if firstHeight <= b.log.GetHorizon() {
		return nil // The retention has passed the requested blocks.
	}
	if page.GetLastHeight() != firstHeight-1 || len(page.Blocks) == 0 {
		return fetch.ErrUnavailable
	}
	if uint64(len(page.Blocks)) > min(maxPageBlocks, page.LastHeight) {
		return fmt.Errorf("history page of %d blocks exceeds %d, or passes the genesis", len(page.Blocks), maxPageBlocks)
	}
	child, committees := b.log.GetHeader(firstHeight), make([]*consensus.Committee, len(page.Blocks))
	for index := range committees {
		committees[index] = b.log.FindCommittee(page.LastHeight - uint64(index))
	}
	b.isStoring = true
	b.throttle.ServeAsync(b.Self, func(finish func(int)) {
		requestNextPage := func() {
			b.isStoring = false
			finish(0)
			b.RequestPage()
		}
		var blocks []*Block
		var err error
		b.env.RunAsync(func() { blocks, err = b.verifyPage(child, committees, page) }, func() {
			if err != nil {
				b.Fetcher.RejectPeer(source, fmt.Errorf("history page: %w", err))
				requestNextPage()
				return
			}
			b.log.PrependBlocks(blocks, requestNextPage)
		})
	})
	return nil
}
