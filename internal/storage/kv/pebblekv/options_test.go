package pebblekv

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

// An orderer stores its headers as versions of one key. By default Pebble puts all but the newest in value blocks, which it
// buffers until their table is complete. maxGrowthRatio is BenchmarkMemory's limit for the whole resident peak.
func TestCompactionBufferDoesNotGrowWithLogHeight(t *testing.T) {
	const blockCount, headerBytes, maxGrowthRatio = 1024, 300, 1.1
	options := LogOptions()
	options.FileSystem, options.DisablesCompactions = vfs.NewMem(), true
	store := openTestStore(t, "/node/store", options)
	defer func() { require.NoError(t, store.Close()) }()
	var height uint64
	var bufferedBytes [2]uint64
	for index := range bufferedBytes {
		var batch kv.Batch
		for range blockCount {
			height++
			batch.Set([]byte("commit"), height, make([]byte, headerBytes))
		}
		batch.Set([]byte("voting-record"), 0, nil)
		require.NoError(t, store.Apply(&batch))
		require.NoError(t, store.database.Compact(t.Context(), appendPrefix(nil, []byte("a")), appendPrefix(nil, []byte("z")), false))
		tablesByLevel, err := store.database.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		for _, table := range slices.Concat(tablesByLevel...) {
			bufferedBytes[index] = max(bufferedBytes[index], table.Properties.ValueBlocksSize)
		}
	}
	if float64(bufferedBytes[1]) > maxGrowthRatio*float64(bufferedBytes[0]) {
		t.Errorf("one table's value blocks grew from %d to %d bytes at height %d, expected a ratio of at most %v",
			bufferedBytes[0], bufferedBytes[1], height, maxGrowthRatio)
	}
}
