package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

// requireError fails unless err matches expected; nil matches only nil.
func openTestStore(t testing.TB, directory string, options Options) *Store {
	t.Helper()
	store, err := Open(directory, options)
	require.NoError(t, err)
	return store
}

func buildBatch(index, valueBytes int) *kv.Batch {
	var batch kv.Batch
	for _, prefix := range []string{"confidential-a", "confidential-b"} {
		batch.Set(fmt.Appendf(nil, "%s/%06d", prefix, index), 0, make([]byte, valueBytes))
	}
	return &batch
}

// The batch sizes force log rotations and batches that bypass the memtable.
func TestCrashKeepsPrefixThatCoversSync(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem, options := vfs.NewCrashableMem(), LogOptions()
		options.FileSystem, options.MemTableBytes = fileSystem, 256<<10
		store := openTestStore(t, "/node/store", options)
		syncedCount := 1 + random.IntN(80)
		for index := range syncedCount + random.IntN(20) {
			require.NoError(t, store.Apply(buildBatch(index, 1<<random.IntN(18))))
			if index+1 == syncedCount {
				require.NoError(t, store.Sync())
			}
		}
		options.FileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed%3) * 45, RNG: random})
		require.NoError(t, store.Close())

		store = openTestStore(t, "/node/store", options)
		var keys, expected []string
		require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
			keys = append(keys, string(entry.Key))
			return true
		}))
		for index := range max(syncedCount, len(keys)/2) {
			for operation := range buildBatch(index, 0).All() {
				expected = append(expected, string(operation.Key))
			}
		}
		if slices.Sort(expected); !slices.Equal(keys, expected) {
			t.Fatalf("seed %d: %d batches were synced, recovered keys %v", seed, syncedCount, keys)
		}
		require.NoError(t, store.Close())
	}
}

func TestDiskFailureIsFatal(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpCreate} {
		var failing atomic.Bool
		fatalErrors, results := make(chan error, 1), make(chan error, 1)
		options := LogOptions()
		options.OnFatal = func(err error) { fatalErrors <- err }
		options.FileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if failing.Load() && operation.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		}))
		store := openTestStore(t, "/store", options)
		failing.Store(true)
		go func() { results <- errors.Join(store.Apply(buildBatch(0, 1<<20)), store.Sync()) }()
		select {
		case err := <-fatalErrors:
			require.ErrorIs(t, err, syscall.ENOSPC)
		case err := <-results:
			t.Fatalf("operation kind %v failed, but Apply and Sync returned %v", kind, err)
		}
		select {
		case err := <-results:
			t.Fatalf("Apply and Sync returned %v after OnFatal", err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func TestCorruptFileIsReportedWithoutContents(t *testing.T) {
	t.Run("table", func(t *testing.T) { checkCorruptFile(t, RecordOptions(), "*.sst") })
	t.Run("blob", func(t *testing.T) { checkCorruptFile(t, LogOptions(), "*.blob") })
}

func checkCorruptFile(t *testing.T, options Options, pattern string) {
	directory := t.TempDir()
	var log bytes.Buffer
	options.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	store := openTestStore(t, directory, options)
	key := []byte("confidential-key")
	var batch kv.Batch
	batch.Set(key, 0, bytes.Repeat([]byte("confidential-value"), 100))
	require.NoError(t, errors.Join(store.Apply(&batch), store.database.Flush()))
	require.NoError(t, store.Close())
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data[bytes.Index(data, []byte("-value"))] ^= 1
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))

	store = openTestStore(t, directory, options)
	_, _, getError := store.Get(key, 0)
	for _, err := range []error{getError, store.Scan(nil, nil, nil)} {
		require.ErrorIs(t, err, kv.ErrCorrupt)
	}
	require.NoError(t, store.Close())
	if text := log.String() + getError.Error(); log.Len() == 0 || strings.Contains(text, "confidential") {
		t.Fatalf("expected a log without keys or values, got %q", text)
	}
}

func TestOpenRefusesDamagedOrUnknownStore(t *testing.T) {
	for _, testCase := range []struct {
		pattern  string
		damage   func(path string) error
		expected error
	}{
		{formatMarker, func(path string) error { return os.Rename(path, path+"7") }, ErrUnknownFormat},
		{"marker.manifest.*", os.Remove, kv.ErrCorrupt},
		{"*.log", flipEarlyByte, kv.ErrCorrupt},
		{"*.log", func(path string) error { return os.Truncate(path, 150_000) }, kv.ErrCorrupt},
		{"*.log", os.Remove, kv.ErrCorrupt},
	} {
		directory := t.TempDir()
		store := openTestStore(t, directory, LogOptions())
		for index := range 8 {
			require.NoError(t, errors.Join(store.Apply(buildBatch(index, 10_000)), store.Sync()))
		}
		require.NoError(t, store.Close())
		paths, _ := filepath.Glob(filepath.Join(directory, testCase.pattern))
		require.NoError(t, testCase.damage(paths[0]))
		_, err := Open(directory, LogOptions())
		require.ErrorIs(t, err, testCase.expected)
	}
}

func flipEarlyByte(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[1000] ^= 1
	return os.WriteFile(path, data, 0o600)
}
