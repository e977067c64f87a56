package executor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// A restart abandons the purges after its block, and so makes their records readable again. The operator repeats those that a store knows.

// maxReportedPurgeCount bounds the keys of one collection in a report, apart from those of one further transaction.
const maxReportedPurgeCount = 10_000

// reportPurges sets the purges of report to those of all stored blocks. It omits those that a base
// has absorbed, since no restore returns to before them.
func reportPurges(store *records.Store, collection *ledger.Collection, report *wire.CollectionReport) error {
	report.Purges, report.OmittedPurgePosition = nil, 0
	progress, err := ReadProgress(store, collection.ID)
	if err != nil {
		return err
	}
	loader := apply.Loader{Store: store, Collection: collection.ID}
	if last, err := loader.LoadLastPurge(progress.Position); err != nil || last == 0 {
		return err
	}
	base := store.GetBase(report.Collection)
	var positions []uint64
	if err := loader.VisitPurgePositions(progress.Position, func(position uint64) {
		if position > max(base.GetPosition(), collection.GetGenesisPosition()) {
			positions = append(positions, position)
		}
	}); err != nil {
		return err
	}
	slices.Sort(positions)
	for _, position := range slices.Backward(slices.Compact(positions)) {
		if len(report.Purges) >= maxReportedPurgeCount {
			report.OmittedPurgePosition = position
			break
		}
		record, err := loadRecordOfPosition(store, report.Collection, max(base.GetHeight()+1, collection.GetFirstHeight()), progress.Height, position)
		if err != nil {
			return err
		}
		for _, write := range record.Writes {
			if write.Position != position || records.Namespace(write.Namespace) != records.NamespaceUser {
				continue
			}
			if purgePosition, err := loader.LoadPurge(write.Key, progress.Position); err != nil {
				return err
			} else if purgePosition == position {
				report.Purges = append(report.Purges, &wire.PurgedKey{Key: write.Key, Position: position})
			}
		}
	}
	return nil
}

// loadRecordOfPosition returns the record of the block among the heights firstHeight to lastHeight that has position.
func loadRecordOfPosition(store *records.Store, collection, firstHeight, lastHeight, position uint64) (_ *wire.BlockRecord, err error) {
	count := sort.Search(int(lastHeight+1-min(firstHeight, lastHeight+1)), func(offset int) bool {
		var record wire.BlockRecord
		var header wire.Header
		encoded, _, readErr := store.GetBlockWithoutWrites(collection, firstHeight+uint64(offset))
		err = cmp.Or(err, readErr, record.UnmarshalVTUnsafe(encoded), ledger.DecodeHeaderFields(&header, record.Header))
		return header.FirstPosition > position
	})
	if err != nil || count == 0 {
		return nil, cmp.Or(err, fmt.Errorf("no stored block has the purge at position %d", position))
	}
	record := &wire.BlockRecord{}
	encoded, _, err := store.NewBlockReader(collection).GetBlock(firstHeight + uint64(count) - 1)
	return record, errors.Join(err, record.UnmarshalVT(encoded))
}

// checkLostPurges returns an error if a restart abandons a purge in store that no report has shown to the plan.
// A report of version 0.3.0 lists no purge.
func checkLostPurges(store *records.Store, collection *ledger.Collection, plan *wire.CollectionPlan) error {
	if len(collection.Restarts) == 0 {
		return nil
	}
	progress, err := ReadProgress(store, collection.ID)
	if err != nil {
		return err
	}
	position, err := apply.Loader{Store: store, Collection: collection.ID}.LoadLastPurge(progress.Position)
	if errors.Is(err, records.ErrHistoryMissing) {
		return nil // Such a store has no complete state, and yields no report.
	}
	isLost := collection.Restarts.IsLost(position) || plan.Restart != nil && position > collection.Restarts.GetLast().GetLastPosition()
	if err == nil && isLost && position > plan.ReportedPurgePosition {
		err = fmt.Errorf("the restore would undo the purge at position %d, which no report lists; run \"cordon node report\" on this executor, and add that report", position)
	}
	return err
}
