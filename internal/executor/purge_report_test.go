package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func TestRestoreDropsNoPurgeThatAStoreKnows(t *testing.T) {
	const user, system = uint32(records.NamespaceUser), uint32(records.NamespaceSystem)
	backend, collection := memorykv.New(), &ledger.Collection{ID: scannedCollection}
	store, directory := records.NewStore(backend), &ledger.Directory{Collections: []*ledger.Collection{collection}}
	require.Value(store.InstallGenesisRecords(scannedCollection, nil))
	// Each block also deletes a key, and the even ones purge another.
	for height := uint64(1); height <= 5; height++ {
		writes := []*wire.RecordWrite{{Namespace: user, Key: []byte("deleted"), Deleted: true}}
		if key := fmt.Append(nil, "purged", height); height%2 == 0 {
			hash := ledger.ComputeHash("purged key", key)
			writes = append(writes, &wire.RecordWrite{Namespace: user, Key: key, Deleted: true},
				&wire.RecordWrite{Namespace: system, Key: append([]byte("p"), hash[:]...)}, &wire.RecordWrite{Namespace: system, Key: []byte("p")})
		}
		storeBlock(t, store, height, height, writes...)
	}
	require.NoError(t, store.Sync(scannedCollection))
	var listed string
	for _, purge := range require.Value(ReportCollection(store, directory, collection)).Purges {
		listed += fmt.Sprintf("%s@%d ", purge.Key, purge.Position)
	}
	if listed != "purged4@4 purged2@2 " {
		t.Errorf("the report lists %q", listed)
	}
	for _, test := range []struct {
		lastPosition, reportedPosition uint64
		isValid                        bool
	}{{4, 0, true}, {3, 0, false}, {1, 2, false}, {1, 4, true}} {
		collection.Restarts = ledger.Restarts{{Height: test.lastPosition, LastPosition: test.lastPosition}}
		plan := &wire.CollectionPlan{Collection: scannedCollection, Restart: &wire.Block{}, ReportedPurgePosition: test.reportedPosition}
		if err := CheckRestorePlan(backend, directory, plan); (err == nil) != test.isValid {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
