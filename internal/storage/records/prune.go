package records

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// After the installation of a base, the maintenance deletes what the base replaces. Each step may be repeated after a crash.
//
//  1. It flushes the memtable and rewrites every run, without the entries of the blocks through the base.
//  2. It stores the new start of the value log: the segment of the lowest offset that a run still points to.
//  3. It deletes the earlier segments, and every other copy of older records: the genesis, its import, and unused tables.
//  4. It stores the erased position, unless a file that remains still holds a replaced block.

// pruningProgress belongs to the maintenance.
type pruningProgress struct {
	baseHeight uint64
	// logEnd is a length of the value log that includes every block through that base.
	logEnd     int64
	isComplete bool
}

// GetErasedPosition returns the position through which no file of an open collection holds a replaced version. It does not block.
func (s *Store) GetErasedPosition(collection uint64) uint64 {
	return s.findCollection(collection).view.Load().history.GetErasedPosition()
}

// CountPrunings returns how often segments were deleted. A read that overlaps that may fail with ErrHistoryMissing.
func (s *Store) CountPrunings() uint64 { return s.maintenance.pruningCount.Load() }

// StartSegments makes the batch the first one of its files, so that a base can delete exactly the earlier ones.
func (b *Batch) StartSegments() { b.startsSegments = true }

func isReplacedBy(base *wire.Snapshot, entry *kv.Entry) bool {
	switch Namespace(entry.Key[0]) {
	case namespaceBlock, namespaceWrites, namespaceBundle:
		return binary.BigEndian.Uint64(entry.Key[1:]) <= base.Height
	case namespaceRelease:
		return binary.BigEndian.Uint64(entry.Value[1:]) <= base.Height
	default:
		return entry.Version <= base.Position
	}
}

// dropIfReplaced reports whether the run omits entry, and records its offset in the run.
func (b *runBuilder) dropIfReplaced(entry *kv.Entry) (isDropped bool) {
	if b.base == nil {
		return false
	}
	isDropped = isReplacedBy(b.base, entry)
	if pointer, isPointer := findPointer(entry.Value); isPointer && isDropped {
		b.result.MaxOmittedOffset = max(b.result.MaxOmittedOffset, pointer.offset)
	} else if isPointer {
		b.result.MinKeptOffset = min(cmp.Or(b.result.MinKeptOffset, pointer.offset), pointer.offset)
	}
	return isDropped
}

// selectPruningStep returns the next step, or nil. It runs only while no flush and no merge is needed.
func (c *collection) selectPruningStep() func() error {
	v, progress := c.view.Load(), &c.pruning
	base := v.getBase()
	if base.GetHeight() != progress.baseHeight {
		*progress = pruningProgress{base.Height, c.getLogEnd(), v.history.ErasedPosition == base.Position}
	}
	if c.hasDroppedSalvage.Swap(false) && base != nil {
		progress.isComplete = v.history.ErasedPosition == base.Position
	}
	if base == nil || progress.isComplete {
		return nil
	}
	if v.getIndexedEnd() < progress.logEnd && v.memtables[0].logStart < progress.logEnd {
		return func() error {
			c.writeMutex.Lock()
			defer c.writeMutex.Unlock()
			c.freezeMemtable()
			return nil
		}
	}
	if index := slices.IndexFunc(v.runs, func(r *run) bool { return r.BaseHeight != base.Height }); index >= 0 {
		return func() error { return c.store.continueRewrite(c, v.runs[index]) }
	}
	if len(v.memtables) > 1 {
		return nil // A write has just frozen one, and has requested its flush.
	}
	return func() error { return c.deleteReplacedFiles(v) }
}

// continueRewrite does one step toward replacing input by a run of the same level.
func (s *Store) continueRewrite(c *collection, input *run) error {
	if builder := s.findBuilderOf(input); builder != nil {
		return s.runBuilderStep(builder)
	}
	return s.addBuilder(c, func() *runBuilder {
		builder := c.newMerge([]*run{input})
		builder.result.Level = input.Level
		return builder
	})
}

func (c *collection) deleteReplacedFiles(v *view) error {
	minKeptOffset, maxOmittedOffset, logStart := v.getIndexedEnd(), int64(0), v.history.LogStart
	for _, r := range v.runs {
		minKeptOffset, maxOmittedOffset = min(minKeptOffset, cmp.Or(r.MinKeptOffset, minKeptOffset)), max(maxOmittedOffset, r.MaxOmittedOffset)
	}
	for _, s := range c.log.listSegments() {
		if s.start <= minKeptOffset {
			logStart = max(logStart, s.start)
		}
	}
	if err := c.updateHistory(func(history *wire.HistoryState) { history.LogStart = logStart }); err != nil {
		return err
	}
	var names []string
	c.log.prunedEnd.Store(logStart)
	c.writeMutex.Lock()
	// A crash may have left tables of the index, which hold small values.
	err := c.prepareWrites()
	for _, s := range c.log.detachBefore(logStart) {
		names = append(names, s.file.GetName())
	}
	c.writeMutex.Unlock()
	c.store.maintenance.pruningCount.Add(1)
	if err == nil {
		err = errors.Join(c.removeReceivedSnapshots(func(height uint64) bool { return height < v.getBase().Height }), c.removeImport())
	}
	if err != nil {
		return err
	}
	for _, kind := range [...]string{kindGenesis, kindSalvagedGenesis} {
		tableNames, err := c.directory.List(string(newFileSeries(kind, c.id)))
		if err != nil {
			return err
		}
		names = append(names, tableNames...)
	}
	for _, name := range names {
		if err := c.directory.Remove(name); err != nil {
			return err
		}
	}
	c.pruning.isComplete = true
	// A state transfer writes old blocks after newer ones. Those go with a later base.
	salvagedNames, err := c.directory.List(string(newFileSeries(kindSalvagedValues, c.id)))
	if err != nil || len(salvagedNames) > 0 || c.hasSalvagedSnapshot.Load() || maxOmittedOffset > logStart {
		return err
	}
	return c.updateHistory(func(history *wire.HistoryState) { history.ErasedPosition = v.getBase().Position })
}

// FormatImportName names the subdirectory of a store in which an update leaves the collection's GenesisArtifact.
func FormatImportName(collection uint64) string { return fmt.Sprintf("incoming-%016x", collection) }

// removeImport deletes an artifact that was not installed because it is damaged.
func (c *collection) removeImport() error {
	if disk, isOnDisk := c.directory.(*files.DiskDirectory); isOnDisk {
		return disk.RemoveSubdirectory(FormatImportName(c.id))
	}
	return nil
}

// noteDroppedSalvage repeats the last step, which may have found that salvage.
func (c *collection) noteDroppedSalvage() {
	c.hasDroppedSalvage.Store(true)
	c.store.maintenance.isDue.Store(true)
}
