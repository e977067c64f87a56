package export

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// An executor that has installed the base could not export them.
func TestExportOmitsExpiredTombstones(t *testing.T) {
	store, point := records.NewStore(memorykv.New()), &wire.HorizonPoint{Height: 1, Position: 2}
	horizon := wire.Encode(&wire.VersionHorizon{Earliest: point, TombstoneExpiry: []*wire.HorizonPoint{point}})
	require.NoError(t, store.Update(1, func(batch *records.Batch) {
		batch.PutWrites(1, []*wire.RecordWrite{
			{Key: []byte("expired"), Position: 2, Deleted: true}, {Key: []byte("retained"), Position: 3, Deleted: true},
			{Namespace: uint32(records.NamespaceSystem), Key: []byte("h"), Position: 4, Data: horizon},
		})
	}))
	joinBlock := &ledger.Header{}
	joinBlock.FirstPosition = 5
	var positions []uint64
	require.NoError(t, VisitRecords(store, &ledger.Collection{ID: 1}, joinBlock, func(record records.GenesisRecord) error {
		if records.IsDeletionDigest(record) {
			positions = append(positions, record.Position)
		}
		return nil
	}))
	if !slices.Equal(positions, []uint64{3}) {
		t.Errorf("the export has deletions at positions %v, expected only 3", positions)
	}
}
