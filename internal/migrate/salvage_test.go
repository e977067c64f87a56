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

func TestPebbleStoresWithFlippedBitsInOneChunkAreCombined(t *testing.T) {
	var stores []*records.Store
	for _, damagedIndex := range []int{500, 1500} {
		directory := t.TempDir()
		disk := require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
		value := writeFormat1Chunk(t, disk, 0)[damagedIndex].Value
		require.NoError(t, disk.Close())
		// Opening a store moves its write-ahead log to a table.
		require.NoError(t, require.Value(pebblekv.Open(directory, pebblekv.RecordOptions())).Close())
		for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*.sst"))) {
			content := require.Value(os.ReadFile(path))
			if offset := bytes.Index(content, value[100:116]); offset >= 0 {
				content[offset] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}
		disk = require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
		t.Cleanup(func() { require.NoError(t, disk.Close()) })
		require.NoError(t, convertStore(t, disk))
		store := records.NewStore(disk)
		if _, err := store.ReadChunkOfIncompleteGenesis(1, 0); !errors.Is(err, records.ErrNoGenesis) {
			t.Fatalf("the damaged chunk gives the error %v, expected %v", err, records.ErrNoGenesis)
		}
		stores = append(stores, store)
	}
	require.NoError(t, combineChunk(stores[0], stores[1]))
}

func TestKnownBugConversionDropsRecordsBetweenDamagedOnes(t *testing.T) {
	require.ExpectFailure(t, combineChunk(convertDamagedChunk(t, 0, 500, 1500), convertDamagedChunk(t, 0, 1000)))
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

func TestKnownBugConversionDropsChunkWithDamagedKeyRange(t *testing.T) {
	disk := memorykv.New()
	writeFormat1Chunk(t, disk, 0)
	damagedRange := damagedLookup{disk, binary.BigEndian.AppendUint64(buildFormat1Key('c', 1), 0)}
	require.NoError(t, convertStore(t, damagedEntry{damagedRange, buildFormat1Key('r', 1, buildImportedKey(500)...)}))
	require.ExpectFailure(t, combineChunk(records.NewStore(disk), convertDamagedChunk(t, 0, 1000)))
}
