package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// view is an immutable list of the parts of a collection's index. A reader keeps one for the length
// of a call. The garbage collector closes a deleted table once no view refers to it.
type view struct {
	// memtables is newest first. Only the first one gets writes.
	memtables []*memtable
	// runs is newest first, and its levels never descend.
	runs       []*run
	genesis    table.Run
	hasGenesis bool
	// snapshotTables holds the installed snapshot while history has a gap.
	history        *wire.HistoryState
	snapshotTables table.Run
	// deletedRanges may be nil. Only the maintenance replaces it.
	deletedRanges *deletedRanges

	// publishView derives the following.
	runsAndGenesis []*run
	maxRunPosition uint64
}

// getIndexedEnd returns the length of the value log that the runs index.
func (v *view) getIndexedEnd() int64 {
	if len(v.runs) == 0 {
		return v.history.GetLogStart()
	}
	return v.runs[0].LogEnd
}

// collection is the open files of one collection.
type collection struct {
	// hasDeletionDigests is set by UseDeletionDigests.
	hasDeletionDigests atomic.Bool

	id           uint64
	store        *Store
	directory    files.Directory
	log, bundles *segmentedLog
	indexSeries  fileSeries
	view         atomic.Pointer[view]
	salvage      salvage
	// hasSalvagedSnapshot is true while keptSnapshots has salvagedNames.
	hasSalvagedSnapshot atomic.Bool
	// hasDroppedSalvage is set by noteDroppedSalvage.
	hasDroppedSalvage atomic.Bool
	keptSnapshots     keptSnapshots
	// The keys of openStreams are each *chunkStream that has a spill file.
	openStreams sync.Map

	// writeMutex orders the modifications of the logs and of view.
	writeMutex sync.Mutex
	// isWritable is true once prepareWrites has removed what a crash left behind.
	isWritable bool
	// hasUnlistedTables is set if the directory had an index table outside the manifest when the collection was opened.
	hasUnlistedTables bool
	// writeError is permanent, since a failed append leaves the end of a log unknown.
	writeError error
	// segmentSnapshotHeight is that of the last installed snapshot for which this process has started a segment.
	segmentSnapshotHeight uint64

	// unsyncedBytes estimates what syncLogs would write.
	unsyncedBytes atomic.Int64
	syncMutex     sync.Mutex
	// recordedEnd is the value of metadataSyncedEnd.
	recordedEnd int64

	removalMutex sync.Mutex
	// historyMutex orders the changes of view.history and the removals of snapshot tables.
	historyMutex sync.Mutex
	// expiryRule holds the last arguments of SetExpiryHorizon, or nil.
	expiryRule atomic.Pointer[expiryRule]
	// The following belong to the maintenance. indexedProgress is the last progress record that the runs cover.
	indexedProgress  []byte
	nextTableNumber  uint64
	pruning          pruningProgress
	deletedRangePass *deletedRangePass
}

func openCollection(s *Store, id uint64, directory files.Directory) (c *collection, err error) {
	c = &collection{id: id, store: s, directory: directory, indexSeries: newFileSeries(kindIndex, id)}
	minSegmentBytes := s.limits.getMinSegmentBytes()
	if c.log, err = openLog(c.directory, newFileSeries(kindValues, id), minSegmentBytes, s.limits.getMaxSegmentBytes()); err != nil {
		return nil, err
	}
	if c.bundles, err = openLog(c.directory, newFileSeries(kindBundles, id), minSegmentBytes, minSegmentBytes); err != nil {
		return nil, err
	}
	c.salvage.segments = map[string]*salvagedSegment{}
	if c.salvage.names, err = c.directory.List(string(newFileSeries(kindSalvagedValues, id))); err != nil {
		return nil, err
	}
	c.keptSnapshots.byHeight = map[uint64]*keptSnapshot{}
	if c.keptSnapshots.salvagedNames, err = c.directory.List(string(newFileSeries(kindSalvagedSnapshot, id))); err != nil {
		return nil, err
	}
	c.hasSalvagedSnapshot.Store(len(c.keptSnapshots.salvagedNames) > 0)
	c.salvage.existed = len(c.salvage.names) > 0 || c.hasSalvagedSnapshot.Load()
	var v view
	if v.history, err = s.loadHistoryState(id); err != nil {
		return nil, err
	}
	if v.getBase() == nil {
		if v.genesis, v.hasGenesis, err = s.openCompleteGenesis(id); err != nil {
			return nil, err
		}
	}
	if v.runs, err = c.loadManifest(); err != nil {
		return nil, err
	}
	if v.snapshotTables, err = c.openSnapshotTables(v.history.Gap); err != nil {
		return nil, err
	}
	v.memtables = []*memtable{newMemtable(v.getIndexedEnd(), c.indexedProgress)}
	c.publishView(v)
	return c, c.replayLog()
}

