package pebblekv

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// recoverLogTail moves the bytes in LOG-TAIL to their log with a full sync, and removes the file.
// A crash at any step leaves a state from which it can run again.
func (s *syncedPrefixes) recoverLogTail() error {
	sectors, err := s.readTailSectors()
	if err != nil {
		return convertError(err)
	}
	for _, prefix := range slices.Clone(s.prefixes) {
		if prefix.ID.IsManifest {
			continue
		}
		data, err := joinTail(sectors, tailBase{prefix.ID.Number, prefix.Length})
		if err == nil && len(data) > 0 {
			err = s.extendLog(prefix, data)
		}
		if err != nil {
			return err
		}
	}
	return s.removeLogTail()
}

// readTailSectors returns nil for each sector that is missing, unreadable or invalid.
func (s *syncedPrefixes) readTailSectors() ([]*tailSector, error) {
	file, err := s.fileSystem.Open(s.fileSystem.PathJoin(s.directory, logTailName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	content := make([]byte, logTailBytes)
	for offset := 0; offset < logTailBytes; offset += pageBytes {
		if _, err := file.ReadAt(content[offset:][:pageBytes], int64(offset)); err != nil && !errors.Is(err, io.EOF) && !files.IsDiskDamage(err) {
			return nil, err
		}
	}
	sectors := make([]*tailSector, tailSectorCount)
	for index := range sectors {
		if sector, isValid := decodeTailSector(content[index*sectorBytes:][:sectorBytes]); isValid && sector.tailID == s.tailID && sector.index == index {
			sectors[index] = &sector
		}
	}
	return sectors, nil
}

// joinTail returns the bytes that follow base. It returns kv.ErrCorrupt if a synced write may be missing from them.
func joinTail(sectors []*tailSector, base tailBase) (data []byte, err error) {
	end := 0
	for ; end < len(sectors) && sectors[end] != nil && sectors[end].base == base; end++ {
		data = append(data, sectors[end].payload...)
	}
	if end < len(sectors) && sectors[end] == nil {
		return nil, fmt.Errorf("%w: sector %d of %s is missing or invalid", kv.ErrCorrupt, end, logTailName)
	}
	// A write starts only after the previous one is durable.
	isLaterWrite := func(sector *tailSector) bool {
		return sector != nil && sector.base.logNumber == base.logNumber && (sector.base.length > base.length || sector.base == base && sector.writeIndex > end)
	}
	if slices.ContainsFunc(sectors, isLaterWrite) {
		return nil, fmt.Errorf("%w: sector %d of %s, or %s, is older than a later write", kv.ErrCorrupt, end, logTailName, syncedPrefixesName)
	}
	return data, nil
}

func (s *syncedPrefixes) extendLog(prefix logPrefix, data []byte) error {
	file, err := s.fileSystem.OpenReadWrite(s.fileSystem.PathJoin(s.directory, prefix.ID.formatName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	offset := prefix.Length
	_, _ = prefix.Write(data) // It cannot fail.
	_, err = file.WriteAt(data, offset)
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	return s.recordSync(prefix)
}

func (s *syncedPrefixes) removeLogTail() error {
	if err := s.recordTailID(0); err != nil {
		return err
	}
	return s.fileSystem.Remove(s.fileSystem.PathJoin(s.directory, logTailName))
}
