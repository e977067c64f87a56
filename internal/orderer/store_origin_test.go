package orderer

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestLogOfAnotherDescriptorIsRefused(t *testing.T) {
	collection := &ledger.Collection{ID: 1, GenesisHash: ledger.Hash{1}}
	store, directory := memorykv.New(), &ledger.Directory{Collections: []*ledger.Collection{collection}}
	var batch kv.Batch
	batch.Set(buildKey(keyCommit, collection.ID), 1, wire.Encode(&wire.Header{Height: 1, ParentHash: collection.GenesisHash[:]}))
	require.NoError(t, store.Apply(&batch))
	require.NoError(t, CheckStoreOrigin(store, directory))
	collection.GenesisHash = ledger.Hash{2}
	require.ErrorIs(t, CheckStoreOrigin(store, directory), kv.ErrForeignStore)
}

// An old configuration lacks the key of a replaced orderer. kv.ErrCorrupt would make the daemon discard the intact store.
func TestUnverifiableStoredCheckpointIsNoCorruption(t *testing.T) {
	c := startCluster(t)
	index, store := c.subject.self.Index(), memorykv.New()
	statement := &wire.Statement{
		Collection: uint64(c.subject.collection.ID), Company: uint32(ownCluster.Company), Shard: uint32(ownCluster.Shard),
		Sequence: 1, Height: 1, StateMac: make([]byte, len(ledger.Hash{})),
	}
	proof := &wire.StableCheckpoint{Statement: wire.Encode(statement)}
	for signer := range 2 {
		proof.Attestations = append(proof.Attestations, &wire.Signature{Signer: uint32(ownCluster.Orderer(signer)), Signature: make([]byte, 64)})
	}
	var batch kv.Batch
	batch.Set(buildKey(keyCheckpoint, c.subject.collection.ID), 0, wire.Encode(proof))
	require.NoError(t, errors.Join(InitializeStore(store, c.Directory), store.Apply(&batch)))
	if _, err := New(c.subject.env, c.configs[index], c.Directory, store); err == nil || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("error is %v, expected one that is no corruption", err)
	}
}

// Version 0.1.0 recorded no owner, and a voting record names no cluster.
func TestKnownBugStoreWithoutCheckpointFitsAnyShard(t *testing.T) {
	store, directory := memorykv.New(), &ledger.Directory{Collections: []*ledger.Collection{{ID: 1}}}
	var batch kv.Batch
	batch.Set(buildKey(keyVotingRecord, 1), 0, wire.Encode(&wire.VotingRecord{Term: 2}))
	require.NoError(t, store.Apply(&batch))
	var violation error
	if CheckStoredCluster(store, directory, ledger.ClusterID{Company: 1}) == nil &&
		CheckStoredCluster(store, directory, ledger.ClusterID{Company: 1, Shard: 1}) == nil {
		violation = errors.New("orderers of two shards accept the same voting record")
	}
	require.ExpectFailure(t, violation)
}
