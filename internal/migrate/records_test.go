package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// test/compatibility converts stores that the released program wrote. These tests imitate its layout, to
// lose power at every step. The block at each height writes that height to one of three keys, at that position.
const (
	storedHeight = 24
	// An unfinished state transfer has stored transferredHeight.
	transferredHeight = 30
)

var testLimits = records.Limits{MemtableBytes: 1 << 10}

func buildFormat1Key(kind byte, collection uint64, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{kind}, collection), suffix...)
}

func buildFormat1BlockKey(collection, height uint64) []byte {
	return binary.BigEndian.AppendUint64(buildFormat1Key('b', collection), height)
}

func buildWrite(position uint64) *wire.RecordWrite {
	return &wire.RecordWrite{Key: []byte{byte(position % 3)}, Position: position, Data: fmt.Appendf(nil, "%040d", position)}
}

func buildFormat1Store(t *testing.T) *memorykv.Store {
	reference, first := records.NewStore(memorykv.New()), buildWrite(0)
	root := require.Value(reference.InstallGenesisRecords(1, []records.GenesisRecord{{Key: first.Key, Value: first.Data}}))
	var batch kv.Batch
	for _, collection := range []uint64{1, 2} {
		batch.Set(buildFormat1Key('g', collection), 0, root[:])
		batch.Set(buildFormat1Key('l', collection), 0, require.Value(reference.GetChunkList(1)))
		batch.Set(binary.BigEndian.AppendUint64(buildFormat1Key('c', collection), 0), 0, []byte{0, 0, 0, 2, 0, first.Key[0], 0, first.Key[0]})
		digest := root
		for height := range uint64(storedHeight + 1) {
			write := buildWrite(height)
			if batch.Set(buildFormat1Key('r', collection, 0, write.Key[0]), height, append([]byte{1}, write.Data...)); height == 0 {
				continue
			}
			header := wire.Encode(&wire.Header{Height: height, FirstPosition: height, DependencyPositions: []uint64{9 * height}})
			record := wire.Encode(&wire.BlockRecord{Header: header, PreviousDigest: digest[:], Writes: []*wire.RecordWrite{write}, Sequence: 2 * height})
			batch.Set(buildFormat1BlockKey(collection, height), 0, record)
			digest = sha256.Sum256(record)
		}
		progress := &wire.ExecutorProgress{Height: storedHeight, Position: storedHeight, Sequence: 2 * storedHeight, Digest: digest[:], Generation: 3}
		batch.Set(buildFormat1Key('p', collection), 0, wire.Encode(progress))
		batch.Set(buildFormat1BlockKey(collection, transferredHeight), 0, nil)
	}
	store := memorykv.New()
	require.NoError(t, errors.Join(store.Apply(&batch), store.Sync()))
	return store
}

func convertStore(t *testing.T, store kv.Store) error { return convertStoreWithImport(t, store, nil) }

// convertStoreWithImport takes the records in the import's files as genesis, or nil if there are no such files.
func convertStoreWithImport(t *testing.T, store kv.Store, genesis []records.GenesisRecord) error {
	return ConvertRecords(t.Context(), store, Options{
		Limits: testLimits, Logger: slog.New(slog.DiscardHandler), PreserveStore: func() (string, error) { return "", nil },
		InstallImport: func(store *records.Store, collection uint64, err error) error {
			if genesis != nil {
				_, err = store.InstallGenesisRecords(collection, genesis)
			}
			return err
		},
	})
}

