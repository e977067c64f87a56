package records

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// getBlockEnd returns the end of a block of generateBlock.
func getBlockEnd(height uint64) *wire.ChainPoint {
	return &wire.ChainPoint{Height: height, Position: (height+1)*positionsPerBlock - 1}
}

func describeSnapshot(height uint64) *wire.Snapshot {
	return &wire.Snapshot{Height: height, Position: getBlockEnd(height).Position, ChunkCost: 512}
}

// newStoreWithBlocks returns a synced store with the genesis and the blocks through height.
func newStoreWithBlocks(t *testing.T, backend kv.Store, limits Limits, height uint64) *Store {
	store := NewStoreWithLimits(backend, limits)
	require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
	executeThrough(t, store, height)
	require.NoError(t, store.Sync(testCollection))
	return store
}

func executeThrough(t *testing.T, store *Store, lastHeight uint64) {
	for height := countStoredBatches(t, store) + 1; uint64(height) <= lastHeight; height++ {
		require.NoError(t, modelBatch{height: uint64(height)}.writeBatch(store, height))
	}
}

func listBatchesThrough(lastHeight uint64) (batches []modelBatch) {
	for height := range lastHeight {
		batches = append(batches, modelBatch{height: height + 1})
	}
	return batches
}

// buildSnapshot calls betweenSteps, if it is set, after each step but the last.
func buildSnapshot(t *testing.T, store *Store, described *wire.Snapshot, betweenSteps func()) *wire.Snapshot {
	t.Helper()
	builder := require.Value(store.NewSnapshotBuilder(testCollection, described))
	for {
		computed, err := builder.RunStep()
		if require.NoError(t, err); computed != nil {
			return computed
		}
		if betweenSteps != nil {
			betweenSteps()
		}
	}
}

func readSnapshotChunk(store *Store, height uint64, chunkIndex int) (chunk []byte, err error) {
	reader, err := store.NewSnapshotChunkReader(testCollection, height, chunkIndex)
	for err == nil && chunk == nil {
		chunk, _, err = reader.RunStep()
	}
	return chunk, err
}

// servedSnapshot is what a peer gets of a snapshot.
type servedSnapshot struct {
	*wire.Snapshot
	list   ChunkList
	chunks [][]byte
}

func serveSnapshot(t *testing.T, store *Store, described *wire.Snapshot) servedSnapshot {
	served := servedSnapshot{Snapshot: buildSnapshot(t, store, described, nil)}
	served.list = require.Value(store.GetSnapshotChunkList(testCollection, served.Height))
	for index := range served.list.GetChunkCount() {
		chunk, err := readSnapshotChunk(store, served.Height, index)
		require.NoError(t, err)
		served.chunks = append(served.chunks, chunk)
	}
	return served
}

func formatEntry(entry *snapshot.Entry) string {
	return fmt.Sprintf("%q@%d %v %d %x", entry.Key, entry.Position, entry.IsDeleted, entry.OmittedCount, entry.Data)
}

func (s servedSnapshot) listEntries(t *testing.T) (entries []string) {
	for _, chunk := range s.chunks {
		require.NoError(t, snapshot.VisitEntries(chunk, func(entry *snapshot.Entry) error {
			entries = append(entries, formatEntry(entry))
			return nil
		}))
	}
	return entries
}

// installInto receives the chunks that store lacks. stored is its progress.
func (s servedSnapshot) installInto(t *testing.T, store *Store, stored *wire.ChainPoint) {
	receiver := require.Value(store.NewSnapshotReceiver(testCollection, s.Snapshot, s.list))
	for _, index := range receiver.ListMissingChunks() {
		require.NoError(t, receiver.AddChunk(index, s.chunks[index]))
	}
	require.NoError(t, receiver.Install(stored, nil))
}

func (m model) listSnapshotEntries(position uint64) (entries []string) {
	m = slices.DeleteFunc(slices.Clone(m), func(write *wire.RecordWrite) bool { return write.Position == 0 || write.Position > position })
	for len(m) > 0 {
		newest := m[0]
		versionCount := len(m.listFrom(newest, append(bytes.Clone(newest.Key), 0)))
		entry := &snapshot.Entry{
			Key: appendQualifiedKey(nil, Namespace(newest.Namespace), newest.Key), Data: newest.Data,
			Position: newest.Position, IsDeleted: newest.Deleted, OmittedCount: 1,
		}
		if Namespace(newest.Namespace) == NamespaceUser {
			entry.OmittedCount = min(versionCount-1, snapshot.MaxOmittedCount)
		}
		entries, m = append(entries, formatEntry(entry)), m[versionCount:]
	}
	return entries
}

