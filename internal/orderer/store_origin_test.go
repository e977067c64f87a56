package orderer

import (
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
