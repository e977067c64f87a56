package pebblekv

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/kv"
)

// backupSuffix turns a format marker into one that Open refuses, so that no node starts on an unprepared backup.
const backupSuffix = "-backup"

// WriteBackup creates directory with a consistent copy of the store, and checks that it opens. On the store's
// own file system the copy consists mostly of hard links. It returns kv.ErrCorrupt only for damage to the store itself.
func (s *Store) WriteBackup(directory string) error {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	copyError := s.writeCopy(directory)
	// Pebble copies a shortened manifest without an error.
	if err := s.prefixes.verifyManifests(); err != nil || !errors.Is(copyError, kv.ErrCorrupt) {
		return cmp.Or(err, copyError)
	}
	// The missing or invalid file may be only the copy's.
	return cmp.Or(s.VerifyFiles(math.MaxInt64), errors.New("the store's copy cannot be opened: "+copyError.Error()))
}

func (s *Store) writeCopy(directory string) error {
	// Pebble syncs its log and then copies the file, which must have every byte.
	s.tail.suspensionCount.Add(1)
	defer s.tail.suspensionCount.Add(-1)
	syncedLogs := s.prefixes.listPrefixes()
	// The files are append-only, so their links hold every byte that the copied entries refer to.
	copyEntries := func() error { return convertError(s.database.Checkpoint(directory, pebble.WithFlushedWAL())) }
	if err := s.files.LinkAll(directory, copyEntries); err != nil {
		return err
	}
	if err := s.completeManifest(directory); err != nil {
		return err
	}
	if err := s.verifyCopiedLogs(directory, syncedLogs); err != nil {
		return err
	}
	if err := checkDatabaseOpens(s.fileSystem, directory); err != nil {
		return err
	}
	markers, err := s.listApprovalMarkers()
	if err != nil {
		return err
	}
	for _, marker := range markers {
		if err := os.WriteFile(filepath.Join(directory, marker), nil, 0o600); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(directory, formatMarker+backupSuffix), nil, 0o600)
}

// verifyCopiedLogs checks the write-ahead logs in a checkpoint, whose Open would take damage for a torn end. The memtables
// still have those entries, so a flush repairs the store.
func (s *Store) verifyCopiedLogs(directory string, synced []logPrefix) error {
	copied := syncedPrefixes{fileSystem: s.fileSystem, directory: directory}
	for _, expected := range synced {
		actual, err := copied.readPrefix(expected.ID, expected.Length)
		switch {
		case expected.ID.IsManifest, errors.Is(err, os.ErrNotExist):
		case err != nil:
			return err
		case actual != expected:
			return errors.Join(fmt.Errorf("%s was damaged; repeat the backup", expected.ID.formatName()), convertError(s.database.Flush()))
		}
	}
	return nil
}

// completeManifest replaces an empty manifest in a checkpoint with the store's. Pebble copies only the bytes that this
// process has written. After an Open that found no log, it keeps the previous manifest, unchanged, until the first flush.
func (s *Store) completeManifest(directory string) error {
	names, err := s.fileSystem.List(directory)
	for _, name := range names {
		if id, isLog := parseLogName(name); isLog && id.IsManifest {
			path := filepath.Join(directory, name)
			if info, err := s.fileSystem.Stat(path); err != nil || info.Size() > 0 {
				return err
			}
			return vfs.Copy(s.fileSystem, filepath.Join(s.directory, name), path)
		}
	}
	return err
}

// IsBackup reports whether directory is from WriteBackup, and has not been opened since.
func IsBackup(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, formatMarker+backupSuffix))
	return err == nil
}

// OpenBackup turns a directory from WriteBackup into a store, and opens it.
func OpenBackup(directory string, options Options) (*Store, error) {
	options.isBackup = true
	for _, marker := range []string{formatMarker, format1Marker} {
		if err := os.Remove(filepath.Join(directory, marker+backupSuffix)); err == nil {
			return Open(directory, options)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	markers, _ := filepath.Glob(filepath.Join(directory, formatMarkerPrefix+"*"))
	return nil, fmt.Errorf("%w: found the markers %q, this program restores %q", ErrUnknownFormat, markers, formatMarker+backupSuffix)
}
