package orderer

import (
	"errors"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// InitializeStore calls InitializeCollections for every collection of directory.
func InitializeStore(store kv.Store, directory *ledger.Directory) error {
	var ids []ledger.CollectionID
	for _, collection := range directory.Collections {
		ids = append(ids, collection.ID)
	}
	return InitializeCollections(store, ids)
}

// InitializeCollections records that the orderer has never voted in the collections, except in those
// that have a voting record. Provisioning asserts that once: without it, an orderer assumes that it lost votes.
func InitializeCollections(store kv.Store, ids []ledger.CollectionID) error {
	var batch kv.Batch
	for _, id := range ids {
		key := buildKey(keyVotingRecord, id)
		if _, found, err := store.Get(key, 0); err != nil {
			return err
		} else if !found {
			batch.Set(key, 0, wire.Encode(&wire.VotingRecord{Term: 1}))
		}
	}
	return errors.Join(store.Apply(&batch), store.Sync())
}

// DiscardVotes deletes the voting records of a restored store, which lacks the votes that were cast
// after its backup. It also deletes the stable checkpoints, so that catchUp fetches the
// current ones. The orderer then recovers as after a lost disk, but keeps its blocks.
func DiscardVotes(store kv.Store) error {
	var batch kv.Batch
	batch.DeleteRange([]byte{keyVotingRecord}, kv.GetPrefixEnd([]byte{keyVotingRecord}))
	batch.DeleteRange([]byte{keyCheckpoint}, kv.GetPrefixEnd([]byte{keyCheckpoint}))
	batch.DeleteRange([]byte{keyCheckpointVote}, kv.GetPrefixEnd([]byte{keyCheckpointVote}))
	return errors.Join(store.Apply(&batch), store.Sync())
}

// HasUsedVotingRecords reports whether an orderer has run on store, and would trust one of its voting records.
// It is false for a provisioned store, and for a restored one.
func HasUsedVotingRecords(store kv.Store) (bool, error) {
	hasRun, hasTrustedRecord := false, false
	blockErr := store.Scan([]byte{keyCommit}, kv.GetPrefixEnd([]byte{keyCommit}), func(kv.Entry) bool {
		hasRun = true
		return false
	})
	err := store.Scan([]byte{keyVotingRecord}, kv.GetPrefixEnd([]byte{keyVotingRecord}), func(entry kv.Entry) bool {
		if record := new(wire.VotingRecord); record.UnmarshalVT(entry.Value) == nil && !record.Recovering {
			hasRun, hasTrustedRecord = hasRun || len(record.VotedHash) > 0, true
		}
		return true
	})
	return hasRun && hasTrustedRecord, errors.Join(blockErr, err)
}

// MarkVotesCopied durably sets VotingRecord.Copied in every voting record of store that is not recovering anyway.
func MarkVotesCopied(store kv.Store) error {
	var batch kv.Batch
	err := store.Scan([]byte{keyVotingRecord}, kv.GetPrefixEnd([]byte{keyVotingRecord}), func(entry kv.Entry) bool {
		// The orderer reports a record that it cannot decode.
		if record := new(wire.VotingRecord); record.UnmarshalVT(entry.Value) == nil && !record.Recovering {
			record.Copied = true
			batch.Set(entry.Key, 0, wire.Encode(record))
		}
		return true
	})
	if err != nil {
		return err
	}
	return errors.Join(store.Apply(&batch), store.Sync())
}
