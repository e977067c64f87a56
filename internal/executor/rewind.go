package executor

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// CheckRestorePlan returns an error unless the store of a stopped executor is what plan relies on.
func CheckRestorePlan(backend kv.Store, directory *ledger.Directory, plan *wire.CollectionPlan) error {
	store, collection := records.NewStore(backend), directory.FindCollection(ledger.CollectionID(plan.Collection))
	minHeight, err := findMinResumeHeight(store, directory, collection)
	if err != nil {
		return err
	}
	if height := ledger.GetCheckpointHeight(plan.Checkpoint) - plan.SiblingLag; height < minHeight {
		return fmt.Errorf("the retention has deleted versions that the blocks after %d may read; restore this executor from an earlier backup", height)
	}
	if err := checkLostPurges(store, collection, plan); err != nil || plan.MinHeight == 0 {
		return err
	}
	stored, err := ReadProgress(store, collection.ID)
	if err == nil && stored.Height < plan.MinHeight {
		err = fmt.Errorf("the store ends at block %d, expected at least %d", stored.Height, plan.MinHeight)
	}
	return err
}

// ApplyRestorePlan lets a stopped executor resume from the checkpoint of plan. It may be repeated until the executor runs.
func ApplyRestorePlan(backend kv.Store, directory *ledger.Directory, plan *wire.CollectionPlan) error {
	store, collection := records.NewStore(backend), directory.FindCollection(ledger.CollectionID(plan.Collection))
	stored, err := ReadProgress(store, collection.ID)
	if err != nil {
		return err
	}
	// The restart may be that of an earlier plan, which this one has replaced before the executor ran.
	keptHeight, restart := ledger.GetCheckpointHeight(plan.Checkpoint), collection.Restarts.FindFirstAfter(stored.Position)
	if restart == nil && plan.Restart != nil {
		restart = collection.Restarts.GetLast()
	}
	canResume, err := canRepeatReleases(store, plan.Collection, keptHeight+1, stored.Height)
	if err != nil || canResume && restart == nil {
		return err
	}
	if restart != nil {
		if err := store.DiscardReplayTarget(plan.Collection); err != nil {
			return err
		}
		// Even then, an interrupted state transfer may have left abandoned blocks above the stored progress.
		if canResume && stored.Height <= restart.Height {
			keptHeight = max(keptHeight, stored.Height)
		}
		keptHeight = min(keptHeight, restart.Height)
		if err := checkKeptBlock(store, directory, collection, min(keptHeight, stored.Height)); err != nil {
			return err
		}
	}
	return records.DiscardBlocksAfter(backend, plan.Collection, keptHeight)
}

// checkKeptBlock returns kv.ErrSuperseded if the block at height follows a restart that the plan supersedes, so that the store is quarantined.
func checkKeptBlock(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, height uint64) error {
	encoded, found, err := store.GetBlockWithoutWrites(uint64(collection.ID), height)
	if errors.Is(err, records.ErrHistoryMissing) {
		return nil // The cut undoes that snapshot, and a state transfer verifies the remaining blocks.
	} else if err != nil || !found {
		return err
	}
	var record wire.BlockRecord
	if err = record.UnmarshalVTUnsafe(encoded); err == nil {
		_, err = directory.ParseHeader(collection, record.Header)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", kv.ErrSuperseded, err)
	}
	return nil
}

// canRepeatReleases reports whether store has its whole history, and the bundles that the filters will ask for.
func canRepeatReleases(store *records.Store, collection, firstHeight, lastHeight uint64) (found bool, err error) {
	found = store.GetHistoryGap(collection) == nil
	for height := firstHeight; found && height <= lastHeight; height++ {
		_, found, err = store.GetBundle(collection, height)
	}
	return found, err
}