func (c *collection) publishView(v view) {
	if v.getBase() != nil {
		v.genesis, v.hasGenesis = nil, true
	}
	v.runsAndGenesis = append(slices.Clip(v.runs), &run{&wire.IndexRun{}, v.genesis})
	for _, run := range v.runs {
		v.maxRunPosition = max(v.maxRunPosition, run.MaxPosition)
	}
	kept := v.listTableRuns()
	for _, tables := range c.view.Swap(&v).listTableRuns() {
		if !slices.ContainsFunc(kept, func(other table.Run) bool { return other[0] == tables[0] }) {
			tables.ReleaseCachedParts()
		}
	}
}

// listTableRuns omits the empty ones. v may be nil.
func (v *view) listTableRuns() []table.Run {
	if v == nil {
		return nil
	}
	runs := []table.Run{v.snapshotTables}
	for _, run := range v.runsAndGenesis {
		runs = append(runs, run.tables)
	}
	return slices.DeleteFunc(runs, func(tables table.Run) bool { return len(tables) == 0 })
}

// loadOffset returns the offset that the kv.Store has for the collection under kind, or 0.
func (c *collection) loadOffset(kind byte) (int64, error) {
	encoded, found, err := c.store.getMetadata(buildMetadataKey(kind, c.id))
	if err != nil || !found {
		return 0, err
	}
	if len(encoded) != 8 {
		return 0, fmt.Errorf("%w: the stored offset of kind %q has %d bytes", kv.ErrCorrupt, kind, len(encoded))
	}
	return int64(binary.BigEndian.Uint64(encoded)), nil
}

// replayLog indexes the intact batches that no run covers. They must include every synced one.
func (c *collection) replayLog() (err error) {
	if err := c.loadBundleRange(); err != nil {
		return err
	}
	if c.recordedEnd, err = c.loadOffset(metadataSyncedEnd); err != nil {
		return err
	}
	// The second length is the greater one only after an interrupted repair.
	c.recordedEnd = max(c.recordedEnd, c.view.Load().getHistoryLogEnd())
	indexedEnd, requiredStart := c.view.Load().getIndexedEnd(), c.view.Load().history.LogStart
	if start, end := c.log.getRange(); start > requiredStart || end < indexedEnd {
		return fmt.Errorf("%w: %s* hold the offsets %d to %d, expected %d to at least %d", kv.ErrCorrupt, c.log.series, start, end, requiredStart, indexedEnd)
	}
	c.log.setSyncedEnd(max(c.recordedEnd, indexedEnd))
	var frameError error
	validEnd, err := c.log.scanFrames(indexedEnd, func(payloadOffset int64, payload []byte) bool {
		isIntact := payloadOffset < c.recordedEnd
		if !isIntact {
			isIntact, frameError = c.hasIntactBundle(payload)
		}
		if isIntact {
			frameError = errors.Join(c.indexFrame(payloadOffset, payload), c.buildOverdueRuns())
		}
		return isIntact && frameError == nil
	})
	if err = errors.Join(err, frameError); err == nil && validEnd < c.recordedEnd {
		return files.NewCorruptionError(c.log.findSegmentName(validEnd),
			"the log is intact up to offset %d, but was synced up to %d", validEnd, c.recordedEnd)
	}
	// The maintenance then writes a run, so that the next start need not read this part of the log again.
	if err == nil && c.view.Load().memtables[0].getCharge() > c.store.limits.MemtableBytes/8 {
		c.freezeMemtable()
		err = c.buildOverdueRuns()
	}
	return err
}

