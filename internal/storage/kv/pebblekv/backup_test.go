package pebblekv

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/kv"
)

// writeBatchAndBackup opens the store in directory, adds the batch with that index, and returns the path of a backup.
func writeBatchAndBackup(t *testing.T, directory string, batchIndex int) string {
	store, backupPath := openTestStore(t, directory, LogOptions()), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, errors.Join(store.Apply(buildBatch(batchIndex, 1000)), store.WriteBackup(backupPath), store.Close()))
	return backupPath
}

// copyingFS copies a file's directory before it creates the file, and so records the state after a kill.
type copyingFS struct {
	vfs.FS
	t         *testing.T
	mutex     sync.Mutex
	copyPaths []string
}

func (c *copyingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	copyPath := c.t.TempDir()
	c.copyPaths = append(c.copyPaths, copyPath)
	if err := os.CopyFS(copyPath, os.DirFS(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return c.FS.Create(path, category)
}

func (c *copyingFS) Remove(path string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.FS.Remove(path)
}

// A kill between the flush of the replayed log and the creation of the next leaves no log to replay.
func TestBackupAfterKilledOpenHasEveryEntry(t *testing.T) {
	directory, options := t.TempDir(), LogOptions()
	writeBatchAndBackup(t, directory, 0)
	fileSystem := &copyingFS{FS: vfs.Default, t: t}
	options.FileSystem = fileSystem
	require.NoError(t, openTestStore(t, directory, options).Close())
	for index, killedDirectory := range append(fileSystem.copyPaths, directory) {
		restored, err := OpenBackup(writeBatchAndBackup(t, killedDirectory, 1), LogOptions())
		require.NoError(t, err)
		for _, key := range []string{"confidential-a/000000", "confidential-b/000001"} {
			if _, found, err := restored.Get([]byte(key), 0); !found {
				t.Errorf("after a kill before file %d was created, the backup lacks %s: %v", index, key, err)
			}
		}
		require.NoError(t, restored.Close())
	}
}

func checkAllFiles(contents map[string]*io.SectionReader) error {
	return CheckBackup(contents, func(string) bool { return true }, func(kv.Store, func(string) bool) error { return nil })
}

func TestCheckBackupFindsChangedByteInTableOrBlobFile(t *testing.T) {
	directory := t.TempDir()
	writeBatchAndBackup(t, directory, 0)
	path, contents, bytesByName := writeBatchAndBackup(t, directory, 1), map[string]*io.SectionReader{}, map[string][]byte{}
	for _, entry := range require.Value(os.ReadDir(path)) {
		content := require.Value(os.ReadFile(filepath.Join(path, entry.Name())))
		contents[entry.Name()], bytesByName[filepath.Ext(entry.Name())] = io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), content
	}
	for _, extension := range []string{".sst", ".blob"} {
		bytesByName[extension][50]++
		require.ErrorIs(t, checkAllFiles(contents), kv.ErrCorrupt)
		bytesByName[extension][50]--
		require.NoError(t, checkAllFiles(contents))
	}
}

// A table of v0.4.0 keeps the values of a key's older versions in separate blocks.
func TestCheckBackupFindsChangedByteInOlderVersion(t *testing.T) {
	options := LogOptions()
	options.writesValueBlocks = true
	store, path := openTestStore(t, t.TempDir(), options), filepath.Join(t.TempDir(), "backup")
	olderValue := bytes.Repeat([]byte("older"), 20)
	var batch kv.Batch
	batch.Set([]byte("key"), 1, olderValue)
	batch.Set([]byte("key"), 2, []byte("newer"))
	require.NoError(t, errors.Join(store.Apply(&batch), store.database.Flush(), store.WriteBackup(path), store.Close()))
	contents := map[string]*io.SectionReader{}
	for _, entry := range require.Value(os.ReadDir(path)) {
		content := require.Value(os.ReadFile(filepath.Join(path, entry.Name())))
		if filepath.Ext(entry.Name()) == ".sst" {
			content[bytes.Index(content, olderValue)]++
		}
		contents[entry.Name()] = io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	}
	require.ErrorIs(t, checkAllFiles(contents), kv.ErrCorrupt)
}

func TestCheckBackupFindsEmptyOrMissingFile(t *testing.T) {
	directory := t.TempDir()
	writeBatchAndBackup(t, directory, 0)
	path, intact := writeBatchAndBackup(t, directory, 1), map[string]*io.SectionReader{}
	for _, entry := range require.Value(os.ReadDir(path)) {
		content := require.Value(os.ReadFile(filepath.Join(path, entry.Name())))
		intact[entry.Name()] = io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	}
	require.NoError(t, checkAllFiles(intact))
	for name := range intact {
		damaged := maps.Clone(intact)
		switch {
		case strings.HasPrefix(name, "MANIFEST") || strings.HasSuffix(name, ".sst"):
			damaged[name] = io.NewSectionReader(intact[name], 0, 0)
		case strings.HasPrefix(name, "marker."):
			delete(damaged, name)
		default:
			continue
		}
		if err := checkAllFiles(damaged); !errors.Is(err, kv.ErrCorrupt) {
			t.Errorf("without the content of %s the check returned %v, expected corruption", name, err)
		}
	}
}

func TestBackupOfDamagedLogFailsOnce(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory, LogOptions())
	require.NoError(t, errors.Join(store.Apply(buildBatch(0, 1000)), store.Sync()))
	file := require.Value(os.OpenFile(slices.Max(require.Value(filepath.Glob(filepath.Join(directory, "*.log")))), os.O_WRONLY, 0))
	require.Value(file.WriteAt([]byte("damage"), 100))
	if err := errors.Join(file.Close(), store.WriteBackup(filepath.Join(t.TempDir(), "first"))); err == nil || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("the backup has the error %v, expected one that keeps the store", err)
	}
	require.NoError(t, errors.Join(store.WriteBackup(filepath.Join(t.TempDir(), "second")), store.Close()))
}

