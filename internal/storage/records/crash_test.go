package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// diskState is a disk with what was written to it.
type diskState struct {
	disk              *memorykv.Store
	batches           []modelBatch
	syncedCount       int
	firstBundleHeight uint64
}

// crashRun checks a power loss before every write and sync, and sometimes continues from one.
type crashRun struct {
	t      *testing.T
	random *rand.Rand
	diskState
	store *Store
	// crashed is the result of a recent power loss.
	crashed diskState
}

func (r *crashRun) openStore() {
	r.store = NewStoreWithLimits(&kvtest.ObservedStore{Store: r.disk, BeforeWrite: r.checkPowerLoss}, tinyLimits)
}

func (r *crashRun) checkPowerLoss() {
	clone := r.disk.Clone()
	clone.Crash(r.random.IntN(clone.CountUnsyncedBatches() + 1))
	store := NewStoreWithLimits(clone, tinyLimits)
	count := countStoredBatches(r.t, store)
	if count < r.syncedCount || count > len(r.batches) {
		r.t.Fatalf("a crash kept %d batches, expected %d to %d", count, r.syncedCount, len(r.batches))
	}
	require.NoError(r.t, checkStore(store, r.batches[:count], r.firstBundleHeight, r.random, 2))
	if count > 0 {
		require.NoError(r.t, r.batches[count-1].checkBatch(store, r.firstBundleHeight))
	}
	if r.random.IntN(4) == 0 {
		r.crashed = diskState{clone, slices.Clone(r.batches[:count]), count, r.firstBundleHeight}
	}
}

func (r *crashRun) writeBatch(batch modelBatch) {
	r.batches = append(r.batches, batch)
	require.NoError(r.t, batch.writeBatch(r.store, len(r.batches)))
}

func (r *crashRun) runStep() {
	var height uint64
	for _, batch := range r.batches {
		if batch.hasBundle {
			height = batch.height
		}
	}
	switch percentile := r.random.IntN(100); {
	case percentile < 20:
		r.writeBatch(modelBatch{height + 1, true})
	case percentile < 23:
		// A state transfer stores later blocks in descending order, and they may be executed all the same.
		for offset := range uint64(3) {
			r.writeBatch(modelBatch{height + 5 - offset, false})
		}
	case percentile < 27:
		require.NoError(r.t, r.store.Sync(testCollection))
		r.syncedCount, r.firstBundleHeight = len(r.batches), max(height, 3)-3
		require.NoError(r.t, r.store.DropBundlesBefore(testCollection, r.firstBundleHeight))
	case percentile < 28:
		r.openStore() // The process was killed.
	case percentile < 30 && r.crashed.disk != nil:
		r.diskState, r.crashed = r.crashed, diskState{}
		r.openStore()
	case percentile < 40:
		require.NoError(r.t, checkStore(r.store, r.batches, r.firstBundleHeight, r.random, 60))
	default:
		require.NoError(r.t, r.store.Maintain())
	}
}

func TestStoreMatchesModelWithCrashAtEveryStep(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &crashRun{t: t, random: rand.New(rand.NewPCG(seed, 2)), diskState: diskState{disk: memorykv.New()}}
			require.Value(NewStore(r.disk).InstallGenesisRecords(testCollection, generateGenesis()))
			for r.openStore(); len(r.batches) < 120; {
				r.runStep()
			}
			r.writeBatch(modelBatch{height: 1})
			finishMaintenance(t, r.store)
			tableCount, runs := 0, r.store.findCollection(testCollection).view.Load().runs
			for _, run := range runs {
				tableCount += len(run.tables)
			}
			if names := require.Value(r.disk.GetFiles().List("index")); len(names) != tableCount || runs[len(runs)-1].Level < 2 {
				t.Errorf("%d files hold %d tables up to level %d, expected no others and level 2", len(names), tableCount, runs[len(runs)-1].Level)
			}
		})
	}
}
