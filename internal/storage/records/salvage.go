package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"pinegate.example/cordon/internal/storage/files"
)

// A repair takes far more out of the value log than the damaged bytes, and the peers may have lost those blocks too.
// It therefore keeps the removed segments as salvage, whose intact block records are still served to the peers. Nothing
// else reads them, and a peer verifies each record against the stable checkpoint.

// ErrSalvageUnscanned means that a call has scanned one more segment or table, and must be repeated.
var ErrSalvageUnscanned = errors.New("a salvaged file has not been scanned yet")

// salvage is the index of a collection's salvaged segments.
type salvage struct {
	// existed is set when the collection opens.
	existed bool
	mutex   sync.Mutex
	// names is ascending, and segments holds the scanned ones.
	names    []string
	segments map[string]*salvagedSegment
}

type salvagedSegment struct {
	file files.File
	// frameOffsets has the frame of each intact block, by height.
	frameOffsets         map[uint64]int64
	minHeight, maxHeight uint64
}

// salvageSegments adds the named segments of a value log in source to the collection's salvage in destination.
func salvageSegments(destination, source files.Directory, collection uint64, names []string) error {
	series := newFileSeries(kindSalvagedValues, collection)
	existingNames, err := destination.List(string(series))
	var last DamagedFile
	if len(existingNames) > 0 {
		last, _ = parseFileName(existingNames[len(existingNames)-1])
	}
	for index := 0; err == nil && index < len(names); index++ {
		err = files.Import(destination, series.formatName(last.number+1+uint64(index)), source, names[index])
	}
	return err
}

// decodeBlockFrame returns the block record in the payload of a frame, or nil if there is none.
func decodeBlockFrame(payload []byte) (height uint64, record []byte) {
	var writes, recordWithoutWrites []byte
	err := visitLogEntries(payload, func(entry *logEntry) error {
		if namespace := Namespace(entry.Namespace); namespace == namespaceWrites {
			writes = payload[entry.findWritesStart():entry.start]
		} else if namespace == namespaceBlock && len(entry.Key) == 8 {
			height, recordWithoutWrites = binary.BigEndian.Uint64(entry.Key), entry.Data
		}
		return nil
	})
	if err != nil || height == 0 {
		return 0, nil
	}
	return height, AppendRecord(nil, recordWithoutWrites, writes)
}

// scanSalvagedSegment finds every intact frame of file, also after a damaged one whose length is unknown.
func scanSalvagedSegment(file files.File) *salvagedSegment {
	content := files.ReadDamagedRange(file, 0, file.GetSize())
	scanned := &salvagedSegment{file: file, minHeight: math.MaxUint64, frameOffsets: map[uint64]int64{}}
	for offset := 0; offset+files.FrameHeaderBytes < len(content); offset++ {
		start := offset + files.FrameHeaderBytes
		end := start + int(binary.LittleEndian.Uint32(content[offset:]))
		if end > len(content) || content[start] != writesTag {
			continue
		}
		// Decoding rules out a wrong offset sooner than the checksum does.
		height, record := decodeBlockFrame(content[start:end])
		if record == nil {
			continue
		}
		if _, err := files.DecodeFrame(file, content[offset:end], int64(offset)); err == nil {
			scanned.frameOffsets[height], scanned.maxHeight = int64(offset), max(scanned.maxHeight, height)
			scanned.minHeight, offset = min(scanned.minHeight, height), end-1
		}
	}
	return scanned
}

// readBlock returns the block record at height, or nil. Further damage only makes it unavailable.
func (s *salvagedSegment) readBlock(height uint64) (record []byte) {
	if offset, found := s.frameOffsets[height]; found {
		_, _ = files.ScanFrames(s.file, offset, func(_ int64, payload []byte) bool {
			_, record = decodeBlockFrame(payload)
			return false
		})
	}
	return record
}

// hasBlockAfter reports whether the segment has a block above height that is not abandoned.
func (s *salvagedSegment) hasBlockAfter(height uint64, isAbandoned func(record []byte) bool) bool {
	for later := max(s.minHeight, height+1); later <= s.maxHeight; later++ {
		if record := s.readBlock(later); record != nil && !isAbandoned(record) {
			return true
		}
	}
	return false
}

// visitSalvage visits the salvaged segments, newest first, until visit returns false. It scans at most one of them,
// and returns ErrSalvageUnscanned at a second one that needs it.
func (s *Store) visitSalvage(collection uint64, visit func(*salvagedSegment) bool) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	c.salvage.mutex.Lock()
	defer c.salvage.mutex.Unlock()
	hasScanned := false
	for _, name := range slices.Backward(c.salvage.names) {
		if c.salvage.segments[name] == nil {
			if hasScanned {
				return ErrSalvageUnscanned
			}
			file, err := c.directory.Open(name)
			if errors.Is(err, files.ErrCorrupt) {
				continue // An operator has deleted it.
			} else if err != nil {
				return fmt.Errorf("open %s: %w", name, err)
			}
			c.salvage.segments[name], hasScanned = scanSalvagedSegment(file), true
		}
		if !visit(c.salvage.segments[name]) {
			break
		}
	}
	return nil
}

