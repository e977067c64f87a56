package records

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestMergeFreesCachedPartsOfItsInputs(t *testing.T) {
	store := NewStoreWithLimits(memorykv.New(), Limits{MemtableBytes: 4 << 10, TableCacheBytes: 1 << 30})
	for position := uint64(1); position <= 1000; position++ {
		previousBytes := store.tableCache.GetUsedBytes()
		putWrites(t, store, testCollection, position,
			&wire.RecordWrite{Namespace: uint32(NamespaceUser), Key: fmt.Append(nil, "key", position), Position: position, Data: make([]byte, 200)})
		if finishMaintenance(t, store); store.tableCache.GetUsedBytes() < previousBytes {
			return
		}
		require.Value(store.GetRecord(testCollection, NamespaceUser, []byte("key1"), kv.LatestVersion))
	}
	t.Errorf("the cache has only grown, to %d bytes", store.tableCache.GetUsedBytes())
}