func TestSnapshotMatchesModelWhateverTheLayoutOfTheIndex(t *testing.T) {
	const height = 150
	reference := serveSnapshot(t, newStoreWithBlocks(t, memorykv.New(), DefaultLimits(), height), describeSnapshot(height))
	expected := buildModel(listBatchesThrough(height)).listSnapshotEntries(reference.Position)
	if actual := reference.listEntries(t); !slices.Equal(actual, expected) || len(reference.chunks) < 3*chunksPerTable {
		t.Fatalf("%d chunks have %d entries, which differ from the model's %d", len(reference.chunks), len(actual), len(expected))
	}

	store := newStoreWithBlocks(t, memorykv.New(), tinyLimits, height)
	computed := buildSnapshot(t, store, describeSnapshot(height), func() {
		executeThrough(t, store, uint64(countStoredBatches(t, store)+5))
		require.NoError(t, store.Maintain())
	})
	finishMaintenance(t, store)
	if served := serveSnapshot(t, store, computed); !bytes.Equal(computed.Root, reference.Root) || !bytes.Equal(served.list, reference.list) {
		t.Error("a store that merged and executed meanwhile has another root")
	}
}

func TestSnapshotResumesAfterPowerLossAtEveryStep(t *testing.T) {
	const height = 25
	disk, random := memorykv.New(), rand.New(rand.NewPCG(1, 2))
	newStoreWithBlocks(t, disk, tinyLimits, height)
	expected := buildSnapshot(t, NewStore(disk.Clone()), describeSnapshot(height), nil)
	resumedCount := 0
	store := NewStoreWithLimits(&kvtest.ObservedStore{Store: disk, BeforeWrite: func() {
		clone := disk.Clone()
		clone.Crash(random.IntN(clone.CountUnsyncedBatches() + 1))
		restarted := NewStoreWithLimits(clone, tinyLimits)
		if require.Value(restarted.NewSnapshotBuilder(testCollection, expected)).EstimateProgress() > 0 {
			resumedCount++
		}
		if actual := serveSnapshot(t, restarted, describeSnapshot(height)); !bytes.Equal(wire.Encode(actual.Snapshot), wire.Encode(expected)) {
			t.Fatalf("after a power loss the snapshot is %v, expected %v", actual.Snapshot, expected)
		}
	}}, tinyLimits)
	buildSnapshot(t, store, describeSnapshot(height), func() { require.NoError(t, store.Maintain()) })
	require.NoError(t, store.DropSnapshotsBefore(testCollection, height+1))
	if resumedCount == 0 {
		t.Error("no restart kept a chunk")
	}
}

func TestDroppedSnapshotIsUnavailable(t *testing.T) {
	store := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 20)
	buildSnapshot(t, store, describeSnapshot(10), nil)
	kept := serveSnapshot(t, store, describeSnapshot(20))
	require.NoError(t, store.DropSnapshotsBefore(testCollection, kept.Height))
	require.Value(readSnapshotChunk(store, kept.Height, 1))
	_, listError := store.GetSnapshotChunkList(testCollection, 10)
	_, chunkError := readSnapshotChunk(store, 10, 0)
	_, indexError := readSnapshotChunk(store, kept.Height, len(kept.chunks))
	for _, err := range []error{listError, chunkError, indexError} {
		if !errors.Is(err, ErrNoSnapshot) {
			t.Errorf("error is %v, expected %v", err, ErrNoSnapshot)
		}
	}
}

func TestChangedSnapshotChunkIsNotServed(t *testing.T) {
	store := newStoreWithBlocks(t, memorykv.New(), DefaultLimits(), 10)
	buildSnapshot(t, store, describeSnapshot(10), nil)
	require.NoError(t, store.Update(testCollection, func(batch *Batch) {
		batch.PutWrites(10, []*wire.RecordWrite{{Position: getBlockEnd(10).Position, Data: []byte("changed")}})
	}))
	if _, err := readSnapshotChunk(store, 10, 0); !errors.Is(err, ErrChunkChanged) {
		t.Errorf("error is %v, expected %v", err, ErrChunkChanged)
	}
}

func TestSnapshotReceiverRefusesInvalidParts(t *testing.T) {
	served := serveSnapshot(t, newStoreWithBlocks(t, memorykv.New(), tinyLimits, 20), describeSnapshot(20))
	store := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 0)
	for _, list := range []ChunkList{nil, served.list[32:], served.list[1:], slices.Concat(served.list, served.list[:32])} {
		if _, err := store.NewSnapshotReceiver(testCollection, served.Snapshot, list); !errors.Is(err, ErrInvalidChunk) {
			t.Errorf("a list of %d bytes gave %v, expected %v", len(list), err, ErrInvalidChunk)
		}
	}
	receiver := require.Value(store.NewSnapshotReceiver(testCollection, served.Snapshot, served.list))
	for index, chunk := range [][]byte{served.chunks[1], served.chunks[1][1:], nil} {
		if err := receiver.AddChunk(index, chunk); !errors.Is(err, ErrInvalidChunk) {
			t.Errorf("chunk %d gave %v, expected %v", index, err, ErrInvalidChunk)
		}
	}
	if err := receiver.Install(&wire.ChainPoint{}, nil); !errors.Is(err, ErrNoSnapshot) {
		t.Errorf("an installation without chunks gave %v, expected %v", err, ErrNoSnapshot)
	}
}

