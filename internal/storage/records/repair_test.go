package records

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func TestDiscardingDamagedFileKeepsTheRest(t *testing.T) {
	entries, original := memorykv.New(), t.TempDir()
	store := NewStoreWithLimits(filesOnDisk{entries, original}, tinyLimits)
	require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
	var batches []modelBatch
	for height := range uint64(24) {
		finishMaintenance(t, store)
		batches = append(batches, modelBatch{height: height + 1})
		require.NoError(t, batches[height].writeBatch(store, len(batches)))
	}
	require.NoError(t, store.Sync(testCollection))
	previousCount := -1
	for _, name := range require.Value(damagetest.ListFiles(original)) {
		backend := filesOnDisk{entries.Clone(), t.TempDir()}
		require.NoError(t, os.CopyFS(backend.path, os.DirFS(original)))
		require.NoError(t, damagetest.NewBitFlip(50).Apply(filepath.Join(backend.path, name)))
		store = NewStoreWithLimits(backend, tinyLimits)
		file, found := FindDamagedFile(cmp.Or(store.Sync(testCollection), scrubAll(store)))
		if !found {
			t.Fatalf("the damage to %s was not located", name)
		}
		require.NoError(t, file.Discard(backend))

		store = NewStoreWithLimits(backend, tinyLimits)
		count, isRecovering := countStoredBatches(t, store), require.Value(store.IsRecovering(testCollection))
		isCountExpected := count == len(batches)
		if file.kind == kindValues {
			isCountExpected, previousCount = count > previousCount && count < len(batches), count
		}
		memtableCount := len(store.findCollection(testCollection).view.Load().memtables)
		if !isCountExpected || isRecovering != (file.kind != kindIndex) || memtableCount > maxMemtableCount {
			t.Errorf("without %s: %d batches in %d memtables, isRecovering %v", name, count, memtableCount, isRecovering)
		}
		require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
		for _, batch := range batches[count:] {
			require.NoError(t, batch.writeBatch(store, len(batches)))
		}
		require.NoError(t, cmp.Or(checkStore(store, batches, 0, rand.New(rand.NewPCG(1, 5)), 100), scrubAll(store)))
	}
}
