package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
)

const chunkRecordCount = 2000

func buildImportedKey(index int) []byte { return fmt.Appendf([]byte{0}, "key-%04d", index) }

// writeFormat1Chunk stores a genesis of one chunk in disk. Its values depend on seed, and do not compress.
func writeFormat1Chunk(t *testing.T, disk kv.Store, seed byte) (genesis []records.GenesisRecord) {
	var batch kv.Batch
	random := rand.NewChaCha8([32]byte{seed})
	for index := range chunkRecordCount {
		value := make([]byte, 200)
		require.Value(random.Read(value))
		genesis = append(genesis, records.GenesisRecord{Key: buildImportedKey(index)[1:], Value: value})
		batch.Set(buildFormat1Key('r', 1, buildImportedKey(index)...), 0, append([]byte{1}, value...))
	}
	reference := records.NewStore(memorykv.New())
	root := require.Value(reference.InstallGenesisRecords(1, genesis))
	first, last := buildImportedKey(0), buildImportedKey(chunkRecordCount-1)
	batch.Set(binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), 0), 0, slices.Concat([]byte{0, 0, 0, byte(len(first))}, first, last))
	batch.Set(buildFormat1Key('g', 1), 0, root[:])
	batch.Set(buildFormat1Key('l', 1), 0, require.Value(reference.GetChunkList(1)))
	require.NoError(t, disk.Apply(&batch))
	return genesis
}

func convertDamagedChunk(t *testing.T, seed byte, damagedIndexes ...int) *records.Store {
	disk := memorykv.New()
	writeFormat1Chunk(t, disk, seed)
	var damaged kv.Store = disk
	for _, index := range damagedIndexes {
		damaged = damagedEntry{damaged, buildFormat1Key('r', 1, buildImportedKey(index)...)}
	}
	require.NoError(t, convertStore(t, damaged))
	return records.NewStore(disk)
}

// combineChunk returns an error unless the copies of store and peers yield the chunk with the listed hash.
func combineChunk(store *records.Store, peers ...*records.Store) error {
	var copies [][]byte
	for _, peer := range peers {
		copies = append(copies, slices.Concat(require.Value(peer.ReadTablePage(1, 0, 0)), require.Value(peer.ReadTablePage(1, 0, 1))))
	}
	if chunks := require.Value(store.CombineTableCopies(1, 0, copies, 1)); len(chunks) != 1 {
		return errors.New("the converted stores do not yield the chunk")
	}
	return nil
}

func TestConvertedCopiesOfDamagedChunkAreCombined(t *testing.T) {
	forged := convertDamagedChunk(t, 1, 7)
	for _, indexes := range [][2]int{{0, 1}, {0, chunkRecordCount - 1}, {999, 1000}} {
		store, peer := convertDamagedChunk(t, 0, indexes[0]), convertDamagedChunk(t, 0, indexes[1])
		require.NoError(t, errors.Join(combineChunk(store, forged, peer), combineChunk(peer, store)))
		if _, err := store.ReadChunkOfIncompleteGenesis(1, 0); !errors.Is(err, records.ErrNoGenesis) || combineChunk(store, forged) == nil {
			t.Errorf("a store without record %d yields the chunk; the error of its read is %v", indexes[0], err)
		}
	}
}

func convertPebbleStoreWithFlippedBits(t *testing.T, damagedIndexes ...int) *records.Store {
	directory := t.TempDir()
	disk := require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
	genesis := writeFormat1Chunk(t, disk, 0)
	require.NoError(t, disk.Close())
	// Opening a store moves its write-ahead log to a table.
	require.NoError(t, require.Value(pebblekv.Open(directory, pebblekv.RecordOptions())).Close())
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*.sst"))) {
		content := require.Value(os.ReadFile(path))
		for _, index := range damagedIndexes {
			if offset := bytes.Index(content, genesis[index].Value[100:116]); offset >= 0 {
				content[offset] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}
	}
	disk = require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	require.NoError(t, convertStore(t, disk))
	store := records.NewStore(disk)
	if _, err := store.ReadChunkOfIncompleteGenesis(1, 0); !errors.Is(err, records.ErrNoGenesis) {
		t.Fatalf("the damaged chunk gives the error %v, expected %v", err, records.ErrNoGenesis)
	}
	return store
}

func TestPebbleStoresWithFlippedBitsInOneChunkAreCombined(t *testing.T) {
	require.NoError(t, combineChunk(convertPebbleStoreWithFlippedBits(t, 500), convertPebbleStoreWithFlippedBits(t, 1500)))
}

// A block of a table has about 19 records.
func TestPebbleStoresWithAlternatingDamageAreCombined(t *testing.T) {
	store := convertPebbleStoreWithFlippedBits(t, 30, 500, 520, 600, 1000, 1100, chunkRecordCount-1)
	require.NoError(t, combineChunk(store, convertPebbleStoreWithFlippedBits(t, 100, 560, 800, 1050, 1500)))
}

func TestConversionKeepsRecordsBetweenDamagedOnes(t *testing.T) {
	require.NoError(t, combineChunk(convertDamagedChunk(t, 0, 500, 1500), convertDamagedChunk(t, 0, 1000)))
}

// damagedLookup is a store whose Get of key fails with kv.ErrCorrupt.
type damagedLookup struct {
	kv.Store
	key []byte
}