func TestSnapshotKeepsExactlyTheUnexpiredRecordsThroughMerges(t *testing.T) {
	const snapshotSeconds, laterSeconds = 100, 200
	peer, described := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 10), describeSnapshot(10)
	described.LogSeconds = snapshotSeconds
	newWrite := func(key string, position, expirySeconds uint64) *wire.RecordWrite {
		data := append(AppendExpiry(nil, expirySeconds), make([]byte, 40)...)
		return &wire.RecordWrite{Namespace: uint32(NamespaceExpiring), Key: []byte(key), Position: position, Data: data}
	}
	require.NoError(t, peer.Update(testCollection, func(batch *Batch) {
		batch.PutWrites(1000, []*wire.RecordWrite{
			newWrite("expired", 20, snapshotSeconds-1), newWrite("unexpired", described.Position, snapshotSeconds),
			newWrite("later", described.Position+1, snapshotSeconds),
		})
	}))
	computed := buildSnapshot(t, peer, described, nil)
	require.NoError(t, peer.SetExpiryHorizon(testCollection, laterSeconds, nil, computed))
	executeThrough(t, peer, 60)
	finishMaintenance(t, peer)
	store := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 0)
	serveSnapshot(t, peer, computed).installInto(t, store, &wire.ChainPoint{})
	for _, each := range []*Store{peer, store} {
		for _, key := range []string{"expired", "unexpired", "later"} {
			value := require.Value(each.GetRecord(testCollection, NamespaceExpiring, []byte(key), kv.LatestVersion))
			if value.Exists != (key == "unexpired") {
				t.Errorf("the existence of %q is %v", key, value.Exists)
			}
		}
	}
	// The record existed at this position, and a block may have loaded it.
	for _, namespace := range []Namespace{NamespaceExpiring, NamespaceExchange} {
		if _, err := store.GetRecord(testCollection, namespace, []byte("expired"), 21); !errors.Is(err, ErrHistoryMissing) {
			t.Errorf("an earlier read of namespace %d gave %v, expected %v", namespace, err, ErrHistoryMissing)
		}
	}
}

// partlyCachedFile has every other read in the page cache.
type partlyCachedFile struct {
	files.File
	readCount int
}

func (f *partlyCachedFile) TryReadAt(buffer []byte, offset int64) bool {
	f.readCount++
	return f.readCount%2 == 1 && f.ReadAt(buffer, offset) == nil
}

func (*partlyCachedFile) StartRead(int64, int64) {}

func TestSnapshotOfPartlyCachedLog(t *testing.T) {
	store := newStoreWithBlocks(t, memorykv.New(), DefaultLimits(), 300)
	described := describeSnapshot(300)
	described.ChunkCost = 1 << 20
	expected := buildSnapshot(t, store, described, nil)
	first := &store.findCollection(testCollection).log.listSegments()[0]
	file := &partlyCachedFile{File: first.file}
	first.file = file
	if served := serveSnapshot(t, store, expected); len(served.chunks) != 1 || file.readCount < 2 {
		t.Errorf("%d chunks took %d reads, expected one chunk of several reads", len(served.chunks), file.readCount)
	}
}

func TestSnapshotHoldsEveryVersionOfCumulativeKey(t *testing.T) {
	peer := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 0)
	var writes []*wire.RecordWrite
	for index := range uint64(40) {
		writes = append(writes, &wire.RecordWrite{Namespace: uint32(NamespaceSystem), Key: []byte(CumulativeKey), Position: 2*index + 2, Data: []byte{byte(index)}})
	}
	require.NoError(t, peer.Update(testCollection, func(batch *Batch) { batch.PutWrites(1, writes) }))
	store := newStoreWithBlocks(t, memorykv.New(), tinyLimits, 0)
	serveSnapshot(t, peer, describeSnapshot(10)).installInto(t, store, &wire.ChainPoint{})
	m := model(slices.SortedFunc(slices.Values(writes), compareWrites))
	for position := range getBlockEnd(11).Position {
		require.NoError(t, m.checkGet(store, &wire.RecordWrite{Namespace: uint32(NamespaceSystem), Key: []byte(CumulativeKey), Position: position + 200}))
		value := require.Value(store.GetRecord(testCollection, NamespaceSystem, []byte(CumulativeKey), position))
		if expected := min(position&^1, 80); value.Position != expected {
			t.Fatalf("the version at position %d is %d, expected %d", position, value.Position, expected)
		}
	}
	if !bytes.Equal(buildSnapshot(t, store, describeSnapshot(12), nil).Root, buildSnapshot(t, peer, describeSnapshot(12), nil).Root) {
		t.Error("the next snapshot differs from the peer's")
	}
}
