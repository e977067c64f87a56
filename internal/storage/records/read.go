package records

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

// sharedBytesPerKey sizes the allocation that the small values of one GetRecords share.
const sharedBytesPerKey = 16

// GetRecord returns the value of key after the transaction at position.
func (s *Store) GetRecord(collection uint64, namespace Namespace, key []byte, position uint64) (Value, error) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return Value{}, err
	}
	defer r.release()
	value, err := r.readValue(namespace, key, position)
	value.Data = bytes.Clone(value.Data)
	return value, err
}

// readValue returns a Value whose Data is read-only.
func (r *reader) readValue(namespace Namespace, key []byte, position uint64) (value Value, err error) {
	lookups, err := r.findVersions(namespace, [][]byte{key}, position)
	if err != nil || !lookups[0].version.isFound() {
		return Value{}, err
	}
	value.Position = lookups[0].version.position
	value.Data, value.Exists, err = r.log.resolveReference(lookups[0].version.reference)
	return value, err
}

// GetRecords is GetRecord for many keys, and cheaper per key. The result is in the order of keys.
func (s *Store) GetRecords(collection uint64, namespace Namespace, keys [][]byte, position uint64) ([]Value, error) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return nil, err
	}
	defer r.release()
	return r.readValues(namespace, keys, position)
}

func (r *reader) readValues(namespace Namespace, keys [][]byte, position uint64) ([]Value, error) {
	values := make([]Value, 0, len(keys))
	var free []byte
	for batch := range slices.Chunk(keys, prefetchCount) {
		lookups, err := r.findVersions(namespace, batch, position)
		if err != nil {
			return nil, err
		}
		for _, l := range lookups {
			value := Value{Position: l.version.position}
			if l.version.isFound() {
				length := getDataLength(l.version.reference)
				if length > len(free) {
					free = make([]byte, length+sharedBytesPerKey*(len(keys)-1-len(values)))
				}
				if value.Exists = r.reads.addRead(free[:length], l.version.reference); value.Exists {
					value.Data, free = free[:length:length], free[length:]
				}
			}
			values = append(values, value)
		}
		if err := r.reads.finishReads(); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// GetMetadata is GetRecords without the data, so its cost does not depend on their size.
func (s *Store) GetMetadata(collection uint64, namespace Namespace, keys [][]byte, position uint64) ([]Value, error) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return nil, err
	}
	defer r.release()
	values := make([]Value, 0, len(keys))
	for batch := range slices.Chunk(keys, prefetchCount) {
		lookups, err := r.findVersions(namespace, batch, position)
		if err != nil {
			return nil, err
		}
		for _, l := range lookups {
			values = append(values, Value{Exists: l.version.isFound() && l.version.reference[0] != tagTombstone, Position: l.version.position})
		}
	}
	return values, nil
}

// PrefetchRecords caches the newest versions of keys for a later GetRecords, and returns their total size.
func (s *Store) PrefetchRecords(collection uint64, namespace Namespace, keys [][]byte) (byteCount int, err error) {
	r, err := s.acquireReader(collection)
	if err != nil {
		return 0, err
	}
	defer r.release()
	for batch := range slices.Chunk(keys, prefetchCount) {
		lookups, err := r.findVersions(namespace, batch, kv.LatestVersion)
		if errors.Is(err, ErrHistoryMissing) {
			break
		} else if err != nil {
			return 0, err
		}
		for _, l := range lookups {
			byteCount += getDataLength(l.version.reference)
			// This brings a large value into the kernel's page cache, where a recent one still is.
			if pointer, isPointer := findPointer(l.version.reference); isPointer && pointer.offset < r.view.getIndexedEnd() {
				r.collection.log.startRead(pointer)
			}
		}
	}
	return byteCount, nil
}
