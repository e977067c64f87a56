package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"pinegate.example/cordon/internal/storage/kv"
)

const (
	format1Marker = formatMarkerPrefix + "1"
	// format1WatermarkName holds a Pebble sequence number below which every batch of a format-1 store was synced.
	format1WatermarkName = "SYNCED"
)

// InspectFormat1 opens a store of format 1 for reading, and changes none of its files. It fails for any other directory.
// It does not detect the loss of synced writes.
func InspectFormat1(directory string, options Options) (*Store, error) {
	options.IsReadOnly = true
	return openStore(directory, options, func(s *Store, directory string, options Options) error {
		if _, err := s.fileSystem.Stat(s.fileSystem.PathJoin(directory, format1Marker)); err != nil {
			return err
		}
		if err := s.lockDirectory(directory); err != nil {
			return err
		}
		return s.openDatabase(directory, options)
	})
}

// probeNextSequence returns Pebble's next sequence number, which a log-only batch is assigned but does not consume.
func (s *Store) probeNextSequence() (uint64, error) {
	probe := s.database.NewBatch()
	err := errors.Join(probe.LogData(nil, nil), probe.Commit(pebble.NoSync))
	sequence := uint64(probe.SeqNum())
	return sequence, convertError(errors.Join(err, probe.Close()))
}

// upgradeFormat1 returns kv.ErrCorrupt if Pebble has recovered less than the watermark covers.
// Otherwise it gives the store the current marker, which earlier programs refuse.
func (s *Store) upgradeFormat1(directory string) error {
	recoveredSequence, err := s.probeNextSequence()
	if err != nil {
		return err
	}
	getPath := func(name string) string { return s.fileSystem.PathJoin(directory, name) }
	var encoded [8]byte
	file, err := s.fileSystem.Open(getPath(format1WatermarkName))
	if err == nil {
		_, err = file.ReadAt(encoded[:], 0)
		_ = file.Close() // Nothing was written.
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		return convertError(err)
	}
	if syncedSequence := binary.BigEndian.Uint64(encoded[:]); syncedSequence > recoveredSequence {
		return fmt.Errorf("%w: the write-ahead log ends at sequence number %d, but was synced up to %d",
			kv.ErrCorrupt, recoveredSequence, syncedSequence)
	}
	if err := errors.Join(s.fileSystem.RemoveAll(getPath(format1WatermarkName)), s.fileSystem.RemoveAll(getPath("incoming"))); err != nil {
		return err
	}
	return s.fileSystem.Rename(getPath(format1Marker), getPath(formatMarker))
}
