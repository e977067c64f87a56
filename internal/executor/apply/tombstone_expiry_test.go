package apply

import (
	"testing"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// In the dependency, position 1 writes the key, 2 deletes it, and 5 expires the tombstones through 3. The reader has format 4.
func TestDependencyReadOfDeletedKeyDoesNotDependOnInstalledBase(t *testing.T) {
	const dependency = 1
	store, key := records.NewStore(memorykv.New()), []byte("key")
	point := &wire.HorizonPoint{Height: 3, Position: 3}
	horizon := &wire.VersionHorizon{Earliest: point, TombstoneExpiry: []*wire.HorizonPoint{point}}
	require.NoError(t, store.Update(dependency, func(batch *records.Batch) {
		batch.PutWrites(1, []*wire.RecordWrite{{Key: key, Position: 1, Data: []byte("value")}, {Key: key, Position: 2, Deleted: true}})
		batch.PutWrites(5, []*wire.RecordWrite{{Namespace: uint32(records.NamespaceSystem), Key: horizonKey, Position: 5, Data: wire.Encode(horizon)}})
	}))
	requirePosition := func(readPosition, expected uint64, expectedError error) {
		t.Helper()
		state := Snapshot{Rules: ledger.Format4.GetRules(), Vector: ledger.Vector{Dependencies: []ledger.CollectionID{dependency}, DependencyPositions: []uint64{readPosition}}}
		list := plan.LoadList{Keys: []plan.Key{{Name: key, Space: plan.SpaceFirstDependency, Need: plan.NeedData}}}
		values, err := Loader{Store: store, Collection: 2}.loadValues(list, state)
		if require.ErrorIs(t, err, expectedError); err == nil && (values[0].Exists || values[0].Position != expected) {
			t.Errorf("the read at position %d returned %v, expected no record since position %d", readPosition, values[0], expected)
		}
	}
	requirePosition(4, 2, nil)
	requirePosition(5, 3, nil)
	installBase(store, dependency, &wire.Snapshot{Height: 3, Position: 3, ChunkCost: 512, Base: &wire.BaseOrigin{Height: 5, Position: 5, TombstoneExpiry: horizon.TombstoneExpiry}})
	requirePosition(5, 3, nil)
	for _, readPosition := range []uint64{1, 4} {
		requirePosition(readPosition, 0, records.ErrHistoryMissing)
	}
}
