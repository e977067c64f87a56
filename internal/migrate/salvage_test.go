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

// damageRanges damages rangeCount records, each of which is a range of its own. The last two enclose the record at rangeCount-1.
func damageRanges(disk kv.Store, rangeCount int) kv.Store {
	damaged := damagedEntries{disk, map[string]bool{}}
	for index := range rangeCount + 1 {
		damaged.keys[string(buildFormat1Key('r', 1, buildImportedKey(index)...))] = index != rangeCount-1
	}
	return damaged
}

func TestConversionKeepsRecordAfterManyDamagedRanges(t *testing.T) {
	disk := memorykv.New()
	writeFormat1Chunk(t, disk, 0)
	require.NoError(t, convertStore(t, damageRanges(disk, maxDamagedRanges)))
	require.NoError(t, combineChunk(records.NewStore(disk), convertDamagedChunk(t, 0, maxDamagedRanges-1)))
}

func TestConversionThatWouldDropRecordsWaitsForImport(t *testing.T) {
	for name, damageStore := range map[string]func(kv.Store) kv.Store{
		"too many ranges": func(disk kv.Store) kv.Store { return damageRanges(disk, maxDamagedRanges+1) },
		"chunk list":      func(disk kv.Store) kv.Store { return damagedLookup{disk, buildFormat1Key('l', 1)} },
		"key range": func(disk kv.Store) kv.Store {
			return damageRanges(damagedLookup{disk, binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), 0)}, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memorykv.New()
			genesis := writeFormat1Chunk(t, disk, 0)
			// kv.ErrCorrupt would make the daemon quarantine the store.
			if err := convertStore(t, damageStore(disk)); !errors.Is(err, ErrUnsalvageableGenesis) || errors.Is(err, kv.ErrCorrupt) {
				t.Fatalf("the error is %v, expected only %v", err, ErrUnsalvageableGenesis)
			}
			for index := range genesis {
				if _, found, _ := disk.Get(buildFormat1Key('r', 1, buildImportedKey(index)...), 0); !found {
					t.Fatalf("the refused conversion has deleted record %d", index)
				}
			}
			require.NoError(t, convertStoreWithImport(t, damageStore(disk), genesis))
			stored := require.Value(records.NewStore(disk).GetRecord(1, genesis[1].Namespace, genesis[1].Key, 0))
			if !bytes.Equal(stored.Data, genesis[1].Value) || len(require.Value(listCollections(disk))) > 0 {
				t.Error("the conversion with the import's files lacks record 1, or is unfinished")
			}
		})
	}
}
