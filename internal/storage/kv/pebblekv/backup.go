package pebblekv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"pinegate.example/cordon/internal/storage/kv"
)

// backupSuffix turns a format marker into one that Open refuses, so that no node starts on an unprepared backup.
const backupSuffix = "-backup"

// WriteBackup creates directory with a consistent copy of the store. On the store's
// own file system the copy consists mostly of hard links.
func (s *Store) WriteBackup(directory string) error {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	// Pebble syncs its log and then copies the file, which must have every byte.
	s.tail.suspensionCount.Add(1)
	defer s.tail.suspensionCount.Add(-1)
	// The files are append-only, so their links hold every byte that the copied entries refer to.
	copyEntries := func() error { return convertError(s.database.Checkpoint(directory, pebble.WithFlushedWAL())) }
	if err := s.files.LinkAll(directory, copyEntries); err != nil {
		return err
	}
	if s.hasFormat3Marker.Load() {
		if err := os.WriteFile(filepath.Join(directory, format3Marker), nil, 0o600); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(directory, formatMarker+backupSuffix), nil, 0o600)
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