func TestBackupReportsDamageToFileOfOpenStore(t *testing.T) {
	for pattern, damages := range map[string][]damagetest.Damage{
		"MANIFEST-*": {damagetest.NewBitFlip(30), damagetest.NewTruncation(0), damagetest.NewTruncation(50), damagetest.Deletion},
		"*.sst":      {damagetest.NewTruncation(50), damagetest.Deletion},
		"*.blob":     {damagetest.Deletion},
	} {
		for _, damage := range damages {
			directory, options := t.TempDir(), LogOptions()
			options.DisablesCompactions = true
			err := runOnStore(directory, options, func(store *Store) error {
				require.NoError(t, errors.Join(store.Apply(buildBatch(0, 1000)), store.database.Flush()))
				require.NoError(t, damage.Apply(slices.Max(require.Value(filepath.Glob(filepath.Join(directory, pattern))))))
				return store.WriteBackup(filepath.Join(t.TempDir(), "backup"))
			})
			if !errors.Is(err, kv.ErrCorrupt) {
				t.Errorf("%s %s: the backup has the error %v, expected kv.ErrCorrupt", pattern, damage.Name, err)
			}
		}
	}
}

// The rest of such a manifest is valid, and lacks the flushed table.
func TestBackupReportsManifestThatEndsBeforeAFlush(t *testing.T) {
	directory, options := t.TempDir(), LogOptions()
	options.DisablesCompactions = true
	require.ErrorIs(t, runOnStore(directory, options, func(store *Store) error {
		require.NoError(t, errors.Join(store.Apply(buildBatch(0, 1000)), store.database.Flush()))
		path := slices.Max(require.Value(filepath.Glob(filepath.Join(directory, "MANIFEST-*"))))
		size := require.Value(os.Stat(path)).Size()
		require.NoError(t, errors.Join(store.Apply(buildBatch(1, 1000)), store.database.Flush(), os.Truncate(path, size)))
		return store.WriteBackup(filepath.Join(t.TempDir(), "backup"))
	}), kv.ErrCorrupt)
}

func TestFileMissingFromCopyIsNoDamageToStore(t *testing.T) {
	backupPath, options := filepath.Join(t.TempDir(), "backup"), LogOptions()
	options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && filepath.Dir(operation.Path) == backupPath {
			return os.ErrNotExist
		}
		return nil
	}))
	store := openTestStore(t, t.TempDir(), options)
	if err := errors.Join(store.WriteBackup(backupPath), store.Close()); err == nil || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("the backup has the error %v, expected one that keeps the store", err)
	}
}
