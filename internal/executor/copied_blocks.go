package executor

import (
	"bytes"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// copiedWriteCPUTime is about what storing one write of a copied block costs.
const copiedWriteCPUTime = 2 * time.Microsecond

// copyResult describes the blocks that storeCopiedBlocks has stored.
type copyResult struct {
	reached progress
	// vectorBase is the last self-contained header among them, or nil.
	vectorBase *ledger.Header
}

// followPeers fetches the results of overdue blocks, and stores them once no block is being executed or stored.
func (p *pipeline) followPeers() {
	// A state transfer has dropped the blocks through baseHeight, and a replay must execute its blocks.
	canCopy := p.hasGenesis && !p.replica.IsFetching() && p.inbox.baseHeight == p.executed.height && !p.precedesSnapshot() &&
		p.progress.height >= p.worker.replayHeight
	if !canCopy {
		p.copier.page = nil
		return
	}
	if p.copier.page != nil && !p.isExecuting && len(p.unstored) == 0 {
		if blocks := p.copier.takeBlocksAfter(p.progress.height); len(blocks) > 0 {
			p.startCopyJob(blocks)
		}
	}
	var arrivalTime time.Time
	if next := p.inbox.pending[p.executed.height+1]; next != nil {
		arrivalTime = next.arrivalTime
	}
	p.copier.fetchIfOverdue(p.executed.height, arrivalTime)
}

func (p *pipeline) startCopyJob(blocks []*wire.RecentBlock) {
	result := copyResult{reached: p.progress}
	p.isExecuting = true
	p.copier.startStoring(p.progress.height + uint64(len(blocks)))
	p.runJob(func() error { return p.worker.storeCopiedBlocks(p.env, blocks, &result) }, func() {
		p.isExecuting, p.copier.isStoring = false, false
		reached := result.reached
		if reached.height == p.progress.height {
			p.copier.delayNextFetch()
			p.advance()
			return
		}
		p.env.Logger().Debug("copied recent blocks", "collection", p.worker.collection.Name, "height", reached.height, "count", reached.height-p.progress.height)
		p.run, p.inbox.generation = nil, max(p.inbox.generation, reached.generation)
		if result.vectorBase != nil {
			p.inbox.vectorBase = result.vectorBase
		}
		p.dropBlocksThrough(reached.height)
		p.inbox.receiver.SendAcks()
		// The filters have certified most of these releases, but their acknowledgements are not due yet.
		p.outbox.RestartStreams()
		p.outbox.SkipTo(reached.sequence)
		p.setProgress(reached)
	})
}

// storeCopiedBlocks leaves the store as the execution of the verified blocks after result.reached would. It stops before a block that needs an update.
func (w *worker) storeCopiedBlocks(env node.Env, blocks []*wire.RecentBlock, result *copyResult) error {
	var parsed []*release.Record
	for _, block := range blocks {
		record, err := w.releases.ParseRecord(block.Record, ledger.Hash{})
		if err != nil || !w.canExecute(record.ParsedHeader) {
			break
		}
		record.Bundle = &wire.BlockRecord{}
		if err := record.Bundle.UnmarshalVTUnsafe(block.Bundle); err != nil {
			return fmt.Errorf("bundle of copied block %d: %w", record.ParsedHeader.Height, err)
		}
		parsed = append(parsed, record)
	}
	for index, record := range parsed {
		header, parent := record.ParsedHeader, result.reached
		if header.Height != parent.height+1 || !bytes.Equal(record.PreviousDigest, parent.digest[:]) {
			return statesync.ErrDiverged
		}
		var err error
		if index+1 < len(parsed) {
			record.Digest = ledger.Hash(parsed[index+1].PreviousDigest)
		} else if record.Digest, err = statedigest.Compute(record.Encoded); err != nil {
			return err
		}
		node.ChargeCPU(env, time.Duration(len(record.Writes))*copiedWriteCPUTime)
		writes, logCost := records.GetEncodedWrites(record.Encoded), uint64(0)
		if header.GetRules().HasSnapshots {
			logCost = snapshot.AddBlockCost(w.directory.Parameters, parent.logCost, header, len(record.Writes), len(writes)+len(record.Events))
		}
		if result.reached, err = w.writeBlock(record, writes, parent, logCost, apply.StartsHorizonStep(header.Height, record.Writes)); err != nil {
			return err
		}
		if header.VectorDelta == nil {
			result.vectorBase = header
		}
	}
	return nil
}
