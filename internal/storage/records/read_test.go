package records

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestCacheEvictsWithoutStaleVersions(t *testing.T) {
	store := NewStoreWithLimits(memorykv.New(), Limits{MemtableBytes: 32 << 10, TableCacheBytes: 1 << 20, VersionCacheBytes: 512 << 10})
	var positions [2][1000]uint64
	for collection := range uint64(len(positions)) {
		require.Value(store.InstallGenesisRecords(collection, nil))
	}
	buildData := func(position uint64) []byte { return bytes.Repeat([]byte{byte(position)}, int(position%2100)) }
	random := rand.New(rand.NewPCG(2, 2))
	for position := uint64(1); position < 60_000; position++ {
		collection, index := random.Uint64N(2), random.Uint64N(1000)
		if position%4 == 0 {
			putWrites(t, store, collection, position, &wire.RecordWrite{Key: encodeNumber(index), Position: position, Data: buildData(position)})
			positions[collection][index] = position
			finishMaintenance(t, store)
		}
		expected, actual := positions[collection][index], require.Value(store.GetRecord(collection, NamespaceUser, encodeNumber(index), position))
		if actual.Position != expected || !bytes.Equal(actual.Data, buildData(expected)) {
			t.Fatalf("key %d has version %d, expected %d", index, actual.Position, expected)
		}
	}
}

func TestFlushKeepsTheNewestVersionCached(t *testing.T) {
	backend, key := &kvtest.ObservedStore{Store: memorykv.New()}, []byte("key")
	store := NewStoreWithLimits(backend, Limits{MemtableBytes: 1, TableCacheBytes: 1 << 20})
	require.Value(store.InstallGenesisRecords(testCollection, nil))
	// A state transfer writes the lower position last.
	for _, position := range []uint64{5, 7, 6} {
		before := require.Value(store.GetRecord(testCollection, NamespaceUser, key, kv.LatestVersion))
		putWrites(t, store, testCollection, position, &wire.RecordWrite{Key: key, Position: position})
		finishMaintenance(t, store)
		backend.FileReadCount = 0
		after := require.Value(store.GetRecord(testCollection, NamespaceUser, key, kv.LatestVersion))
		if after.Position != max(before.Position, position) || after.Position == position && backend.FileReadCount > 0 {
			t.Errorf("after position %d, a read found version %d with %d reads of files", position, after.Position, backend.FileReadCount)
		}
	}
}

func TestSecondStartDoesNotReplayTheLogAgain(t *testing.T) {
	const batchCount = 1000
	backend, limits := &kvtest.ObservedStore{Store: memorykv.New()}, Limits{MemtableBytes: 512 << 10}
	store := NewStoreWithLimits(backend, limits)
	for position := uint64(1); position <= batchCount; position++ {
		putWrites(t, store, testCollection, position, &wire.RecordWrite{Key: encodeNumber(position), Position: position})
	}
	for _, isFirst := range []bool{true, false} {
		store, backend.FileReadCount = NewStoreWithLimits(backend, limits), 0
		value := require.Value(store.GetRecord(testCollection, NamespaceUser, encodeNumber(batchCount), kv.LatestVersion))
		if !value.Exists || backend.FileReadCount >= batchCount != isFirst {
			t.Errorf("first start %t: %d reads of files, and the last record exists: %t", isFirst, backend.FileReadCount, value.Exists)
		}
		finishMaintenance(t, store)
	}
}

func TestNewOutcomesAndCachedRecordsNeedNoRead(t *testing.T) {
	const keyCount = 20_000
	backend := &kvtest.ObservedStore{Store: memorykv.New()}
	store := NewStoreWithLimits(backend, Limits{MemtableBytes: 256 << 10, TableCacheBytes: 1 << 20})
	require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
	formatOutcomeKey := func(time uint64) []byte {
		return fmt.Appendf(nil, "%04d%016x", time/100*7919%10_000, time*0x9e3779b97f4a7c15)
	}
	for position := uint64(1); position < keyCount; position++ {
		putWrites(t, store, testCollection, position, &wire.RecordWrite{Namespace: 1, Key: formatOutcomeKey(position), Position: position})
		finishMaintenance(t, store)
	}
	backend.FileReadCount = 0
	for time := uint64(keyCount); time < 2*keyCount; time++ {
		require.Value(store.GetRecord(testCollection, NamespaceSystem, formatOutcomeKey(time), kv.LatestVersion))
		require.Value(store.GetRecord(testCollection, NamespaceUser, []byte("key/1"), kv.LatestVersion))
	}
	if backend.FileReadCount > keyCount/200 {
		t.Errorf("%d reads of files, expected only those of filters and of false positives", backend.FileReadCount)
	}
}

func TestLargeValueIsStoredOnce(t *testing.T) {
	backend, data := memorykv.New(), []byte("a value that is longer than maxInlineBytes")
	store := NewStoreWithLimits(backend, Limits{MemtableBytes: 100})
	record := &wire.BlockRecord{Header: []byte("header"), Writes: []*wire.RecordWrite{{Position: 1, Data: data}}, Sequence: 1}
	putWrites(t, store, testCollection, 1, record.Writes...)
	require.NoError(t, store.Update(testCollection, func(batch *Batch) { batch.PutBlock(1, wire.Encode(record)) }))
	finishMaintenance(t, store)
	copyCount := 0
	for _, name := range require.Value(backend.GetFiles().List("")) {
		file := require.Value(backend.GetFiles().Open(name))
		content := make([]byte, file.GetSize())
		require.NoError(t, file.ReadAt(content, 0))
		copyCount += bytes.Count(content, data)
	}
	if copyCount != 1 {
		t.Errorf("the files hold %d copies of the value, expected 1", copyCount)
	}
}

func TestGenesisReplacesEarlierAbsence(t *testing.T) {
	store, key := NewStore(memorykv.New()), []byte("key")
	before := require.Value(store.GetRecord(1, NamespaceUser, key, 0))
	require.Value(store.InstallGenesisRecords(1, []GenesisRecord{{Key: key, Value: key}}))
	if after := require.Value(store.GetRecord(1, NamespaceUser, key, 0)); before.Exists || !after.Exists {
		t.Errorf("the record exists: %v before the genesis and %v after it", before.Exists, after.Exists)
	}
}
