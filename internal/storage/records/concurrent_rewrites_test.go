package records

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// The block at each height has that position. It rewrites all keys of its parent, and adds keysAddedPerBlock.
const keysAddedPerBlock = 4

func listGrowingKeys(height uint64) (keys [][]byte) {
	for index := range keysAddedPerBlock * height {
		keys = append(keys, encodeNumber(index*0x9e3779b97f4a7c15))
	}
	return keys
}

// buildGrowingData alternates between inline values and those in the value log.
func buildGrowingData(height uint64) []byte {
	return bytes.Repeat(encodeNumber(height), 1+int(height%5))
}

// checkGrowingState reads the state after the block at height with point reads, a scan and a snapshot.
func checkGrowingState(store *Store, height uint64) error {
	keys, matchCount := listGrowingKeys(height), 0
	countMatch := func(_ []byte, value Value) bool {
		if value.Position == height && bytes.Equal(value.Data, buildGrowingData(height)) {
			matchCount++
		}
		return true
	}
	for _, value := range require.Value(store.GetRecords(testCollection, NamespaceUser, keys, height)) {
		countMatch(nil, value)
	}
	if err := store.ScanRecords(testCollection, NamespaceUser, nil, nil, height, countMatch); err != nil {
		return err
	}
	if matchCount != 2*len(keys) {
		return fmt.Errorf("%d reads at position %d were correct, expected %d", matchCount, height, 2*len(keys))
	}
	described := &wire.Snapshot{Height: height, Position: height, ChunkCost: 512}
	_, err := require.Value(store.NewSnapshotBuilder(testCollection, described)).RunStep()
	return err
}

// This test is mainly for the race detector: a scan sorts a memtable's new keys while a write updates its earlier ones.
func TestReadsRunConcurrentlyWithRewritesAndMaintenance(t *testing.T) {
	const lastHeight = 48
	store := NewStoreWithLimits(memorykv.New(), Limits{MemtableBytes: 16 << 10, TableCacheBytes: 16 << 10})
	require.Value(store.InstallGenesisRecords(testCollection, nil))
	var storedHeight atomic.Uint64
	for height := uint64(1); height <= lastHeight && !t.Failed(); height++ {
		var writes []*wire.RecordWrite
		for _, key := range listGrowingKeys(height) {
			writes = append(writes, &wire.RecordWrite{Key: key, Position: height, Data: buildGrowingData(height)})
		}
		writeBlock := func() error {
			defer storedHeight.Store(height)
			return store.Update(testCollection, func(batch *Batch) { batch.PutWrites(height, writes) })
		}
		checkState := func() error { return checkGrowingState(store, storedHeight.Load()) }
		sortKeys := func() error {
			return store.IterateVersions(testCollection, NamespaceUser, nil, nil, func(*VersionIterator) {})
		}
		var jobs sync.WaitGroup
		for _, job := range []func() error{writeBlock, sortKeys, checkState, checkState, store.Maintain} {
			jobs.Go(func() {
				if err := job(); err != nil {
					t.Error(err)
				}
			})
		}
		jobs.Wait()
	}
}
