package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

const logTailPath = damagedStoreDirectory + "/" + logTailName

func buildLogOptions(fileSystem vfs.FS) Options {
	options := LogOptions()
	options.FileSystem = fileSystem
	return options
}

func openWithLogTail(t *testing.T, fileSystem vfs.FS) *Store {
	store := openTestStore(t, damagedStoreDirectory, buildLogOptions(fileSystem))
	require.NoError(t, store.EnableLogTail())
	return store
}

func syncBatch(t *testing.T, store *Store, index, valueBytes int) {
	require.NoError(t, errors.Join(store.Apply(buildBatch(index, valueBytes)), store.Sync()))
}

// checkBatchPrefix expects exactly the batches below some index, which is at least syncedCount.
func checkBatchPrefix(store *Store, syncedCount int) error {
	var keys, expected []string
	err := store.Scan(nil, nil, func(entry kv.Entry) bool {
		keys = append(keys, string(entry.Key))
		return true
	})
	for index := range max(syncedCount, len(keys)/2) {
		for operation := range buildBatch(index, 0).All() {
			expected = append(expected, string(operation.Key))
		}
	}
	if slices.Sort(expected); err == nil && !slices.Equal(keys, expected) {
		return fmt.Errorf("%d keys are no prefix that covers the %d synced batches", len(keys), syncedCount)
	}
	return err
}

func checkCrashedDisk(disk vfs.FS, syncedCount int) error {
	return runOnStore(damagedStoreDirectory, buildLogOptions(disk), func(store *Store) error { return checkBatchPrefix(store, syncedCount) })
}

func readLogTail(fileSystem vfs.FS) []byte {
	file := require.Value(fileSystem.Open(logTailPath))
	defer func() { _ = file.Close() }()
	return require.Value(io.ReadAll(file))
}

func TestSyncWithLogTailIsOneWriteAndOneFsync(t *testing.T) {
	var mutex sync.Mutex
	var kinds []errorfs.OpKind
	store := openWithLogTail(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			kinds = append(kinds, operation.Kind)
		}
		return nil
	})))
	syncBatch(t, store, 0, 100)
	kinds = nil
	syncBatch(t, store, 1, 5000)
	if expected := []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}; !slices.Equal(kinds, expected) {
		t.Errorf("the operation kinds are %v, expected %v", kinds, expected)
	}
	require.NoError(t, store.Close())
}

// The batch sizes fill the tail, exceed it, and rotate the log. The power also fails during a recovery.
func TestLogTailKeepsSyncedBatchesAtEveryPowerLoss(t *testing.T) {
	type crash struct {
		disk        *vfs.MemFS
		syncedCount int
	}
	var mutex sync.Mutex
	disk, crashes, syncedCount := vfs.NewCrashableMem(), make(chan crash), 0
	crashRandom, sizeRandom := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
	observed := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom}), syncedCount}
		}
		return nil
	}))
	go func() {
		defer close(crashes)
		store := openWithLogTail(t, observed)
		for index := range 70 {
			syncBatch(t, store, index, 1<<(4+sizeRandom.IntN(14)))
			mutex.Lock()
			syncedCount++
			mutex.Unlock()
		}
		require.NoError(t, store.Close())
	}()
	for each := range crashes {
		if err := checkCrashedDisk(each.disk, each.syncedCount); err != nil {
			t.Errorf("after %d synced batches: %v", each.syncedCount, err)
		}
	}
	_, crashed := crashAroundLastWrite(t)
	for _, clone := range cloneAtEveryWrite(crashed, func(observed vfs.FS) { require.NoError(t, checkCrashedDisk(observed, 3)) }) {
		require.NoError(t, checkCrashedDisk(clone, 3))
	}
}

// crashAroundLastWrite syncs three batches. The second is in the tail's first page, and the third in its second page.
func crashAroundLastWrite(t *testing.T) (before, after *vfs.MemFS) {
	disk := vfs.NewCrashableMem()
	store := openWithLogTail(t, disk)
	for index := range 3 {
		before = disk.CrashClone(vfs.CrashCloneCfg{})
		syncBatch(t, store, index, 900)
	}
	after = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	return before, after
}

// A false report would discard the votes of all orderers that lose power together.
func TestTornWriteToLogTailIsNotCorruption(t *testing.T) {
	before, after := crashAroundLastWrite(t)
	oldContent, newContent := readLogTail(before), readLogTail(after)
	// Four sectors have the batch, and the fifth has no payload.
	const sectorCount = 5
	for writtenSectors := range 1 << sectorCount {
		content := slices.Clone(oldContent)
		for index := range sectorCount {
			if offset := pageBytes + index*sectorBytes; writtenSectors>>index&1 == 1 {
				copy(content[offset:][:sectorBytes], newContent[offset:])
			}
		}
		require.NoError(t, checkCrashedDisk(cloneWithFile(t, before, logTailPath, content), 2))
	}
}