func checkConverted(t *testing.T, original, converted kv.Store, collection uint64) {
	t.Helper()
	store := records.NewStore(converted)
	checkEntry := func(key, actual []byte, err error) {
		expected, _, _ := original.Get(key, 0)
		if _, isLeft, _ := converted.Get(key, 0); err != nil || isLeft || !bytes.Equal(actual, expected.Value) {
			t.Fatalf("entry %q became %x, expected %x; isLeft %v, error %v", key, actual, expected.Value, isLeft, err)
		}
	}
	progress, _, err := store.GetProgress(collection)
	checkEntry(buildFormat1Key('p', collection), progress, err)
	for height := range uint64(storedHeight + 1) {
		write := buildWrite(height)
		if value := require.Value(store.GetRecord(collection, records.NamespaceUser, write.Key, height+2)); !bytes.Equal(value.Data, write.Data) {
			t.Fatalf("the version at position %d is %q", height, value.Data)
		}
		if height == 0 {
			continue
		}
		record, _, err := store.GetBlock(collection, height)
		checkEntry(buildFormat1BlockKey(collection, height), record, err)
		releaseHeight, _, _ := store.GetReleaseHeight(collection, 2*height-1)
		if vector := require.Value(store.GetDependencyVector(collection, height)).DependencyPositions; releaseHeight != height ||
			!slices.Equal(vector, []uint64{9 * height}) {
			t.Fatalf("block %d has the release height %d and the vector %v", height, releaseHeight, vector)
		}
	}
}

func TestConversionSurvivesPowerLossAtEveryStep(t *testing.T) {
	original, random := buildFormat1Store(t), rand.New(rand.NewPCG(1, 1))
	disk := original.Clone()
	require.NoError(t, convertStore(t, &kvtest.ObservedStore{Store: disk, BeforeWrite: func() {
		for _, keptCount := range []int{0, random.IntN(disk.CountUnsyncedBatches() + 1), disk.CountUnsyncedBatches()} {
			crashed := disk.Clone()
			crashed.Crash(keptCount)
			require.NoError(t, convertStore(t, crashed))
			crashed.Crash(0)
			checkConverted(t, original, crashed, 1)
			checkConverted(t, original, crashed, 2)
		}
	}}))
	require.NoError(t, convertStore(t, &kvtest.ObservedStore{Store: disk, BeforeWrite: func() { t.Fatal("a second conversion wrote") }}))
}

// With the default limits no memtable fills, and so no flush syncs the value log on the conversion's behalf.
func TestConversionIsDurableBeforeItDeletes(t *testing.T) {
	original := buildFormat1Store(t)
	disk := original.Clone()
	require.NoError(t, ConvertRecords(t.Context(), disk, Options{Limits: records.DefaultLimits(), Logger: slog.New(slog.DiscardHandler)}))
	disk.Crash(0)
	checkConverted(t, original, disk, 1)
}

func TestBrokenChainBecomesSalvage(t *testing.T) {
	for _, height := range []uint64{1, 10, storedHeight} {
		store := buildFormat1Store(t)
		var batch kv.Batch
		batch.Delete(buildFormat1BlockKey(1, height), 0)
		require.NoError(t, store.Apply(&batch))
		require.NoError(t, convertStore(t, store))
		checkSalvaged(t, store, height)
	}
}

// checkSalvaged expects that collection 1 has no blocks, but salvage of all except damagedHeight.
func checkSalvaged(t *testing.T, disk *memorykv.Store, damagedHeight uint64) {
	t.Helper()
	disk.Crash(0)
	original, store := buildFormat1Store(t), records.NewStore(disk)
	if _, hasProgress, err := store.GetProgress(1); hasProgress || err != nil || !require.Value(store.IsRecovering(1)) {
		t.Fatalf("hasProgress is %v with the error %v, expected a collection that recovers from its genesis", hasProgress, err)
	}
	for height := uint64(1); height <= storedHeight; height++ {
		record, err := store.GetSalvagedBlock(1, height)
		for errors.Is(err, records.ErrSalvageUnscanned) {
			record, err = store.GetSalvagedBlock(1, height)
		}
		expected, _, _ := original.Get(buildFormat1BlockKey(1, height), 0)
		if err != nil || bytes.Equal(record, expected.Value) == (height == damagedHeight) {
			t.Fatalf("the salvaged block %d is %x, with the error %v", height, record, err)
		}
	}
	checkConverted(t, original, disk, 2)
}

// damagedEntry fails every scan that reaches key.
type damagedEntry struct {
	kv.Store
	key []byte
}

