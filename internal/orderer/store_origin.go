package orderer

import (
	"bytes"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// CheckStoreOrigin returns kv.ErrForeignStore if the stored block 1 of a collection follows another descriptor.
func CheckStoreOrigin(store kv.Store, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		entry, found, err := store.Get(buildKey(keyCommit, collection.ID), 1)
		if err != nil {
			return err
		}
		var header wire.Header
		if err := header.UnmarshalVTUnsafe(entry.Value); err != nil {
			return markCorrupt(err)
		}
		if found && !bytes.Equal(header.ParentHash, collection.GenesisHash[:]) {
			return fmt.Errorf("%w: block 1 of collection %q follows another descriptor", kv.ErrForeignStore, collection.Name)
		}
	}
	return nil
}

// CheckStoredCollections returns kv.ErrForeignStore if store has blocks, but no state of a collection in directory.
func CheckStoredCollections(store kv.Store, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		for _, kind := range []byte{keyCommit, keyVotingRecord} {
			if _, found, err := store.Get(buildKey(kind, collection.ID), kv.LatestVersion); err != nil || found {
				return err
			}
		}
	}
	hasBlocks := false
	err := store.Scan([]byte{keyCommit}, []byte{keyCommit + 1}, func(kv.Entry) bool {
		hasBlocks = true
		return false
	})
	if hasBlocks {
		return fmt.Errorf("%w: it has only other collections", kv.ErrForeignStore)
	}
	return err
}

// CheckStoredCluster returns kv.ErrForeignStore if store has a checkpoint, or a vote for one, of another cluster.
func CheckStoredCluster(store kv.Store, directory *ledger.Directory, cluster ledger.ClusterID) error {
	for _, collection := range directory.Collections {
		for _, kind := range []byte{keyCheckpoint, keyCheckpointVote} {
			entry, _, err := store.Get(buildKey(kind, collection.ID), 0)
			if err != nil {
				return err
			}
			var proof wire.StableCheckpoint
			var statement wire.Statement
			if proof.UnmarshalVT(entry.Value) == nil && statement.UnmarshalVT(proof.Statement) == nil && statement.Company != 0 &&
				(ledger.CompanyID(statement.Company) != cluster.Company || int(statement.Shard) != cluster.Shard) {
				return fmt.Errorf("%w: it has a checkpoint of shard %d of company %d", kv.ErrForeignStore, statement.Shard, statement.Company)
			}
		}
	}
	return nil
}