func TestDamageToLogTailIsDetectedAfterPowerLoss(t *testing.T) {
	before, after := crashAroundLastWrite(t)
	otherRun, _ := crashAroundLastWrite(t)
	intact := readLogTail(after)
	first, _ := decodeTailSector(intact[:sectorBytes])
	for name, damage := range map[string]func(content []byte) []byte{
		"a flipped bit in the last write":    func(content []byte) []byte { content[pageBytes+3*sectorBytes+100] ^= 1; return content },
		"zeros in place of the last write":   func(content []byte) []byte { clear(content[pageBytes:][:pageBytes]); return content },
		"a truncation before the last write": func(content []byte) []byte { return content[:pageBytes] },
		"a misdirected write": func(content []byte) []byte {
			copy(content[pageBytes:][:pageBytes], content[5*pageBytes:])
			return content
		},
		"the file of another run": func([]byte) []byte { return readLogTail(otherRun) },
		"a lost write before the last": func(content []byte) []byte {
			tailSector{tailID: first.tailID}.encode(content[:sectorBytes])
			return content
		},
		"a lost write of the synced prefixes": func(content []byte) []byte {
			tailSector{tailID: first.tailID, base: tailBase{first.base.logNumber, first.base.length + 1}}.encode(content[:sectorBytes])
			copy(content[pageBytes:], readLogTail(before)[pageBytes:])
			return content
		},
	} {
		disk := cloneWithFile(t, after, logTailPath, damage(slices.Clone(intact)))
		// A refusal must not remove the evidence.
		for range 2 {
			if err := checkCrashedDisk(disk, 3); !errors.Is(err, kv.ErrCorrupt) {
				t.Errorf("after %s, the error is %v, expected kv.ErrCorrupt", name, err)
			}
		}
	}
	intact[3*pageBytes] ^= 1
	require.NoError(t, checkCrashedDisk(cloneWithFile(t, after, logTailPath, intact), 3))
	require.NoError(t, after.Remove(logTailPath))
	require.ErrorIs(t, checkCrashedDisk(after, 3), kv.ErrCorrupt)
}

func TestStoreWorksWithoutSpaceForLogTail(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, damagedStoreDirectory, buildLogOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Path == logTailPath {
			return syscall.ENOSPC
		}
		return nil
	}))))
	require.ErrorIs(t, store.EnableLogTail(), syscall.ENOSPC)
	syncBatch(t, store, 0, 100)
	syncBatch(t, store, 1, 100)
	require.NoError(t, errors.Join(checkCrashedDisk(disk.CrashClone(vfs.CrashCloneCfg{}), 2), store.Close()))
}

func TestBackupAndReadOnlyStoreHaveBatchesOfLogTail(t *testing.T) {
	directory, killedDirectory, backupDirectory := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	options := LogOptions()
	store := openTestStore(t, directory, options)
	require.NoError(t, store.EnableLogTail())
	for index := range 3 {
		syncBatch(t, store, index, 100)
	}
	require.NoError(t, errors.Join(os.CopyFS(killedDirectory, os.DirFS(directory)), store.WriteBackup(backupDirectory), store.Close()))
	backup := require.Value(OpenBackup(backupDirectory, options))
	require.NoError(t, errors.Join(checkBatchPrefix(backup, 3), backup.Close()))
	options.IsReadOnly = true
	require.NoError(t, runOnStore(killedDirectory, options, func(store *Store) error { return checkBatchPrefix(store, 3) }))
}

// The secret is in the last write of a long tail, which no later tail reaches.
func TestRewriteOverwritesLogTail(t *testing.T) {
	disk, secret := vfs.NewCrashableMem(), []byte("diagnosis-of-the-patient")
	store := openWithLogTail(t, disk)
	for index := range 20 {
		syncBatch(t, store, index, 100)
	}
	var write, deletion kv.Batch
	write.Set([]byte("secret"), 0, bytes.Repeat(secret, 4))
	deletion.Delete([]byte("secret"), 0)
	require.NoError(t, errors.Join(store.Apply(&write), store.Sync(), store.Apply(&deletion), store.Sync()))
	if !bytes.Contains(readLogTail(disk), secret) {
		t.Fatalf("%s lacks the value before the rewrite", logTailName)
	}
	require.NoError(t, store.rewriteFiles(t.Context()))
	if bytes.Contains(readLogTail(disk), secret) {
		t.Errorf("%s has the deleted value after the rewrite", logTailName)
	}
	syncBatch(t, store, 20, 100)
	syncBatch(t, store, 21, 100)
	require.NoError(t, errors.Join(checkCrashedDisk(disk.CrashClone(vfs.CrashCloneCfg{}), 22), store.Close()))
}
