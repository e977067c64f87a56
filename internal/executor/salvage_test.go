package executor

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
)

// damageAndRepair stops an executor, and overwrites 512 bytes at percent of the first file of a kind in the collection
// "all". It then repairs the store as the daemon does.
func (w *world) damageAndRepair(id ledger.NodeID, kind string, percent int) {
	w.network.FindHost(id).Crash()
	directory := w.stores[id].GetFiles()
	name := require.Value(directory.List(fmt.Sprintf("%s-%016x", kind, uint64(w.all.collection.ID))))[0]
	original := require.Value(directory.Open(name))
	content := make([]byte, original.GetSize())
	require.NoError(w.t, original.ReadAt(content, 0))
	for index := range 512 {
		content[len(content)*percent/100+index] ^= 0x55
	}
	damaged := require.Value(directory.Create(name))
	file, _ := records.FindDamagedFile(files.NewCorruptionError(name, "damaged by the test"))
	require.NoError(w.t, errors.Join(damaged.Append(content), damaged.Sync(), file.Discard(w.stores[id])))
}

// quarantineStore requires that id is of shard 0, and that the last executor of that shard runs.
func (w *world) quarantineStore(id ledger.NodeID) {
	successor := memorykv.New()
	for _, log := range []*testLog{w.all, w.private} {
		isGenesisRoot := w.findPipeline(getExecutorID(0, 2), log).worker.isGenesisRoot
		require.NoError(w.t, records.NewStore(successor).Salvage(w.stores[id].GetFiles(), uint64(log.collection.ID), isGenesisRoot))
	}
	w.stores[id] = successor
}

// restartFirstShard restarts the executors of shard 0, the last one with an empty disk.
func (w *world) restartFirstShard() {
	w.stores[getExecutorID(0, 2)] = memorykv.New()
	for index := range 3 {
		w.network.FindHost(getExecutorID(0, index)).Restart()
	}
}

func (w *world) checkRecoveryOfFirstShard() {
	w.restartFirstShard()
	w.waitUntilIdle()
	w.commitRandomBlocks(40)
	w.checkAgainstModel()
	for id, store := range w.stores {
		if names := require.Value(store.GetFiles().List("salvaged")); len(names) > 0 {
			w.t.Fatalf("%s still has %v after its recovery", id, names)
		}
	}
}

func TestTwoDamagedStoresAndOneEmptyDiskLoseNothing(t *testing.T) {
	for _, kind := range []string{"values", "genesis"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t, getCheckpointFixture(), 1, maker)
			w.commitRandomBlocks(120)
			w.waitUntilIdle()
			w.damageAndRepair(getExecutorID(0, 0), kind, 0)
			w.damageAndRepair(getExecutorID(0, 1), kind, 70)
			w.checkRecoveryOfFirstShard()
		})
	}
}

func TestFilesOfQuarantinedStoreRestoreTheCluster(t *testing.T) {
	w, id := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	w.commitRandomBlocks(120)
	w.waitUntilIdle()
	w.quarantineStore(id)
	w.stores[getExecutorID(0, 1)] = memorykv.New()
	w.checkRecoveryOfFirstShard()
}

func TestChunkWithDifferentDamageOnEveryExecutorIsRecovered(t *testing.T) {
	for name, isQuarantined := range map[string]bool{"repaired": false, "quarantined": true} {
		t.Run(name, func(t *testing.T) {
			w, emptied := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 2)
			w.waitUntilIdle()
			for index, percent := range []int{0, 15} {
				if w.damageAndRepair(getExecutorID(0, index), "genesis", percent); isQuarantined {
					w.quarantineStore(getExecutorID(0, index))
				}
			}
			w.restartFirstShard()
			w.network.RunFor(time.Minute)
			if status := w.getStatus(emptied, "all"); status.WaitingFor != "" {
				t.Fatalf("%s waits for %s", emptied, status.WaitingFor)
			}
			w.commitRandomBlocks(40)
			w.checkAgainstModel()
		})
	}
}

func TestSalvageShrinksWhileItsBlocksAreFetched(t *testing.T) {
	w, id := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	countFiles := func(kind string) int {
		return len(require.Value(w.stores[id].GetFiles().List(fmt.Sprintf("%s-%016x", kind, uint64(w.all.collection.ID)))))
	}
	const minSegmentCount = 6
	for countFiles("values") < minSegmentCount {
		w.commitRandomBlocks(120)
		w.waitUntilIdle()
	}
	segmentCount := countFiles("values")
	w.damageAndRepair(id, "values", 0)
	w.network.FindHost(id).Restart()
	w.runUntil("the log is fetched", func() bool {
		if fileCount := countFiles("values") + countFiles("salvagedvalues"); fileCount > segmentCount+3 {
			t.Fatalf("a log of %d segments takes %d files", segmentCount, fileCount)
		}
		return countFiles("values") >= segmentCount-1
	})
	w.checkRecoveryOfFirstShard()
}
