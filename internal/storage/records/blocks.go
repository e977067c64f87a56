package records

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// GetBlock returns the encoded block record at height, with its writes. The error may be ErrHistoryMissing.
func (s *Store) GetBlock(collection, height uint64) (record []byte, found bool, err error) {
	record, found, err = s.GetBlockWithoutWrites(collection, height)
	if err != nil || !found {
		return nil, false, err
	}
	r, err := s.acquireReader(collection)
	if err != nil {
		return nil, false, err
	}
	defer r.release()
	writes, err := r.readValue(namespaceWrites, encodeNumber(height), 0)
	if err != nil {
		return nil, false, err
	}
	return AppendRecord(nil, record, writes.Data), true, nil
}

// StartReadingEarlierBlocks asks the disk for the byteCount bytes of the value log before the block record at height, since
// the kernel reads ahead only in ascending order. It does not wait, and leaves any error to the later reads.
func (s *Store) StartReadingEarlierBlocks(collection, height uint64, byteCount int64) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return
	}
	defer r.release()
	lookups, err := r.findVersions(namespaceBlock, [][]byte{encodeNumber(height)}, 0)
	if err != nil {
		return
	}
	if pointer, isPointer := findPointer(lookups[0].version.reference); isPointer {
		if segment, err := r.collection.log.findSegment(pointer); err == nil {
			start := max(pointer.offset-byteCount, segment.start)
			files.StartRead(segment.file, start-segment.start, pointer.getEnd()-start)
		}
	}
}

// GetBlockWithoutWrites returns the other fields of the encoded block record at height.
func (s *Store) GetBlockWithoutWrites(collection, height uint64) (record []byte, found bool, err error) {
	value, err := s.GetRecord(collection, namespaceBlock, encodeNumber(height), 0)
	return value.Data, value.Exists, err
}

// GetReleaseHeight returns the height that a release sequence number maps to.
func (s *Store) GetReleaseHeight(collection, sequence uint64) (height uint64, found bool, err error) {
	value, err := s.GetRecord(collection, namespaceRelease, encodeNumber(sequence), 0)
	if err != nil || !value.Exists {
		return 0, false, err
	}
	if len(value.Data) != 8 {
		return 0, false, fmt.Errorf("%w: height of release %d has %d bytes", kv.ErrCorrupt, sequence, len(value.Data))
	}
	return binary.BigEndian.Uint64(value.Data), true, nil
}

// GetDependencyVector returns a stamp with the last dependency vector or delta that was written at
// or before position. The stamp is empty if there is none.
func (s *Store) GetDependencyVector(collection, position uint64) (*wire.BlockStamp, error) {
	vector, err := s.GetRecord(collection, namespaceDependencies, nil, position)
	stamp, isValid := &wire.BlockStamp{}, true
	encoded, isDelta := bytes.CutPrefix(vector.Data, []byte(vectorDeltaPrefix))
	if isDelta {
		stamp.VectorDelta = &wire.VectorDelta{}
		isValid, encoded = stamp.VectorDelta.UnmarshalVT(encoded) == nil, nil
	}
	for isValid && len(encoded) > 0 {
		value, length := binary.Uvarint(encoded)
		stamp.DependencyPositions, encoded, isValid = append(stamp.DependencyPositions, value), encoded[max(length, 0):], length > 0
	}
	if !isValid {
		return nil, fmt.Errorf("%w: dependency vector of position %d", kv.ErrCorrupt, vector.Position)
	}
	return stamp, err
}

// GetProgress returns the collection's progress record.
func (s *Store) GetProgress(collection uint64) (progress []byte, found bool, err error) {
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, false, err
	}
	active := c.view.Load().memtables[0]
	active.mutex.RLock()
	defer active.mutex.RUnlock()
	return bytes.Clone(active.progress), len(active.progress) > 0, nil
}
