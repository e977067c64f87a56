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

// VerifyFiles checks that backend has the synced part of each log and every table in use, and verifies the frames of those
// for which isSelected holds. It opens no collection, and writes nothing.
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
	// These files repeat what the store has elsewhere, so they may be absent.
	chunkFileNames, err := c.directory.List(string(newFileSeries(kindChunks, c.id)))
	if err != nil {
		return err
	}
	if len(list) > 0 && findBase(history) == nil {
		tableNames = append(tableNames, chunkFileNames...)
	}
	for _, name := range tableNames {
		if _, err := c.verifyFile(name, math.MaxInt64, isSelected); err != nil {
			return err
		}
	}
	// Each segment begins where the previous one ends.
	var segmentStarts []int64
	for offset := history.LogStart; offset < syncedEnd; {
		name := newFileSeries(kindValues, c.id).formatName(uint64(offset))
		segmentStarts = append(segmentStarts, offset)
		size, err := c.verifyFile(name, syncedEnd-offset, isSelected)
		if err != nil || size == 0 {
			return cmp.Or(err, files.NewCorruptionError(name, "the log ends at offset %d, but was synced up to %d", offset, syncedEnd))
		}
		offset += size
	}
	return c.verifyBundles(segmentStarts, syncedEnd, isSelected)
}

// verifyBundles takes the segments of the value log and its synced end. The bundle log keeps the torn frames of
// earlier processes, so an invalid frame is damage only if the value log points to a bundle that cannot be read.
func (c *collection) verifyBundles(segmentStarts []int64, syncedEnd int64, isSelected func(name string) bool) (err error) {
	if c.bundles, err = openLog(c.directory, newFileSeries(kindBundles, c.id), 0, 0); err != nil {
		return err
	}
	defer func() {
		for _, s := range c.bundles.listSegments() {
			err = errors.Join(err, s.file.Close())
		}
	}()
	bundlesStart, err := c.loadOffset(metadataBundlesStart)
	if err = errors.Join(err, c.loadBundleRange()); err != nil {
		return err
	}
	hasInvalidFrame := slices.ContainsFunc(c.bundles.listSegments(), func(s segment) bool {
		if !isSelected(s.file.GetName()) {
			return false
		}
		_, err := files.VerifyFrames(s.file, 0, s.file.GetSize())
		return err != nil
	})
	// The bundles ascend, so no segment before one with a dropped bundle points to a kept one.
	for index, hasDropped := len(segmentStarts)-1, false; hasInvalidFrame && index >= 0 && !hasDropped && err == nil; index-- {
		err = c.visitBundlePointers(segmentStarts[index], syncedEnd, func(encoded []byte, pointer logPointer) (err error) {
			if hasDropped = hasDropped || pointer.offset < bundlesStart; pointer.offset >= bundlesStart {
				_, err = c.bundles.readPointer(encoded)
			}
			return err
		})
	}
	return err
}

// visitBundlePointers reads the segment of the value log at start, as far as it precedes the offset end.
func (c *collection) visitBundlePointers(start, end int64, visit func(encoded []byte, pointer logPointer) error) error {
	file, err := c.directory.Open(newFileSeries(kindValues, c.id).formatName(uint64(start)))
	if err != nil {
		return err
	}
	var visitError error
	_, err = files.ScanFrames(file, 0, func(offset int64, payload []byte) bool {
		if start+offset >= end {
			return false
		}
		visitError = visitLogEntries(payload, func(entry *logEntry) error {
			if Namespace(entry.Namespace) != namespaceBundle {
				return nil
			}
			pointer, err := decodeLogPointer(entry.Data)
			if err != nil {
				return err
			}
			return visit(entry.Data, pointer)
		})
		return visitError == nil
	})
	return errors.Join(err, visitError, file.Close())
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
