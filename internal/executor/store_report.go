package executor

import (
	"errors"
	"sort"

	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ReadProgress returns the last stored block of a collection.
func ReadProgress(store *records.Store, collection ledger.CollectionID) (*wire.ExecutorProgress, error) {
	stored := &wire.ExecutorProgress{}
	encoded, _, err := store.GetProgress(uint64(collection))
	return stored, errors.Join(err, stored.UnmarshalVT(encoded))
}

// GetStore returns the store of the running executor, which other goroutines may read.
func (e *Executor) GetStore() *records.Store { return e.store }

// ReportCollection describes what store holds of collection. It returns records.ErrIncomplete if no restore can use that.
func ReportCollection(store *records.Store, directory *ledger.Directory, collection *ledger.Collection) (*wire.CollectionReport, error) {
	report, err := ReportProgress(store, collection)
	if err != nil {
		return nil, err
	}
	return report, ReportRestoreLimits(store, directory, collection, report)
}

// ReportProgress is the part of ReportCollection that also holds for a later copy of a running executor's store.
// It syncs the reported blocks, since damage after the last recorded sync counts as a torn write.
func ReportProgress(store *records.Store, collection *ledger.Collection) (*wire.CollectionReport, error) {
	if err := store.CheckComplete(uint64(collection.ID)); err != nil {
		return nil, err
	}
	progress, err := ReadProgress(store, collection.ID)
	if err == nil {
		err = store.Sync(uint64(collection.ID))
	}
	// Before its first block, an added member has the state after the join block.
	return &wire.CollectionReport{Collection: uint64(collection.ID), Height: progress.Height, Position: max(progress.Position, collection.GetGenesisPosition())}, err
}

// ReportRestoreLimits sets the rest of report: the lowest checkpoint and the purges. Those also hold for an earlier copy of the store.
func ReportRestoreLimits(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, report *wire.CollectionReport) (err error) {
	for {
		base := store.GetBase(report.Collection)
		if report.MinResumeHeight, err = findMinResumeHeight(store, directory, collection); err == nil {
			err = reportPurges(store, collection, report)
		}
		// A running executor may have deleted the blocks meanwhile. That happens four times per retention.
		if store.GetBase(report.Collection).GetHeight() == base.GetHeight() {
			return err
		}
	}
}

// findMinResumeHeight returns CollectionReport.MinResumeHeight.
// Discarding the blocks after that height or a later one does not raise the result.
func findMinResumeHeight(store *records.Store, directory *ledger.Directory, collection *ledger.Collection) (uint64, error) {
	ownBase, err := store.ReadBase(uint64(collection.ID))
	if err != nil {
		return 0, err
	}
	minHeight, bases := ownBase.GetBase().GetHeight(), map[ledger.CollectionID]*wire.Snapshot{}
	for _, id := range collection.Supersets {
		if base, err := store.ReadBase(uint64(id)); err != nil {
			return 0, err
		} else if base != nil {
			bases[id] = base
		}
	}
	if len(bases) == 0 {
		return minHeight, nil
	}
	progress, err := ReadProgress(store, collection.ID)
	if err != nil {
		return 0, err
	}
	w := &worker{store: store, directory: directory, collection: collection, releases: &release.Builder{Directory: directory, Collection: collection}}
	height, err := w.findLastReadBelowBases(bases, max(minHeight+1, collection.GetFirstHeight()), progress.Height)
	return max(minHeight, height), err
}

// findLastReadBelowBases returns the highest of the heights firstHeight to lastHeight whose block may read a dependency below
// its entry in bases, or zero. A block that the store lacks counts as such.
func (w *worker) findLastReadBelowBases(bases map[ledger.CollectionID]*wire.Snapshot, firstHeight, lastHeight uint64) (_ uint64, corruption error) {
	count := sort.Search(int(lastHeight+1-min(firstHeight, lastHeight+1)), func(offset int) bool {
		header, err := w.loadHeaderWithVector(firstHeight + uint64(offset))
		if errors.Is(err, kv.ErrCorrupt) {
			corruption = err
		}
		for id, base := range bases {
			if err != nil || mayReadBelowBase(header, id, base) {
				return false
			}
		}
		return true
	})
	if count == 0 {
		return 0, corruption
	}
	return firstHeight + uint64(count) - 1, corruption
}

// mayReadBelowBase relies on a read making its entry fresh, so a block from well after the base's scheduling has a lower entry only if it reads nothing.
func mayReadBelowBase(header *ledger.Header, dependency ledger.CollectionID, base *wire.Snapshot) bool {
	position, _ := header.GetVector().FindPosition(dependency)
	return position < base.Base.Position && header.TimestampNs <= base.Base.TimestampNs+2*int64(ledger.MaxClockError)
}
