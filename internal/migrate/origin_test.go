package migrate

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// The store has one block, without a bundle that would name its cluster.
func TestStoreOfAnotherDescriptorIsForeign(t *testing.T) {
	own := &ledger.Collection{ID: 1, GenesisHash: ledger.Hash{1}}
	disk, c := memorykv.New(), conversion{collection: uint64(own.ID)}
	var batch kv.Batch
	batch.Set(c.buildKey(format1ChunkList), 0, nil)
	batch.Set(c.buildKey(format1Block), 1, wire.Encode(&wire.BlockRecord{Header: wire.Encode(&wire.Header{Height: 1, ParentHash: own.GenesisHash[:]})}))
	require.NoError(t, disk.Apply(&batch))
	for name, collection := range map[string]*ledger.Collection{
		"own": own, "another ID": {ID: 2, GenesisHash: own.GenesisHash}, "another descriptor": {ID: own.ID, GenesisHash: ledger.Hash{2}},
	} {
		err := CheckRecordOrigin(t.Context(), disk, &ledger.Directory{Collections: []*ledger.Collection{collection}}, ledger.ClusterID{}, nil)
		if collection == own {
			require.NoError(t, err)
		} else if !errors.Is(err, kv.ErrForeignStore) {
			t.Errorf("%s: got the error %v, expected %v", name, err, kv.ErrForeignStore)
		}
	}
}
