package executor

import (
	"bytes"
	"errors"

	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func (w *worker) isGenesisRoot(root records.GenesisRoot) bool {
	return w.keys[0].IsGenesisRoot(w.collection, w.cluster.Shard, root)
}

// isCheckpointDigest requires that the configuration has the checkpoint's key epoch.
func (w *worker) isCheckpointDigest(checkpoint ledger.Checkpoint, digest ledger.Hash) bool {
	return bytes.Equal(w.keys.ComputeStateMAC(checkpoint.KeyEpoch, digest), checkpoint.StateMAC)
}

func (p *pipeline) startGenesisTransfer() {
	canFetchBase := func() bool {
		checkpoint := p.inbox.checkpoint
		return checkpoint.Height > p.progress.height && p.worker.keys.HasEpoch(checkpoint.KeyEpoch)
	}
	p.replica.FetchGenesis(canFetchBase, func(root records.GenesisRoot, isComplete bool) {
		if !isComplete {
			p.startRecordTransfer(p.inbox.checkpoint)
			return
		}
		// The blocks survive if only a part of the genesis was lost.
		if p.hasGenesis = true; p.progress.height < p.worker.collection.GetFirstHeight() {
			p.progress.digest = root
		}
		p.setProgress(p.progress)
	})
}

// startRecordTransfer replaces the execution of the blocks through checkpoint, also of those that wait to be stored.
func (p *pipeline) startRecordTransfer(checkpoint ledger.Checkpoint) {
	stored := p.progress
	p.pruner.pruningRound = pruningRound{} // The transfer deletes the tables of an unfinished installation.
	p.run, p.unstored, p.executed = nil, nil, executedPoint{stored.logPoint, stored.sequence}
	p.dropBlocksThrough(checkpoint.Height)
	p.env.Logger().Info("starting state transfer", "collection", p.worker.collection.Name,
		"height", stored.height, "checkpoint_height", checkpoint.Height)
	sink := &recordSink{worker: p.worker, checkpoint: checkpoint}
	p.replica.FetchState(statesync.CatchUp{
		Stored:        &wire.ChainPoint{Height: stored.height, Position: stored.position, Digest: stored.digest[:]},
		StoredLogCost: stored.logCost, CheckpointHeight: checkpoint.Height, Sink: sink,
		LacksGenesis: !p.hasGenesis, GetLatestCheckpoint: p.getLatestCheckpoint, CheckReaders: p.checkReadersOfBase,
	}, func(isCommitted bool) {
		if !isCommitted {
			p.isStalled = true
			p.advance()
			return
		}
		p.hasGenesis = true
		p.outbox.SkipTo(sink.target.sequence)
		p.setProgress(sink.target)
	})
}

// getLatestCheckpoint is statesync.CatchUp.GetLatestCheckpoint.
func (p *pipeline) getLatestCheckpoint() (height uint64, sink statesync.RecordSink) {
	if !p.worker.keys.HasEpoch(p.inbox.checkpoint.KeyEpoch) {
		return p.inbox.checkpoint.Height, nil
	}
	return p.inbox.checkpoint.Height, &recordSink{worker: p.worker, checkpoint: p.inbox.checkpoint}
}

// recordSink is the statesync.RecordSink of a transfer through checkpoint. That of the history has no checkpoint.
type recordSink struct {
	worker     *worker
	checkpoint ledger.Checkpoint
	// target is the progress at the checkpoint, once that record is stored.
	target progress
}

func (s *recordSink) IsCertified(digest ledger.Hash) bool {
	return s.worker.isCheckpointDigest(s.checkpoint, digest)
}

func (s *recordSink) StoreRecord(encoded []byte, digest ledger.Hash) (parent *wire.ChainPoint, err error) {
	w := s.worker
	record, err := w.releases.ParseRecord(encoded, digest)
	if err != nil {
		return nil, err
	}
	header := record.ParsedHeader
	if header.Height == s.checkpoint.Height {
		s.target = w.getProgress(record)
	}
	parent = &wire.ChainPoint{Height: header.Height - 1, Position: header.GetParentPosition(), Digest: bytes.Clone(record.PreviousDigest)}
	// An earlier transfer may have stored the record, and the value log would keep both copies.
	_, isStored, err := w.store.GetBlockWithoutWrites(uint64(w.collection.ID), header.Height)
	if errors.Is(err, records.ErrHistoryMissing) {
		err = nil
	}
	// A base may have replaced the record since it was requested.
	if err == nil && !isStored && header.Height > w.getBase().GetHeight() {
		err = w.store.Update(uint64(w.collection.ID), func(batch *records.Batch) {
			w.addVersions(batch, header, records.GetEncodedWrites(encoded))
			w.addRecord(batch, record)
		})
	}
	if err != nil {
		return parent, err
	}
	return parent, w.store.DropRefetchedSalvage(uint64(w.collection.ID), header.Height)
}

func (s *recordSink) CommitRecords() error {
	store, id := s.worker.store, uint64(s.worker.collection.ID)
	if err := store.Update(id, func(batch *records.Batch) { batch.PutProgress(s.target.encode()) }); err != nil {
		return err
	}
	return store.Sync(id)
}

func (p *pipeline) handleHeightReport(from ledger.NodeID, report *wire.HeightReport) {
	p.readiness.GetHolders().RecordAnswer(from, report.GetNonce(), report.GetHeight())
	if !p.readiness.IsAwaiting(from) {
		return
	}
	if err := p.inbox.advanceCheckpoint(report.GetCheckpoint()); err != nil {
		p.env.ReportMisbehavior(from, err)
		return
	}
	p.readiness.RecordReport(from, report, p.inbox.checkpoint.Height)
	p.advance()
}
