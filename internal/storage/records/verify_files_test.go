package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func selectEveryFile(string) bool { return true }

// flipBit returns a copy of backend with a changed bit in the file with name.
func flipBit(t *testing.T, backend *memorykv.Store, name string, offset int64) *memorykv.Store {
	damaged, file := backend.Clone(), require.Value(backend.GetFiles().Open(name))
	content := files.ReadDamagedRange(file, 0, file.GetSize())
	content[offset] ^= 1
	require.NoError(t, require.Value(damaged.GetFiles().Create(name)).Append(content))
	return damaged
}

func TestVerifyFilesFindsDamagedChunkFile(t *testing.T) {
	backend := memorykv.New()
	require.Value(NewStore(backend).InstallGenesisRecords(1, []GenesisRecord{{Key: []byte("key"), Value: []byte("value")}}))
	require.NoError(t, VerifyFiles(backend, selectEveryFile))
	for _, number := range []uint64{chunkListFile, chunkBoundsFile} {
		damaged := flipBit(t, backend, newFileSeries(kindChunks, 1).formatName(number), files.FrameHeaderBytes)
		require.ErrorIs(t, VerifyFiles(damaged, selectEveryFile), kv.ErrCorrupt)
	}
}

// A backup accepts damage to dropped bundles, and to the unsynced end of the value log. An earlier backup has synced what it holds.
func TestDamageThatVerifyFilesAcceptsLosesNoSyncedBlock(t *testing.T) {
	const firstKeptHeight, syncedHeight, lastHeight = 20, 30, 33
	backend, temporaryDirectory := memorykv.New(), t.TempDir()
	store := NewStoreWithLimits(backend, tinyLimits)
	for height := uint64(1); height <= lastHeight; height++ {
		require.NoError(t, modelBatch{height, true}.writeBatch(store, int(height)))
		if height == syncedHeight {
			require.NoError(t, store.Sync(testCollection))
			require.NoError(t, store.DropBundlesBefore(testCollection, firstKeptHeight))
		}
	}
	for _, kind := range []string{kindValues, kindBundles} {
		acceptedCount := 0
		for _, name := range require.Value(backend.GetFiles().List(kind)) {
			for offset := int64(0); offset < require.Value(backend.GetFiles().Open(name)).GetSize(); offset += 37 {
				damaged := flipBit(t, backend, name, offset)
				if VerifyFiles(damaged, selectEveryFile) != nil {
					continue
				}
				acceptedCount++
				reopened := NewReadOnlyStore(damaged, temporaryDirectory)
				for height := uint64(1); height <= syncedHeight; height++ {
					_, hasBlock, blockError := reopened.GetBlock(testCollection, height)
					_, hasBundle, bundleError := reopened.GetBundle(testCollection, height)
					if !hasBlock || !hasBundle && height >= firstKeptHeight || bundleError != nil {
						t.Fatalf("after accepted damage at offset %d of %s, block %d has the errors %v and %v", offset, name, height, blockError, bundleError)
					}
				}
			}
		}
		if acceptedCount == 0 {
			t.Errorf("no damage to a file of kind %s was accepted", kind)
		}
	}
}
