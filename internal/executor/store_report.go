package executor

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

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

// ReportBackupLimits is ReportRestoreLimits for a backup. It returns records.ErrIncomplete if no block of report has passed
// a dependency's fetched base, so that a store from which no restore can resume replaces no backup.
func ReportBackupLimits(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, report *wire.CollectionReport) error {
	// The base may be fetched or released meanwhile.
	earlierError := checkBasesAreReleased(store, collection.Supersets)
	if err := ReportRestoreLimits(store, directory, collection, report); err != nil || report.MinResumeHeight < max(report.Height, 1) {
		return err
	}
	return errors.Join(earlierError, checkBasesAreReleased(store, collection.Supersets))
}

func checkBasesAreReleased(store *records.Store, ids []ledger.CollectionID) error {
	for _, id := range ids {
		if history, err := store.ReadHistoryState(uint64(id)); err != nil {
			return err
		} else if base := history.GetGap().GetSnapshot(); base.GetBase() != nil && history.ReleasedHeight < base.Height {
			return fmt.Errorf("the fetched base at block %d of a dependency is not released: %w", base.Height, records.ErrIncomplete)
		}
	}
	return nil
}

// findMinResumeHeight returns CollectionReport.MinResumeHeight.
// Discarding the blocks after that height or a later one does not raise the result.
func findMinResumeHeight(store *records.Store, directory *ledger.Directory, collection *ledger.Collection) (uint64, error) {
	ownBase, err := store.ReadBase(uint64(collection.ID))
	if err != nil {
		return 0, err
	}
	minHeight, bases := ownBase.GetBase().GetHeight(), map[ledger.CollectionID]dependencyBase{}
	for _, id := range collection.Supersets {
		if history, err := store.ReadHistoryState(uint64(id)); err != nil {
			return 0, err
		} else if base := history.GetGap().GetSnapshot(); base.GetBase() != nil {
			reader := newStoreReader(store, directory, directory.FindCollection(id))
			last, lastErr := reader.loadLastHeader()
			scheduling, err := reader.loadHeaderOrGenesis(base.Base.Height)
			if err = errors.Join(lastErr, err); err != nil {
				return 0, err
			}
			bases[id] = dependencyBase{reader, base, history, scheduling, last}
		}
	}
	if len(bases) == 0 {
		return minHeight, nil
	}
	height, err := newStoreReader(store, directory, collection).findLastReadBelowBases(bases, max(minHeight+1, collection.GetFirstHeight()))
	return max(minHeight, height), err
}

// dependencyBase is the installed base of a dependency, and the state that holds it.
type dependencyBase struct {
	reader  *worker
	base    *wire.Snapshot
	history *wire.HistoryState
	// scheduling is the header that scheduled the base, and last the last one. The genesis replaces one that the store lacks.
	scheduling, last *ledger.Header
}

// wasUnreadableBy reports whether the dependent of header could not read the collection once the base was scheduled.
func (d dependencyBase) wasUnreadableBy(header *ledger.Header) bool {
	return d.scheduling.Height == d.base.Base.Height && !slices.ContainsFunc(header.ListMembers(), func(owner ledger.CompanyID) bool {
		d.reader.cluster.Company = owner
		return d.reader.mayBeReadAfter(header, d.scheduling)
	})
}

// mayBeReadBelowBy reports whether a dependent's header, whose entry is below the base, may read that entry.
// dependentLast ends the dependent's log.
func (d dependencyBase) mayBeReadBelowBy(header, dependentLast *ledger.Header) bool {
	// The stored heights are late after a restart, and absent until a fetched base is released, so that they would refuse intact
	// backups. The timestamps order the two logs unless one of them shows that a clock has stepped back.
	isFollowing := isAfterScheduling(header, dependentLast, d.last, d.base)
	if isFollowing && d.last.ClockEra == 0 && header.ClockEra == dependentLast.ClockEra && d.wasUnreadableBy(header) {
		return false
	}
	for _, passed := range d.history.ReaderHeights {
		if passed.Reader == header.Collection && passed.BaseHeight >= d.base.Height {
			return header.Height <= passed.Height
		}
	}
	// No dependent is known to have passed a fetched base before its release. Version 0.3.0 released a base without storing
	// the heights. A read makes its entry fresh, so a block from after the scheduling has a lower entry only if it reads nothing.
	return d.history.ReleasedHeight < d.base.Height || !isFollowing
}

// newStoreReader returns a worker that can only load block records.
func newStoreReader(store *records.Store, directory *ledger.Directory, collection *ledger.Collection) *worker {
	return &worker{store: store, directory: directory, collection: collection, releases: &release.Builder{Directory: directory, Collection: collection}}
}

// loadLastHeader returns that of the last stored block, or the genesis if the store lacks it.
func (w *worker) loadLastHeader() (*ledger.Header, error) {
	progress, err := ReadProgress(w.store, w.collection.ID)
	if err != nil {
		return nil, err
	}
	return w.loadHeaderOrGenesis(progress.Height)
}

// loadHeaderOrGenesis returns the header at height, or the genesis if the store lacks it.
func (w *worker) loadHeaderOrGenesis(height uint64) (*ledger.Header, error) {
	record, err := w.loadRecordWithoutWrites(height)
	if errors.Is(err, kv.ErrCorrupt) {
		return nil, err
	} else if err != nil {
		return ledger.NewGenesisHeader(w.collection), nil //nolint:nilerr // A repair or a state transfer has yet to store the block.
	}
	return record.ParsedHeader, nil
}

// findLastReadBelowBases returns the highest stored height from firstHeight on whose block may read a dependency below
// its entry in bases, or zero. A block that the store lacks counts as such.
func (w *worker) findLastReadBelowBases(bases map[ledger.CollectionID]dependencyBase, firstHeight uint64) (_ uint64, corruption error) {
	progress, err := ReadProgress(w.store, w.collection.ID)
	last, lastErr := w.loadLastHeader()
	if err = errors.Join(err, lastErr); err != nil {
		return 0, err
	}
	// No descendant of a block that has passed the bases reads below them, so the search needs no monotonic timestamps.
	count := sort.Search(int(progress.Height+1-min(firstHeight, progress.Height+1)), func(offset int) bool {
		header, err := w.loadHeaderWithVector(firstHeight + uint64(offset))
		if errors.Is(err, kv.ErrCorrupt) {
			corruption = err
		}
		if err != nil {
			return false
		}
		for id, dependency := range bases {
			position, _ := header.GetVector().FindPosition(id)
			if position < dependency.base.Base.Position && dependency.mayBeReadBelowBy(header, last) {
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

// isAfterScheduling reports whether a dependent's header was proposed well after base was scheduled. dependentLast and
// dependencyLast end the two logs. In a log whose clock has stepped back, the log time converts a time to the clock of that last block.
func isAfterScheduling(header, dependentLast, dependencyLast *ledger.Header, base *wire.Snapshot) bool {
	proposedNs, scheduledNs := header.TimestampNs, base.Base.TimestampNs
	if header.ClockEra < dependentLast.ClockEra {
		proposedNs = min(proposedNs, header.GetLogTimeNs()-dependentLast.LogTimeOffsetNs)
	}
	if dependencyLast.ClockEra > 0 {
		scheduledNs = max(scheduledNs, int64(base.LogSeconds)*int64(time.Second)-dependencyLast.LogTimeOffsetNs)
	}
	return proposedNs > scheduledNs+2*int64(ledger.MaxClockError)
}
