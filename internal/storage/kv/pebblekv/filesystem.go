package pebblekv

import (
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
)

// failStopFS reports every failure to create, write or sync one of the store's files as fatal.
// Pebble answers such a failure on its log with a panic while it holds locks, and a retried fsync
// can succeed although the kernel has dropped the data. Files in other directories, such as those of
// a backup, return their errors. It also keeps the synced prefixes up to date.
type failStopFS struct {
	vfs.FS
	// directory is the store's, in its shortest form.
	directory string
	reporter  *reporter
	prefixes  *syncedPrefixes
	tail      *logTail
	rewriter  *rewriter
}

func (f failStopFS) isInStore(path string) bool { return filepath.Dir(path) == f.directory }

func (f failStopFS) findLog(path string) (id logID, isLog bool) {
	id, isLog = parseLogName(filepath.Base(path))
	return id, isLog && f.isInStore(path)
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapNewFile(name, file, err)
}

// ReuseForWrite gives Pebble a new file during a rewrite, since a recycled write-ahead log keeps its earlier entries.
func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.rewriter.isRunning.Load() {
		f.reporter.stopOnError(f.Remove(oldName))
		return f.Create(newName, category)
	}
	f.prepareRemoval(oldName)
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.wrapNewFile(newName, file, err)
}

func (f failStopFS) Remove(name string) error {
	f.prepareRemoval(name)
	return f.FS.Remove(name)
}

func (f failStopFS) prepareRemoval(path string) {
	if id, isLog := f.findLog(path); isLog {
		f.reporter.stopOnError(f.prefixes.recordRemoval(id))
	}
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(filepath.Clean(name), f.directory+string(filepath.Separator)) {
		return temporaryDirectory{directory}, nil
	}
	return &failStopFile{File: directory, fileSystem: f}, nil
}

// temporaryDirectory is a subdirectory of the store, whose content no restart uses. Pebble would
// panic if a sync of it failed.
type temporaryDirectory struct{ vfs.File }

func (temporaryDirectory) Sync() error { return nil }

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

func (f failStopFS) wrapNewFile(path string, file vfs.File, err error) (vfs.File, error) {
	if !f.isInStore(path) {
		return file, err
	}
	f.reporter.stopOnError(err)
	wrapped := &failStopFile{File: file, fileSystem: f}
	if id, isLog := f.findLog(path); isLog {
		wrapped.written = &logPrefix{ID: id}
		if !id.IsManifest {
			return &writeAheadLog{failStopFile: wrapped, tail: f.tail}, nil
		}
		// Pebble syncs the directory before it writes to a log, but only after it has synced a manifest.
		f.reporter.stopOnError(syncPath(f.FS, f.directory))
	}
	return wrapped, nil
}

type failStopFile struct {
	vfs.File
	fileSystem failStopFS
	// written is nil unless the file is a manifest or a log, whose writes and syncs never overlap.
	written *logPrefix
}

func (f *failStopFile) Write(data []byte) (int, error) {
	// This comes first, because a vfs.File may modify data.
	if f.written != nil {
		_, _ = f.written.Write(data) // It cannot fail.
	}
	count, err := f.File.Write(data)
	f.fileSystem.reporter.stopOnError(err)
	return count, nil
}

// Preallocate is only a hint, which a nearly full disk ignores. Each log would take the size of a whole memtable, however
// little it holds, and a repair has only the space for what it writes.
func (f *failStopFile) Preallocate(offset, length int64) error {
	const minFreeBytes = 1 << 30
	if freeBytes, err := files.NewDiskDirectory(f.fileSystem.directory).MeasureFreeBytes(); err == nil && freeBytes < minFreeBytes {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *failStopFile) Sync() error {
	f.finishSync(f.File.Sync())
	return nil
}

func (f *failStopFile) SyncData() error {
	f.finishSync(f.File.SyncData())
	return nil
}

func (f *failStopFile) finishSync(err error) {
	if err == nil && f.written != nil {
		err = f.fileSystem.prefixes.recordSync(*f.written)
	}
	f.fileSystem.reporter.stopOnError(err)
}

func (f *failStopFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	if isFullSync || err != nil {
		f.finishSync(err)
	}
	return isFullSync, nil
}
