package pebblekv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/kv"
)

// syncedWriter overwrites one small record in each batch, and adds a large one.
type syncedWriter struct {
	batchCount int
	expected   map[string][]byte
}

func (w *syncedWriter) writeBatch(store *Store) error {
	w.batchCount++
	var batch kv.Batch
	for key, repeatCount := range map[string]int{"vote": 1, fmt.Sprint("block/", w.batchCount): 3000} {
		w.expected[key] = bytes.Repeat([]byte{byte(w.batchCount)}, repeatCount)
		batch.Set([]byte(key), 0, w.expected[key])
	}
	return errors.Join(store.Apply(&batch), store.Sync())
}

func (w *syncedWriter) checkStore(store *Store) error {
	for key, expected := range w.expected {
		if entry, _, err := store.Get([]byte(key), 0); err != nil {
			return err
		} else if !bytes.Equal(entry.Value, expected) {
			return fmt.Errorf("key %q has an old value or none, without an error", key)
		}
	}
	return nil
}

// writeEveryKindOfFile leaves tables, blob files, several manifest edits, and a log whose last
// batch precedes the last manifest edit.
func writeEveryKindOfFile(t *testing.T, directory string, options Options) *syncedWriter {
	w := &syncedWriter{expected: map[string][]byte{}}
	options.levelZeroDepth = 8
	for range 2 {
		store := openTestStore(t, directory, options)
		require.NoError(t, errors.Join(w.writeBatch(store), store.database.Flush(), w.writeBatch(store), store.Close()))
	}
	store := openTestStore(t, directory, options)
	var batch kv.Batch
	w.expected["zone"] = []byte("last")
	batch.Set([]byte("zone"), 0, w.expected["zone"])
	require.NoError(t, errors.Join(store.Apply(&batch), store.Sync(), compactBelow(store, "w"), store.Close()))
	return w
}

func compactBelow(store *Store, end string) error {
	return store.database.Compact(context.Background(), appendPrefix(nil, nil), appendPrefix(nil, []byte(end)), false)
}

// runOnStore returns the first error of Open, of use or of the store's background work.
func runOnStore(directory string, options Options, use func(*Store) error) error {
	results := make(chan error, 2)
	options.OnFatal, options.Logger = func(err error) { results <- err }, slog.New(slog.DiscardHandler)
	go func() {
		store, err := Open(directory, options)
		if err == nil {
			err = errors.Join(use(store), store.Close())
		}
		results <- err
	}()
	return <-results
}

func TestDamagedFileGivesCorruptionOrRightValues(t *testing.T) {
	require.SkipIfShort(t)
	for name, options := range map[string]Options{"orderer": LogOptions(), "executor": RecordOptions()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := t.TempDir()
			w := writeEveryKindOfFile(t, original, options)
			for _, path := range require.Value(damagetest.ListFiles(original)) {
				for _, damage := range damagetest.ListDamages() {
					directory := t.TempDir()
					require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
					require.NoError(t, damage.Apply(filepath.Join(directory, path)))
					if err := runOnStore(directory, options, w.checkStore); err != nil && !errors.Is(err, kv.ErrCorrupt) {
						t.Errorf("%s %s: %v", path, damage.Name, err)
					}
				}
			}
			require.NoError(t, runOnStore(original, options, w.checkStore))
		})
	}
}

func TestVerifiedStoreHasNoDamageLeftToFind(t *testing.T) {
	original, options := t.TempDir(), LogOptions()
	w := writeEveryKindOfFile(t, original, options)
	options.DisablesCompactions = true
	for _, path := range slices.Concat(require.Value(filepath.Glob(original+"/*.blob")), require.Value(filepath.Glob(original+"/*.sst"))) {
		for _, damage := range damagetest.ListDamages() {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			require.NoError(t, damage.Apply(filepath.Join(directory, filepath.Base(path))))
			err := runOnStore(directory, options, func(store *Store) error {
				if err := store.VerifyFiles(1 << 20); err != nil {
					return err
				}
				if err := errors.Join(w.checkStore(store), compactBelow(store, "zz")); err != nil {
					t.Errorf("%s %s: VerifyFiles has missed %v", filepath.Base(path), damage.Name, err)
				}
				return nil
			})
			if err != nil && !errors.Is(err, kv.ErrCorrupt) {
				t.Errorf("%s %s: %v", filepath.Base(path), damage.Name, err)
			}
		}
	}
}