func (d damagedEntry) Scan(start, end []byte, visit func(kv.Entry) bool) error {
	var corruption error
	err := d.Store.Scan(start, end, func(entry kv.Entry) bool {
		if bytes.Equal(entry.Key, d.key) {
			corruption = kv.ErrCorrupt
		}
		return corruption == nil && visit(entry)
	})
	return errors.Join(err, corruption)
}

func TestSalvageOfDamagedBlocksSurvivesPowerLossAtEveryStep(t *testing.T) {
	const damagedHeight = 10
	disk, key := buildFormat1Store(t), buildFormat1BlockKey(1, damagedHeight)
	require.NoError(t, convertStore(t, damagedEntry{key: key, Store: &kvtest.ObservedStore{Store: disk, BeforeWrite: func() {
		for _, keptCount := range []int{0, disk.CountUnsyncedBatches()} {
			crashed := disk.Clone()
			crashed.Crash(keptCount)
			require.NoError(t, convertStore(t, damagedEntry{crashed, key}))
			checkSalvaged(t, crashed, damagedHeight)
		}
	}}}))
	checkSalvaged(t, disk, damagedHeight)
}

func TestDamagedGenesisKeepsItsIntactChunks(t *testing.T) {
	var batch kv.Batch
	var genesis []records.GenesisRecord
	for index := range byte(3) {
		record := records.GenesisRecord{Key: []byte{index}, Value: make([]byte, 1<<20)}
		genesis = append(genesis, record)
		batch.Set(buildFormat1Key('r', 1, 0, index), 0, append([]byte{1}, record.Value...))
		batch.Set(binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), uint64(index)), 0, []byte{0, 0, 0, 2, 0, index, 0, index})
	}
	reference, disk := records.NewStore(memorykv.New()), memorykv.New()
	root := require.Value(reference.InstallGenesisRecords(1, genesis))
	batch.Set(buildFormat1Key('g', 1), 0, root[:])
	batch.Set(buildFormat1Key('l', 1), 0, require.Value(reference.GetChunkList(1)))
	require.NoError(t, errors.Join(disk.Apply(&batch), convertStore(t, damagedEntry{disk, buildFormat1Key('r', 1, 0, 1)})))
	for index, expected := range []error{nil, records.ErrNoGenesis, nil} {
		if _, err := records.NewStore(disk).ReadChunkOfIncompleteGenesis(1, index); !errors.Is(err, expected) {
			t.Errorf("chunk %d gives the error %v, expected %v", index, err, expected)
		}
	}
}

func TestWrongGenesisAffectsOnlyItsCollection(t *testing.T) {
	original := buildFormat1Store(t)
	var batch kv.Batch
	batch.Set(buildFormat1Key('r', 1, 0, 0), 0, []byte("\x01999"))
	require.NoError(t, original.Apply(&batch))
	disk := original.Clone()
	require.NoError(t, convertStore(t, disk))
	if _, hasGenesis, err := records.NewStore(disk).GetGenesisRoot(1); hasGenesis || err != nil {
		t.Errorf("hasGenesis is %v with error %v, expected a collection that must be fetched", hasGenesis, err)
	}
	if version := require.Value(records.NewStore(disk).GetRecord(1, records.NamespaceUser, []byte{1}, kv.LatestVersion)); version.Exists {
		t.Errorf("version %d, which was computed from the wrong records, is still stored", version.Position)
	}
	checkConverted(t, original, disk, 2)
}

// damagedRecords fails every scan of the record versions of collection 1.
type damagedRecords struct{ kv.Store }

func (d damagedRecords) Scan(start, end []byte, visit func(kv.Entry) bool) error {
	if bytes.Equal(start, buildFormat1Key('r', 1)) {
		return kv.ErrCorrupt
	}
	return d.Store.Scan(start, end, visit)
}

func TestDamagedGenesisKeepsItsBlocks(t *testing.T) {
	original, first := buildFormat1Store(t), buildWrite(0)
	disk := original.Clone()
	require.NoError(t, convertStore(t, damagedRecords{disk}))
	require.Value(records.NewStore(disk).InstallGenesisRecords(1, []records.GenesisRecord{{Key: first.Key, Value: first.Data}}))
	checkConverted(t, original, disk, 1)
	checkConverted(t, original, disk, 2)
}
