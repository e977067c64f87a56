package records

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// VerifyFiles checks that backend has the synced part of each value log and every table in use, and verifies the frames of those
// for which isSelected holds. It opens no collection, and writes nothing. The bundle logs may contain torn frames, and are not checked.
func VerifyFiles(backend kv.Store, isSelected func(name string) bool) error {
	s, directory := NewStore(backend), backend.GetFiles()
	ids := map[uint64]bool{}
	for _, kind := range [...]byte{metadataGenesisRoot, metadataHistory, metadataSyncedEnd} {
		err := backend.Scan([]byte{kind}, []byte{kind + 1}, func(entry kv.Entry) bool {
			if len(entry.Key) == len(buildMetadataKey(kind, 0)) {
				ids[binary.BigEndian.Uint64(entry.Key[1:])] = true
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		c := &collection{id: id, store: s, directory: directory, indexSeries: newFileSeries(kindIndex, id)}
		if err := c.verifyFiles(isSelected); err != nil {
			return err
		}
	}
	return nil
}

func (c *collection) verifyFiles(isSelected func(name string) bool) error {
	history, historyError := c.store.loadHistoryState(c.id)
	manifest, manifestError := c.store.readIndexManifest(c.id)
	syncedEnd, err := c.loadOffset(metadataSyncedEnd)
	if err := errors.Join(historyError, manifestError, err); err != nil {
		return err
	}
	var tableNames []string
	for _, listed := range manifest.Runs {
		syncedEnd = max(syncedEnd, listed.LogEnd)
		for _, number := range listed.TableNumbers {
			tableNames = append(tableNames, c.indexSeries.formatName(number))
		}
	}
	for index := range int(history.Gap.GetTableCount()) {
		tableNames = append(tableNames, c.formatSnapshotTableName(history.Gap.Snapshot.GetHeight(), index))
	}
	list, err := c.store.GetChunkList(c.id)
	if err != nil && !errors.Is(err, ErrNoGenesis) {
		return err
	}
	for index := 0; index < countTables(list) && findBase(history) == nil; index++ {
		tableNames = append(tableNames, formatGenesisTableName(c.id, index*chunksPerTable))
	}
	for _, name := range tableNames {
		if _, err := c.verifyFile(name, math.MaxInt64, isSelected); err != nil {
			return err
		}
	}
	// Each segment begins where the previous one ends.
	for offset := history.LogStart; offset < syncedEnd; {
		name := newFileSeries(kindValues, c.id).formatName(uint64(offset))
		size, err := c.verifyFile(name, syncedEnd-offset, isSelected)
		if err != nil || size == 0 {
			return cmp.Or(err, files.NewCorruptionError(name, "the log ends at offset %d, but was synced up to %d", offset, syncedEnd))
		}
		offset += size
	}
	return nil
}

// verifyFile returns the size of the file with name. If that is selected, it checks the frames in its first maxBytes.
func (c *collection) verifyFile(name string, maxBytes int64, isSelected func(name string) bool) (size int64, err error) {
	file, err := c.directory.Open(name)
	if err != nil {
		return 0, err
	}
	if size = file.GetSize(); isSelected(name) {
		_, err = files.VerifyFrames(file, 0, min(size, maxBytes))
	}
	return size, errors.Join(err, file.Close())
}
