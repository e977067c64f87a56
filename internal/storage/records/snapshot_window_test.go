package records

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// insertRandomKeys stores blockCount blocks of 100 new keys each, and describes the snapshot after them.
func insertRandomKeys(t testing.TB, store *Store, blockCount uint64, drawValueBytes func(*rand.Rand) int) *wire.Snapshot {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	require.Value(store.InstallGenesisRecords(testCollection, nil))
	for height := uint64(1); height <= blockCount; height++ {
		writes := make([]*wire.RecordWrite, 100)
		for index := range writes {
			writes[index] = &wire.RecordWrite{Key: binary.BigEndian.AppendUint64(nil, random.Uint64()), Position: height, Data: make([]byte, drawValueBytes(random))}
			require.Value(source.Read(writes[index].Data))
		}
		require.NoError(t, store.Update(testCollection, func(batch *Batch) { batch.PutWrites(height, writes) }))
	}
	require.NoError(t, store.Sync(testCollection))
	return &wire.Snapshot{Height: blockCount, Position: blockCount, ChunkCost: 16 << 10}
}

type readCountingFile struct {
	files.File
	readCount *int
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) error {
	*f.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestSnapshotOfRandomKeysReadsTheLogInLargeSpans(t *testing.T) {
	store := NewStore(memorykv.New())
	described := insertRandomKeys(t, store, 400, func(*rand.Rand) int { return 250 })
	readCount, segments := 0, store.findCollection(testCollection).log.listSegments()
	for index := range segments {
		segments[index].file = readCountingFile{segments[index].file, &readCount}
	}
	buildSnapshot(t, store, described, nil)
	if maxCount := int(store.MeasureLogBytes(testCollection) / (maxWindowBytes / 2)); readCount == 0 || readCount > maxCount {
		t.Errorf("the snapshot of 40,000 records took %d reads of the log, expected 1 to %d", readCount, maxCount)
	}
}

// A SnapshotChunkReader reads each value from the log itself, and compares its chunk with the builder's hash.
func TestSpilledChunksEqualDirectlyReadOnes(t *testing.T) {
	store := openDiskStore(t)
	store.limits.MemtableBytes = 16 << 10
	described := insertRandomKeys(t, store, 40, func(random *rand.Rand) int {
		if random.IntN(40) == 0 {
			return minUnspilledBytes - 2 + random.IntN(4)
		}
		return random.IntN(1 << random.IntN(12))
	})
	builder, windows := require.Value(store.NewSnapshotBuilder(testCollection, described)), map[*chunkWindow]bool{}
	var computed *wire.Snapshot
	for progress := uint64(0); computed == nil; progress = builder.EstimateProgress() {
		if computed = require.Value(builder.RunStep()); builder.EstimateProgress() < progress {
			t.Fatalf("the progress fell from %d to %d", progress, builder.EstimateProgress())
		}
		windows[builder.stream.window] = true
	}
	if delete(windows, nil); len(windows) < 2 || builder.EstimateProgress() != computed.Cost {
		t.Errorf("%d windows ended with progress %d, expected several and %d", len(windows), builder.EstimateProgress(), computed.Cost)
	}
	if entries := serveSnapshot(t, store, computed).listEntries(t); len(entries) != 4000 {
		t.Errorf("the snapshot has %d entries, expected 4000", len(entries))
	}
}

// startWindow returns a builder whose first window has completed step 2.
func startWindow(store *Store, described *wire.Snapshot) *SnapshotBuilder {
	builder := require.Value(store.NewSnapshotBuilder(testCollection, described))
	for w := builder.stream.window; w == nil || !w.isSealed || len(w.ungatheredRegions) > 0; w = builder.stream.window {
		require.Value(builder.RunStep())
	}
	return builder
}

type damagedFile struct{ files.File }

func (f damagedFile) ReadAt(buffer []byte, offset int64) error {
	err := f.File.ReadAt(buffer, offset)
	// Only the values are outside frames.
	if _, frameError := files.DecodeFrame(f, buffer, offset); frameError != nil {
		buffer[0]++
	}
	return err
}

func TestDamagedSpillFileGivesNoRootAndCausesNoRepair(t *testing.T) {
	store := NewStoreWithLimits(memorykv.New(), Limits{MemtableBytes: 64 << 10})
	builder := startWindow(store, insertRandomKeys(t, store, 40, func(*rand.Rand) int { return 250 }))
	builder.stream.window.spill.file = damagedFile{builder.stream.window.spill.file}
	computed, err := builder.RunStep()
	for computed == nil && err == nil {
		computed, err = builder.RunStep()
	}
	if !errors.Is(err, errSpilledValueChanged) || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("error is %v, expected %v", err, errSpilledValueChanged)
	}
}

// The spill file of an earlier snapshot has values that the base erases.
func TestInstallationOfBaseClosesEarlierSpillFile(t *testing.T) {
	store := openDiskStore(t)
	store.limits.MemtableBytes = 64 << 10
	base := insertRandomKeys(t, store, 40, func(*rand.Rand) int { return 250 })
	builder := startWindow(store, &wire.Snapshot{Height: 30, Position: 30, ChunkCost: base.ChunkCost})
	spill := builder.stream.window.spill.file
	base.Base = &wire.BaseOrigin{Height: base.Height, Position: base.Position}
	installer := require.Value(store.NewBaseInstaller(testCollection, buildSnapshot(t, store, base, nil)))
	for isInstalled := false; !isInstalled; {
		isInstalled = require.Value(installer.RunStep())
	}
	if _, err := builder.RunStep(); !errors.Is(err, ErrHistoryMissing) || spill.ReadAt(make([]byte, 1), 0) == nil {
		t.Errorf("error is %v, expected %v and a closed file", err, ErrHistoryMissing)
	}
}

// Each builder measures the free space before any has written its values.
func TestWindowsOfOneStoreShareTheFreeSpace(t *testing.T) {
	const maxBytes = 3 * minSpillBytes / 2
	store := NewStore(memorykv.New())
	described := insertRandomKeys(t, store, 40, func(*rand.Rand) int { return 4 << 10 })
	for _, expectedCost := range []uint64{maxBytes, minSpillBytes} {
		builder := require.Value(store.NewSnapshotBuilder(testCollection, described))
		require.NoError(t, builder.stream.openWindow())
		window := builder.stream.window
		for window.spill.maxBytes = maxBytes; !window.isSealed; {
			require.Value(builder.stream.scanChunk(minStepKeyCount))
		}
		if window.cost < expectedCost || window.cost > expectedCost+2*described.ChunkCost {
			t.Errorf("the window has the cost %d, expected %d", window.cost, expectedCost)
		}
	}
	store.findCollection(testCollection).abandonStreams(func(*chunkStream) bool { return true })
	if cost := store.spilledCost.Load(); cost != 0 {
		t.Errorf("closed windows still count with the cost %d", cost)
	}
}
