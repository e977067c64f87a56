package executor

import (
	"cmp"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// computeStoreLimits sizes memtables by the checkpoint interval. A start then reads about as much of the
// value log as it may have to execute again, and a deployment with a tiny interval exercises every merge.
// The executors of a cluster get different sizes, so that they flush and merge at different times.
// The others then reply for the one that is busy.
func computeStoreLimits(parameters ledger.Parameters, self ledger.NodeID, memoryBytes int64) records.Limits {
	limits := records.ComputeLimits(memoryBytes)
	limits.MemtableBytes = min(limits.MemtableBytes, 2*int64(parameters.CheckpointBytes))
	limits.MemtableBytes -= limits.MemtableBytes * int64(self.Index()) / int64(4*parameters.ExecutorCount()+1)
	return limits
}

// maintainer runs the store's maintenance in short jobs, one at a time, so that blocks run between them.
type maintainer struct {
	env          node.Env
	store        *records.Store
	transfers    *statesync.Service
	isRunning    bool
	pruningCount uint64
}

// startIfNeeded must be called after writes to the store.
func (m *maintainer) startIfNeeded() {
	if count := m.store.CountPrunings(); count != m.pruningCount {
		m.pruningCount = count
		m.transfers.AdvanceRevision()
	}
	if m.isRunning || !m.store.NeedsMaintenance() {
		return
	}
	m.isRunning = true
	var err error
	m.env.RunAsync(func() { err = m.store.Maintain() }, func() {
		if err != nil {
			m.env.Fail(fmt.Errorf("maintain the store: %w", err))
			return
		}
		m.isRunning = false
		m.startIfNeeded()
	})
}

// NewScrubber implements node.FileOwner.
func (e *Executor) NewScrubber() node.Scrubber { return e.store.NewScrubber() }

// dropReleasedBundles deletes bundles once the stable checkpoint's block is stored, and so synced. It
// keeps those since the previous stable checkpoint, as a margin for orderers that lose the last one.
// The queries in those bundles may be answered again, so the outcomes that they can find stay too.
func (p *pipeline) dropReleasedBundles() {
	previousHeight, height := p.storedCheckpointHeight, p.inbox.checkpoint.Height
	if height <= previousHeight || height > p.progress.height {
		return
	}
	p.storedCheckpointHeight = height
	p.readiness.GetHolders().AdvanceHeight(height)
	p.notifyPruners()
	if target := p.pruner.target; previousHeight > 0 {
		// If that block is in a history gap, the next checkpoint does the work.
		p.runRepeatableJob(func() error { return p.worker.dropStateBefore(previousHeight, target) }, func(uint64) {})
	}
}

// dropSalvage deletes the files that a repair has kept, once the store has their content again.
func (p *pipeline) dropSalvage() {
	height := p.storedCheckpointHeight
	if height <= p.salvageHeight || !p.hasWholeHistory() || !p.worker.store.HadSalvage(uint64(p.worker.collection.ID)) {
		return
	}
	p.salvageHeight = height
	var isUnfinished bool
	p.runJob(func() (err error) {
		store, id := p.worker.store, uint64(p.worker.collection.ID)
		isUnfinished, err = store.DropSalvagedSegment(id, height, p.worker.isErasableAfterRestore)
		return errors.Join(err, store.DropSalvagedSnapshots(id))
	}, func() {
		if isUnfinished && p.salvageHeight == height {
			p.salvageHeight = 0
			p.dropSalvage()
		}
		p.maintainer.startIfNeeded()
	})
}

// isErasableAfterRestore reports whether a restore has abandoned the block of record, and a base makes its deletion due.
func (w *worker) isErasableAfterRestore(record []byte) bool {
	var block wire.BlockRecord
	var header wire.Header
	return w.getBase() != nil && block.UnmarshalVTUnsafe(record) == nil && ledger.DecodeHeaderFields(&header, block.Header) == nil &&
		w.collection.Restarts.ExcludesState(header.Height, header.FirstPosition-1)
}

// dropStateBefore deletes the bundles, snapshots and expired records that neither the checkpoint at height nor a later block needs.
// It keeps uninstalledBase, which may be nil.
func (w *worker) dropStateBefore(height uint64, uninstalledBase *wire.Snapshot) error {
	record, err := w.loadRecordWithoutWrites(height)
	if err != nil {
		return err
	}
	id, certified := uint64(w.collection.ID), record.Snapshots.GetCertified()
	if err := w.store.DropSnapshotsBefore(id, min(certified.GetHeight(), cmp.Or(uninstalledBase, certified).GetHeight())); err != nil {
		return err
	}
	kept, err := export.ListKeptStates(w.store, w.directory, w.collection, record.ParsedHeader)
	if err != nil {
		return err
	}
	if err := w.store.SetExpiryHorizon(id, record.ParsedHeader.GetLogSeconds(), append(kept, certified, record.Snapshots.GetPending(), uninstalledBase)...); err != nil {
		return err
	}
	return w.store.DropBundlesBefore(id, height)
}