func TestFileThatCompactionDeletesDuringVerificationIsNoDamage(t *testing.T) {
	directory, options := t.TempDir(), LogOptions()
	w := writeEveryKindOfFile(t, directory, options)
	var rewrittenStore atomic.Pointer[Store]
	options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat {
			if store := rewrittenStore.Swap(nil); store != nil {
				return store.rewriteFiles(t.Context())
			}
		}
		return nil
	}))
	options.DisablesCompactions = true
	store := openTestStore(t, directory, options)
	oldNames := require.Value(store.listFiles(".sst", ".blob"))
	rewrittenStore.Store(store)
	require.NoError(t, errors.Join(store.VerifyFiles(1<<20), w.checkStore(store)))
	if names := require.Value(store.listRemainingFiles(oldNames)); len(names) > 0 {
		t.Errorf("%v remain, expected their deletion during VerifyFiles", names)
	}
	require.NoError(t, store.Close())
}

func TestCompactionOfDamagedBlobFileReportsCorruption(t *testing.T) {
	for _, damage := range []damagetest.Damage{damagetest.NewBitFlip(100), damagetest.NewTruncation(50), damagetest.Deletion} {
		for _, isDamagedWhileOpen := range []bool{false, true} {
			directory, options := t.TempDir(), LogOptions()
			w := writeEveryKindOfFile(t, directory, options)
			damageBlobFile := func() error { return damage.Apply(require.Value(filepath.Glob(directory + "/*.blob"))[0]) }
			if !isDamagedWhileOpen {
				require.NoError(t, damageBlobFile())
			}
			// Without value separation, a compaction reads every value.
			options.blobValueBytes = 0
			require.ErrorIs(t, runOnStore(directory, options, func(store *Store) (err error) {
				if isDamagedWhileOpen {
					err = damageBlobFile()
				}
				return errors.Join(err, w.writeBatch(store), compactBelow(store, "zz"))
			}), kv.ErrCorrupt)
		}
	}
}

func TestFullBackupDirectoryFailsOnlyTheBackup(t *testing.T) {
	for _, kinds := range [][]errorfs.OpKind{{errorfs.OpCreate}, {errorfs.OpFileWrite}, {errorfs.OpFileSync, errorfs.OpFileSyncData}} {
		directory, options := t.TempDir(), LogOptions()
		options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(kinds, operation.Kind) && strings.HasPrefix(operation.Path, filepath.Join(directory, "backup")) {
				return syscall.ENOSPC
			}
			return nil
		}))
		w := &syncedWriter{expected: map[string][]byte{}}
		require.NoError(t, runOnStore(directory, options, func(store *Store) error {
			if err := errors.Join(w.writeBatch(store), store.WriteBackup(filepath.Join(directory, "backup"))); !errors.Is(err, syscall.ENOSPC) {
				return errors.Join(errors.New("expected ENOSPC from WriteBackup"), err)
			}
			return errors.Join(w.writeBatch(store), w.checkStore(store))
		}))
	}
}

// cloneAtEveryWrite returns the disks that a power loss leaves before each write of run, with and without unsynced data.
func cloneAtEveryWrite(fileSystem *vfs.MemFS, run func(observed vfs.FS)) (clones []*vfs.MemFS) {
	random := rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	run(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 100} {
				clones = append(clones, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	return clones
}

// A false report would discard the stores of all machines that lose power together.
func TestPowerLossIsNeverReportedAsCorruption(t *testing.T) {
	options := LogOptions()
	clones := cloneAtEveryWrite(vfs.NewCrashableMem(), func(observed vfs.FS) {
		options.FileSystem = observed
		writeEveryKindOfFile(t, "/store", options)
	})
	for index, clone := range clones {
		options.FileSystem = clone
		if err := runOnStore("/store", options, func(*Store) error { return nil }); err != nil {
			t.Fatalf("crash %d of %d: %v", index, len(clones), err)
		}
	}
}

func TestLossOfFormatMarkerHidesNoOtherLoss(t *testing.T) {
	for _, patterns := range [][]string{{}, {"*.log"}, {"*.log", syncedPrefixesName}, {"marker.manifest.*"}} {
		directory := t.TempDir()
		w := writeEveryKindOfFile(t, directory, LogOptions())
		for _, pattern := range append(patterns, formatMarker) {
			for _, path := range require.Value(filepath.Glob(filepath.Join(directory, pattern))) {
				require.NoError(t, os.Remove(path))
			}
		}
		// A refusal must not remove the evidence.
		for range 2 {
			if err := runOnStore(directory, LogOptions(), w.checkStore); len(patterns) == 0 {
				require.NoError(t, err)
			} else if !errors.Is(err, kv.ErrCorrupt) {
				t.Errorf("without the marker and %v, the error is %v, expected kv.ErrCorrupt", patterns, err)
			}
		}
	}
}
