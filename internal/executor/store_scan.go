package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ScanUnpurgedRecords visits the records as of position, except those that any block of store has purged since.
// No executor may use store. Position 0 selects the genesis.
func ScanUnpurgedRecords(ctx context.Context, store *records.Store, collection, position uint64, visit func(key, value []byte) error) error {
	progress, err := ReadProgress(store, ledger.CollectionID(collection))
	if err != nil {
		return err
	}
	if err := CheckStateIsStored(store, collection, position); err != nil {
		return err
	}
	if err := checkPositionNotLost(store, collection, progress.Height, position); err != nil {
		return err
	}
	if position == 0 {
		// The report of v0.3.0 has that position for an added member's genesis too.
		if position, err = findGenesisPosition(store, collection, progress.Height); err != nil {
			return err
		}
	}
	loader := apply.Loader{Store: store, Collection: ledger.CollectionID(collection)}
	lastPurgePosition, err := loader.LoadLastPurge(progress.Position)
	if err != nil {
		return err
	}
	var visitErr error
	err = store.ScanRecords(collection, records.NamespaceUser, nil, nil, position, func(key []byte, value records.Value) bool {
		var purgePosition uint64
		if lastPurgePosition > position {
			purgePosition, visitErr = loader.LoadPurge(key, progress.Position)
		}
		if visitErr = cmp.Or(visitErr, ctx.Err()); visitErr == nil && purgePosition <= position {
			visitErr = visit(key, value.Data)
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// CheckStateIsStored returns records.ErrIncomplete unless store can tell the state at position, which it had reached earlier.
// A state transfer can have replaced that state since, or have stored later blocks beside a genesis whose position only the first block shows.
func CheckStateIsStored(store *records.Store, collection, position uint64) error {
	progress, err := ReadProgress(store, ledger.CollectionID(collection))
	if err = cmp.Or(err, store.CheckComplete(collection)); err != nil {
		return err
	}
	if base := store.GetBase(collection); position < base.GetPosition() {
		return fmt.Errorf("a base at position %d has replaced position %d: %w", base.Position, position, records.ErrIncomplete)
	}
	if progress.Height > 0 && progress.Position < position {
		return fmt.Errorf("the intact blocks end at position %d, expected %d: %w", progress.Position, position, records.ErrIncomplete)
	}
	if progress.Height == 0 && store.MeasureLogBytes(collection) > 0 {
		return records.ErrIncomplete
	}
	return nil
}

// checkPositionNotLost returns an error if a restart in the log of store has abandoned position. lastHeight is that of its last block, or zero.
func checkPositionNotLost(store *records.Store, collection, lastHeight, position uint64) error {
	encoded, found, err := store.GetBlockWithoutWrites(collection, lastHeight)
	if err != nil || !found {
		return err
	}
	var record wire.BlockRecord
	var header wire.Header
	err = cmp.Or(record.UnmarshalVTUnsafe(encoded), ledger.DecodeHeaderFields(&header, record.Header))
	if err == nil && ledger.Restarts(header.Restarts).IsLost(position) {
		err = fmt.Errorf("it follows a restore that has abandoned position %d, so the backups are from before and after that restore", position)
	}
	return err
}

// findGenesisPosition returns a position after which store has exactly its genesis. lastHeight is that of its last block, or zero.
func findGenesisPosition(store *records.Store, collection, lastHeight uint64) (_ uint64, err error) {
	var first []byte
	sort.Search(int(lastHeight), func(offset int) bool {
		encoded, found, readErr := store.GetBlockWithoutWrites(collection, uint64(offset)+1)
		if err = errors.Join(err, readErr); found {
			first = encoded
		}
		return found
	})
	if err != nil || first == nil {
		return math.MaxInt64, err
	}
	var record wire.BlockRecord
	var header wire.Header
	if err := record.UnmarshalVTUnsafe(first); err != nil {
		return 0, err
	}
	err = ledger.DecodeHeaderFields(&header, record.Header)
	return header.FirstPosition - 1, err
}
