package executor

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// checkStoreOrigin returns kv.ErrForeignStore if the blocks through stored were executed under another descriptor or by
// another cluster. The genesis root does not show that, since all empty collections have the same one.
func (w *worker) checkStoreOrigin(stored progress) error {
	if stored.height < w.collection.GetFirstHeight() {
		return nil
	}
	first, err := w.loadRecordWithoutWrites(w.collection.GetFirstHeight())
	if err == nil && ledger.Hash(first.ParsedHeader.ParentHash) != ledger.NewGenesisHeader(w.collection).Hash {
		return fmt.Errorf("%w: block %d follows another descriptor", kv.ErrForeignStore, first.ParsedHeader.Height)
	}
	if err == nil {
		err = w.checkFirstBundle(stored.sequence)
	}
	if errors.Is(err, records.ErrHistoryMissing) {
		return nil // The fetched history must lead to the stored blocks.
	}
	return err
}

// checkFirstBundle checks the cluster in the first bundle statement among the releases through lastSequence.
func (w *worker) checkFirstBundle(lastSequence uint64) error {
	for sequence := uint64(1); sequence <= lastSequence; sequence++ {
		height, _, err := w.store.GetReleaseHeight(uint64(w.collection.ID), sequence)
		if err != nil {
			return err
		}
		record, err := w.loadRecordWithoutWrites(height)
		if err != nil {
			return err
		}
		if len(record.BundleStatement) == 0 {
			continue
		}
		if _, err := ledger.ParseStatement(w.collection.ID, w.cluster, record.BundleStatement); err != nil {
			return fmt.Errorf("%w: block %d: %w", kv.ErrForeignStore, height, err)
		}
		break
	}
	return nil
}

// checkPassedCheckpoint compares a stable checkpoint below the stored progress with the state digest at its height.
func (w *worker) checkPassedCheckpoint(checkpoint ledger.Checkpoint) error {
	successor, err := w.loadRecordWithoutWrites(checkpoint.Height + 1)
	if err == nil && !w.isCheckpointDigest(checkpoint, ledger.Hash(successor.PreviousDigest)) {
		return statesync.ErrDiverged
	}
	return err
}

// verifyCheckpoint stops the executor unless its state at a stored height is the one that checkpoint certifies.
func (p *pipeline) verifyCheckpoint(checkpoint ledger.Checkpoint) {
	switch {
	case checkpoint.Height == p.verifiedHeight:
	case checkpoint.Height < p.progress.height:
		// A block in a history gap precedes a later checkpoint, which its state transfer has verified.
		p.runRepeatableJob(func() error { return p.worker.checkPassedCheckpoint(checkpoint) }, func(uint64) {})
	case !p.worker.isCheckpointDigest(checkpoint, p.progress.digest):
		p.fail(statesync.ErrDiverged)
	}
	p.verifiedHeight = checkpoint.Height
}

// checkReplayedDigest compares the state after a block with the one that "cordon node replay" discarded there.
func (w *worker) checkReplayedDigest(height uint64, digest ledger.Hash) error {
	if height == w.replayHeight && len(w.replayDigest) > 0 && !bytes.Equal(digest[:], w.replayDigest) {
		return fmt.Errorf("block %d: %w", height, ledger.ErrReplayDiverged)
	}
	return nil
}

// awaitsReplayCheck reports whether the next block would execute on a state that checkReplayedDigest has yet to compare.
func (p *pipeline) awaitsReplayCheck() bool {
	return p.executed.height == p.worker.replayHeight && len(p.unstored) > 0
}
