package records

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestBlockReaderSharesReadsBetweenBlocks(t *testing.T) {
	const blockCount = 1000
	backend := &kvtest.ObservedStore{Store: memorykv.New()}
	store := NewStoreWithLimits(backend, Limits{MemtableBytes: 64 << 10, TableCacheBytes: 1 << 20})
	for height := uint64(1); height <= blockCount; height++ {
		require.NoError(t, modelBatch{height: height}.writeBatch(store, 1))
		finishMaintenance(t, store)
	}
	reader := store.NewBlockReader(testCollection)
	for _, stride := range []uint64{1, 7, 50} {
		backend.FileReadCount = 0
		for height := uint64(1); height <= blockCount+stride; height += stride {
			record, found, err := reader.GetBlock(height)
			require.NoError(t, err)
			if found != (height <= blockCount) || found && !bytes.Equal(record, wire.Encode(generateBlock(height))) {
				t.Fatalf("stride %d: block %d has %d bytes, found %t", stride, height, len(record), found)
			}
		}
		// Store.GetBlock takes four reads for each block.
		if backend.FileReadCount > blockCount {
			t.Errorf("stride %d: %d reads of files, expected at most %d", stride, backend.FileReadCount, blockCount)
		}
	}
}
