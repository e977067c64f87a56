package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

const (
	format1BatchCount = 20
	// format1EntryCount counts the entries of buildBatch, each of which takes one of Pebble's sequence numbers.
	format1EntryCount = 2 * format1BatchCount
)

// buildFormat1Store returns a disk with a store of format 1 in /store, whose entries are only in the write-ahead log.
// Its watermark claims lostEntryCount more synced entries than the log has.
func buildFormat1Store(t *testing.T, lostEntryCount uint64) *vfs.MemFS {
	fileSystem, options := vfs.NewCrashableMem(), LogOptions()
	options.FileSystem = fileSystem
	store := openTestStore(t, "/store", options)
	for index := range format1BatchCount {
		require.NoError(t, store.Apply(buildBatch(index, 100)))
	}
	watermark := require.Value(store.probeNextSequence()) + lostEntryCount
	require.NoError(t, store.Close())

	file := require.Value(fileSystem.Create("/store/"+format1WatermarkName, vfs.WriteCategoryUnspecified))
	require.Value(file.Write(binary.BigEndian.AppendUint64(nil, watermark)))
	require.NoError(t, errors.Join(file.Sync(), file.Close()))
	require.NoError(t, fileSystem.Remove("/store/"+syncedPrefixesName))
	require.NoError(t, fileSystem.Rename("/store/"+formatMarker, "/store/"+format1Marker))
	require.NoError(t, syncPath(fileSystem, "/store"))
	return fileSystem
}

func checkFormat1Entries(store *Store) error {
	entryCount := 0
	err := store.Scan(nil, nil, func(kv.Entry) bool {
		entryCount++
		return true
	})
	if err == nil && entryCount != format1EntryCount {
		return fmt.Errorf("the store has %d entries, expected %d", entryCount, format1EntryCount)
	}
	return err
}

func TestFormat1UpgradeSurvivesPowerLossAtEveryWrite(t *testing.T) {
	fileSystem, options := buildFormat1Store(t, 0), LogOptions()
	clones := cloneAtEveryWrite(fileSystem, func(observed vfs.FS) {
		options.FileSystem = observed
		require.NoError(t, runOnStore("/store", options, checkFormat1Entries))
	})
	for index, clone := range append(clones, fileSystem) {
		options.FileSystem = clone
		// The second start finds the current marker, and so verifies the synced prefixes.
		for range 2 {
			if err := runOnStore("/store", options, checkFormat1Entries); err != nil {
				t.Fatalf("crash %d of %d: %v", index, len(clones), err)
			}
			if marker := require.Value(findFormatMarker(require.Value(clone.List("/store")))); marker != formatMarker {
				t.Fatalf("crash %d of %d: the marker is %q, expected %q", index, len(clones), marker, formatMarker)
			}
		}
	}
}

func TestFormat1StoreThatLostSyncedEntryIsCorrupt(t *testing.T) {
	options := LogOptions()
	options.FileSystem = buildFormat1Store(t, 1)
	// A refusal must not remove the evidence.
	for range 2 {
		_, err := Open("/store", options)
		require.ErrorIs(t, err, kv.ErrCorrupt)
	}
}