func (d damagedLookup) Get(key []byte, maxVersion uint64) (kv.Entry, bool, error) {
	if bytes.Equal(key, d.key) {
		return kv.Entry{}, false, kv.ErrCorrupt
	}
	return d.Store.Get(key, maxVersion)
}

func TestConversionKeepsChunkWithDamagedKeyRange(t *testing.T) {
	disk := memorykv.New()
	writeFormat1Chunk(t, disk, 0)
	damagedRange := damagedLookup{disk, binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), 0)}
	require.NoError(t, convertStore(t, damagedEntry{damagedRange, buildFormat1Key('r', 1, buildImportedKey(500)...)}))
	require.NoError(t, combineChunk(records.NewStore(disk), convertDamagedChunk(t, 0, 1000)))
}

// convertWithoutKeyRanges converts a genesis in which each chunk has 4 records, and the first table has 16 chunks.
func convertWithoutKeyRanges(t *testing.T, damagedIndexes ...int) *records.Store {
	const chunkCount, recordCount = 19, 19*4 - 1
	var batch kv.Batch
	var genesis []records.GenesisRecord
	for index := range recordCount {
		genesis = append(genesis, records.GenesisRecord{Key: buildImportedKey(index)[1:], Value: make([]byte, 256<<10)})
		batch.Set(buildFormat1Key('r', 1, buildImportedKey(index)...), 0, append([]byte{1}, genesis[index].Value...))
	}
	reference, disk := records.NewStore(memorykv.New()), memorykv.New()
	root := require.Value(reference.InstallGenesisRecords(1, genesis))
	batch.Set(buildFormat1Key('g', 1), 0, root[:])
	batch.Set(buildFormat1Key('l', 1), 0, require.Value(reference.GetChunkList(1)))
	var damaged kv.Store = disk
	for index := range uint64(chunkCount) {
		damaged = damagedLookup{damaged, binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), index)}
	}
	for _, index := range damagedIndexes {
		damaged = damagedEntry{damaged, buildFormat1Key('r', 1, buildImportedKey(index)...)}
	}
	require.NoError(t, errors.Join(disk.Apply(&batch), convertStore(t, damaged)))
	return records.NewStore(disk)
}

// combineTable returns an error unless the copies of store and peer yield expectedCount chunks of the table at firstChunk.
func combineTable(store, peer *records.Store, firstChunk, expectedCount int) error {
	var content []byte
	for pageIndex := 0; len(content) == pageIndex*records.TablePageBytes; pageIndex++ {
		content = append(content, require.Value(peer.ReadTablePage(1, firstChunk, pageIndex))...)
	}
	if chunks := require.Value(store.CombineTableCopies(1, firstChunk, [][]byte{content}, 1)); len(chunks) != expectedCount {
		return fmt.Errorf("the table with chunk %d has %d chunks, expected %d", firstChunk, len(chunks), expectedCount)
	}
	return nil
}

func TestConversionWithoutKeyRangesKeepsEveryTable(t *testing.T) {
	// The peer takes record 64, the first of the second table, for a part of the first.
	store, peer := convertWithoutKeyRanges(t, 1, 69), convertWithoutKeyRanges(t, 5, 62, 67)
	for _, chunkIndex := range []int{1, 16, 18} {
		require.Value(store.ReadChunkOfIncompleteGenesis(1, chunkIndex))
	}
	require.NoError(t, errors.Join(combineTable(store, peer, 0, 16), combineTable(store, peer, 16, 3)))
}

func TestKnownBugConversionAssignsRecordToEarlierTable(t *testing.T) {
	// Only the peer has record 64.
	require.ExpectFailure(t, combineTable(convertWithoutKeyRanges(t, 64), convertWithoutKeyRanges(t, 62, 67), 16, 3), "the table with chunk 16 has 0 chunks, expected 3")
}

// damagedEntries is a store whose scans fail at each of keys, with an error that identifies the key.
type damagedEntries struct {
	kv.Store
	keys map[string]bool
}

func (d damagedEntries) Scan(start, end []byte, visit func(kv.Entry) bool) error {
	var corruption error
	err := d.Store.Scan(start, end, func(entry kv.Entry) bool {
		if d.keys[string(entry.Key)] {
			corruption = fmt.Errorf("key %q: %w", entry.Key, kv.ErrCorrupt)
		}
		return corruption == nil && visit(entry)
	})
	return errors.Join(err, corruption)
}

func TestKnownBugConversionDropsRecordsAfterManyDamagedRanges(t *testing.T) {
	// Each damaged record is a range of its own. The last two enclose the record that the peer lacks.
	combineWithDamage := func(rangeCount int) error {
		damaged := damagedEntries{memorykv.New(), map[string]bool{}}
		writeFormat1Chunk(t, damaged.Store, 0)
		for index := range rangeCount + 1 {
			damaged.keys[string(buildFormat1Key('r', 1, buildImportedKey(index)...))] = index != rangeCount-1
		}
		require.NoError(t, convertStore(t, damaged))
		return combineChunk(records.NewStore(damaged.Store), convertDamagedChunk(t, 0, rangeCount-1))
	}
	require.NoError(t, combineWithDamage(maxExactSearches+1))
	require.ExpectFailure(t, combineWithDamage(maxExactSearches+2), "the converted stores do not yield the chunk")
}
