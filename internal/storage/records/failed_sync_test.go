package records

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

func TestBatchesOfFailedSyncAreDurableAfterNextProcessSyncs(t *testing.T) {
	for syncedCount := range 8 {
		for laterCount := range 2 {
			r := &crashRun{t: t, random: rand.New(rand.NewPCG(1, 2)), diskState: diskState{disk: memorykv.New()}}
			require.Value(NewStore(r.disk).InstallGenesisRecords(testCollection, generateGenesis()))
			writeBatches := func(count int) {
				for range count {
					r.writeBatch(modelBatch{uint64(len(r.batches) + 1), true})
				}
			}
			r.store = NewStoreWithLimits(r.disk, tinyLimits)
			writeBatches(syncedCount)
			require.NoError(t, r.store.Sync(testCollection))
			writeBatches(1)
			r.disk.SetSyncError(syscall.EIO)
			require.ErrorIs(t, r.store.Sync(testCollection), syscall.EIO)
			// Store.Sync returns at the bundle log's error.
			require.ErrorIs(t, r.store.findCollection(testCollection).log.syncEnd(), syscall.EIO)
			r.disk.SetSyncError(nil)

			r.syncedCount = syncedCount
			r.openStore()
			if count := countStoredBatches(t, r.store); count != len(r.batches) {
				t.Fatalf("the restart kept %d batches, expected %d", count, len(r.batches))
			}
			writeBatches(laterCount)
			require.NoError(t, r.store.Sync(testCollection))
			r.syncedCount = len(r.batches)
			r.checkPowerLoss()
		}
	}
}