// prepareWrites removes the torn end of the value log and the tables of unfinished runs. The caller holds writeMutex.
func (c *collection) prepareWrites() error {
	if !c.isWritable {
		c.isWritable = true
		// The bundle log keeps its torn end, which nothing points to. The sync keeps its offsets ascending.
		validEnd := c.view.Load().memtables[0].logEnd
		c.writeError = errors.Join(c.bundles.syncEnd(), c.log.truncateTo(validEnd), c.removeUnlistedTables())
	}
	return c.writeError
}

func (c *collection) appendBatch(batch *Batch) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.prepareWrites(); err != nil {
		return err
	}
	if c.writeError = c.startSegmentAfterSnapshot(); c.writeError != nil {
		return c.writeError
	}
	if batch.startsSegments {
		if c.writeError = errors.Join(c.bundles.startSegment(), c.log.startSegment()); c.writeError != nil {
			return c.writeError
		}
	}
	if c.writeError = c.appendBundle(batch); c.writeError != nil || len(batch.frame) == files.FrameHeaderBytes {
		return c.writeError
	}
	files.SealFrame(batch.frame)
	offset, err := c.log.appendFrame(batch.frame)
	if err == nil {
		err = c.indexFrame(offset+files.FrameHeaderBytes, batch.frame[files.FrameHeaderBytes:])
	}
	c.writeError = err
	c.unsyncedBytes.Add(int64(len(batch.frame) + len(batch.bundleFrame)))
	if c.needsWriteback() || c.needsSorting() {
		c.store.maintenance.isDue.Store(true)
	}
	return err
}

func (c *collection) indexFrame(payloadOffset int64, payload []byte) error {
	s, active := c.store, c.view.Load().memtables[0]
	previousCharge := active.getCharge()
	if err := active.addFrame(payloadOffset, payload); err != nil {
		return err
	}
	charge := active.getCharge()
	if s.maintenance.activeCharge.Add(charge-previousCharge) > s.limits.getTotalMemtableBytes() {
		s.maintenance.isDue.Store(true)
	}
	if charge >= s.limits.MemtableBytes {
		c.freezeMemtable()
	}
	return nil
}

// freezeMemtable directs later writes to a new memtable. The caller holds writeMutex.
func (c *collection) freezeMemtable() {
	v := *c.view.Load()
	c.store.maintenance.activeCharge.Add(-v.memtables[0].getCharge())
	v.memtables = slices.Concat([]*memtable{v.memtables[0].newSuccessor()}, v.memtables)
	c.publishView(v)
	c.store.maintenance.isDue.Store(true)
}

// getLogEnd returns the length of the intact part of the value log.
func (c *collection) getLogEnd() int64 {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.view.Load().memtables[0].logEnd
}

func (c *collection) syncLogs() error {
	c.unsyncedBytes.Store(0)
	if err := c.bundles.syncEnd(); err != nil {
		return err
	}
	return c.log.syncEnd()
}

// syncAndRecordEnd syncs the logs and then stores the synced length, so that a start can tell damage from a torn write.
func (c *collection) syncAndRecordEnd() error {
	c.syncMutex.Lock()
	defer c.syncMutex.Unlock()
	c.writeMutex.Lock()
	end, err := c.view.Load().memtables[0].logEnd, c.writeError
	_, bundlesEnd := c.bundles.getRange()
	c.writeMutex.Unlock()
	if err != nil || end == c.recordedEnd {
		return err
	}
	if err := c.syncLogs(); err != nil {
		return err
	}
	var batch kv.Batch
	batch.Set(buildMetadataKey(metadataSyncedEnd, c.id), 0, encodeNumber(uint64(end)))
	batch.Set(buildMetadataKey(metadataBundlesEnd, c.id), 0, encodeNumber(uint64(bundlesEnd)))
	if err := c.store.commitMetadata(&batch); err != nil {
		return err
	}
	c.recordedEnd = end
	return nil
}