// HadSalvage reports whether an open collection had salvaged segments or snapshots when it opened. It does not block.
func (s *Store) HadSalvage(collection uint64) bool {
	return s.findCollection(collection).salvage.existed
}

// GetSalvagedBlock returns an unverified block record that a repair has discarded, or nil.
func (s *Store) GetSalvagedBlock(collection, height uint64) (record []byte, err error) {
	err = s.visitSalvage(collection, func(segment *salvagedSegment) bool {
		record = segment.readBlock(height)
		return record == nil
	})
	return record, err
}

// DropSalvagedSegment deletes one salvaged segment whose blocks are all at or before height or abandoned, and reports whether
// another call may delete one. The collection must have synced every block through height. isAbandoned takes a block record.
func (s *Store) DropSalvagedSegment(collection, height uint64, isAbandoned func(record []byte) bool) (isUnfinished bool, err error) {
	var removalError error
	err = s.visitSalvage(collection, func(segment *salvagedSegment) bool {
		if isUnfinished = !segment.hasBlockAfter(height, isAbandoned); isUnfinished {
			removalError = s.findCollection(collection).removeSalvagedSegment(segment)
		}
		return !isUnfinished
	})
	if errors.Is(err, ErrSalvageUnscanned) {
		return true, nil
	}
	return isUnfinished, errors.Join(err, removalError)
}

// removeSalvagedSegment runs within visitSalvage, whose visit must then return false.
func (c *collection) removeSalvagedSegment(segment *salvagedSegment) error {
	name := segment.file.GetName()
	c.salvage.names = slices.DeleteFunc(c.salvage.names, func(other string) bool { return other == name })
	delete(c.salvage.segments, name)
	defer c.noteDroppedSalvage()
	// An open file would keep its disk space.
	return errors.Join(segment.file.Close(), c.directory.Remove(name))
}

// DropRefetchedSalvage follows the storing of the verified block at height, in descending order. It deletes a salvaged
// segment that starts with that block once all of its blocks are synced, so that the disk need not hold the log twice.
func (s *Store) DropRefetchedSalvage(collection, height uint64) error {
	var dropError error
	err := s.visitSalvage(collection, func(segment *salvagedSegment) bool {
		if segment.minHeight != height || !s.hasBlocksOf(collection, segment) {
			return true
		}
		if dropError = s.Sync(collection); dropError == nil {
			dropError = s.findCollection(collection).removeSalvagedSegment(segment)
		}
		return false
	})
	if errors.Is(err, ErrSalvageUnscanned) {
		return nil // The scan advances by one segment per block, and so keeps ahead of them.
	}
	return errors.Join(err, dropError)
}

// hasBlocksOf returns false if a block of segment is missing or unreadable.
func (s *Store) hasBlocksOf(collection uint64, segment *salvagedSegment) bool {
	return !slices.ContainsFunc(slices.Sorted(maps.Keys(segment.frameOffsets)), func(height uint64) bool {
		_, isStored, err := s.GetBlockWithoutWrites(collection, height)
		return !isStored || err != nil
	})
}

// Salvage adds to an empty store what the files of a corrupt one, in source, hold of a collection: the block records and snapshots as
// salvage, the intact tables of a genesis that isGenesisRoot accepts, and the other tables as salvage. The collection is
// then recovering.
func (s *Store) Salvage(source files.Directory, collection uint64, isGenesisRoot func(GenesisRoot) bool) error {
	if err := s.setMetadata(buildMetadataKey(metadataRecovering, collection), nil); err != nil {
		return err
	}
	for _, kind := range [...]string{kindSalvagedValues, kindValues} {
		names, err := source.List(string(newFileSeries(kind, collection)))
		if err == nil {
			err = salvageSegments(s.backend.GetFiles(), source, collection, names)
		}
		if err != nil {
			return err
		}
	}
	for _, kind := range [...]string{kindSalvagedSnapshot, kindSnapshot} {
		if err := salvageSnapshotFiles(s.backend.GetFiles(), source, collection, kind); err != nil {
			return err
		}
	}
	return s.salvageGenesis(source, collection, isGenesisRoot)
}

// IsSalvagedSegment reports whether name is that of a store's salvaged segment.
func IsSalvagedSegment(name string) bool { return strings.HasPrefix(name, kindSalvagedValues+"-") }

// IsIndexTable reports whether name is that of a table that a store derives from its value log.
func IsIndexTable(name string) bool { return strings.HasPrefix(name, kindIndex+"-") }
