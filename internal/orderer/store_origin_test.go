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

// buildFormat1Store returns v0.1.0's store of an orderer of cluster, with an empty block and then one with every shard's section.
func buildFormat1Store(t *testing.T, collection *ledger.Collection, shardCount int, cluster ledger.ClusterID) kv.Store {
	var batch kv.Batch
	seat := collection.Committee[cluster.Company-1]
	for height := uint64(1); height <= 2; height++ {
		header, block := &wire.Header{Height: height}, &wire.Block{}
		for shard := range shardCount {
			header.Sections = append(header.Sections, &wire.SectionSummary{TransactionCount: uint32(height - 1)})
			if origin := (ledger.ClusterID{Company: 1, Shard: shard}); height == 2 && (cluster == seat || shard == cluster.Shard) {
				block.Batches = append(block.Batches, wire.Encode(&wire.Batch{Origin: uint32(origin.Orderer(0)), Submissions: [][]byte{{1}}}))
			}
		}
		header.Sections = append(header.Sections, &wire.SectionSummary{})
		block.Header = wire.Encode(header)
		parsed := &ledger.Header{Header: wire.Header{Height: height}, Hash: ledger.ComputeHash("header", block.Header)}
		key := recordReader{collection: collection}.buildBlockKey(parsed)
		batch.Set(key, versionBlockContent, wire.Encode(block))
		if cluster == seat {
			batch.Set(key, versionBlockCertificate, wire.Encode(&wire.Votes{}))
		}
		batch.Set(buildKey(keyCommit, collection.ID), height, block.Header)
		attestations := []*wire.Signature{{Signer: uint32(seat.Orderer(0))}}
		batch.Set(buildKey(keyAttestations, collection.ID), height, wire.Encode(&wire.Delivery{Attestations: attestations}))
	}
	store := memorykv.New()
	require.NoError(t, store.Apply(&batch))
	return store
}

func TestStoreWithoutCheckpointFitsOnlyItsCluster(t *testing.T) {
	const shardCount = 3
	collection := &ledger.Collection{ID: 1, Committee: []ledger.ClusterID{{Company: 1}, {Company: 2}}}
	directory := &ledger.Directory{Collections: []*ledger.Collection{collection}}
	clusters := []ledger.ClusterID{{Company: 1}, {Company: 1, Shard: 1}, {Company: 1, Shard: 2}, {Company: 2}}
	for _, owner := range clusters {
		store := buildFormat1Store(t, collection, shardCount, owner)
		for _, cluster := range clusters {
			if err := CheckStoredCluster(store, directory, cluster); cluster == owner && err != nil || cluster != owner && !errors.Is(err, kv.ErrForeignStore) {
				t.Errorf("the store of cluster %v at cluster %v: the error is %v", owner, cluster, err)
			}
		}
	}
}

func TestVotesOfFormat1FitOnlyAnAttester(t *testing.T) {
	seat := ledger.ClusterID{Company: 1}
	collection := &ledger.Collection{ID: 1, Committee: []ledger.ClusterID{seat}}
	directory, store := &ledger.Directory{Collections: []*ledger.Collection{collection}}, buildFormat1Store(t, collection, 2, seat)
	setEntry := func(key []byte, version uint64, value []byte) {
		var batch kv.Batch
		batch.Set(key, version, value)
		require.NoError(t, store.Apply(&batch))
	}
	// Orderer 1 was restored from a backup of orderer 0, and then started.
	require.NoError(t, CheckStoredVoter(store, directory, seat.Orderer(1)))
	setEntry(buildKey(keyVotingRecord, 1), 0, wire.Encode(&wire.VotingRecord{Term: 1, Recovering: true}))
	require.NoError(t, CheckStoredVoter(store, directory, seat.Orderer(1)))

	setEntry(buildKey(keyVotingRecord, 1), 0, wire.Encode(&wire.VotingRecord{Term: 2}))
	require.ErrorIs(t, CheckStoredVoter(store, directory, seat.Orderer(1)), kv.ErrForeignStore)

	header, recovery := wire.Encode(&wire.Header{Height: 3}), wire.Encode(&wire.Batch{Origin: uint32(seat.Orderer(1)), RecoveryNonce: []byte{1}})
	key := recordReader{collection: collection}.buildBlockKey(&ledger.Header{Header: wire.Header{Height: 3}, Hash: ledger.ComputeHash("header", header)})
	setEntry(key, versionBlockContent, wire.Encode(&wire.Block{Header: header, Batches: [][]byte{recovery}}))
	setEntry(buildKey(keyCommit, 1), 3, header)
	require.NoError(t, errors.Join(CheckStoredVoter(store, directory, seat.Orderer(0)), CheckStoredVoter(store, directory, seat.Orderer(1))))
	require.ErrorIs(t, CheckStoredVoter(store, directory, seat.Orderer(2)), kv.ErrForeignStore)
}
