package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

var (
	// ErrNoSnapshot is returned for a snapshot or a chunk that is not computed, or has been dropped.
	ErrNoSnapshot = errors.New("the snapshot is not available")
	// ErrChunkChanged means that the index no longer gives a chunk's hash. It is no kv.ErrCorrupt, which the checksums
	// report: every executor of a cluster would discard its store at once.
	ErrChunkChanged = errors.New("a snapshot chunk no longer matches its hash")
)

func (c *collection) buildSnapshotKey(kind byte, numbers ...uint64) []byte {
	key := buildMetadataKey(kind, c.id)
	for _, number := range numbers {
		key = append(key, encodeNumber(number)...)
	}
	return key
}

type metadataMessage interface{ UnmarshalVT(encoded []byte) error }

func decodeMetadata(key, encoded []byte, message metadataMessage) error {
	if message.UnmarshalVT(encoded) != nil {
		return fmt.Errorf("%w: the metadata entry %x cannot be decoded", kv.ErrCorrupt, key)
	}
	return nil
}

// loadSnapshotMetadata returns ErrNoSnapshot if key is absent.
func (c *collection) loadSnapshotMetadata(key []byte, message metadataMessage) error {
	encoded, found, err := c.store.getMetadata(key)
	if err != nil || !found {
		return cmp.Or(err, ErrNoSnapshot)
	}
	return decodeMetadata(key, encoded, message)
}

// visitSnapshotChunks visits the stored chunks of a snapshot from index 0, until one is absent.
func (c *collection) visitSnapshotChunks(height uint64, visit func(*wire.SnapshotChunk)) error {
	var decodeError error
	prefix, chunkIndex := c.buildSnapshotKey(metadataSnapshotChunk, height), uint64(0)
	err := c.store.backend.Scan(prefix, kv.GetPrefixEnd(prefix), func(entry kv.Entry) bool {
		chunk := &wire.SnapshotChunk{}
		decodeError = decodeMetadata(entry.Key, entry.Value, chunk)
		if decodeError != nil || !bytes.Equal(entry.Key[len(prefix):], encodeNumber(chunkIndex)) {
			return false
		}
		visit(chunk)
		chunkIndex++
		return true
	})
	return cmp.Or(err, decodeError)
}

func (s *Store) findSnapshot(id, height uint64) (*collection, *wire.Snapshot, error) {
	c, err := s.getCollection(id)
	if err != nil {
		return nil, nil, err
	}
	computed := &wire.Snapshot{}
	return c, computed, c.loadSnapshotMetadata(c.buildSnapshotKey(metadataSnapshot, height), computed)
}

// GetSnapshot returns the result of the SnapshotBuilder for height, or ErrNoSnapshot.
func (s *Store) GetSnapshot(collection, height uint64) (*wire.Snapshot, error) {
	_, computed, err := s.findSnapshot(collection, height)
	return computed, err
}

// GetSnapshotChunkList returns the concatenated hashes of a snapshot's chunks, or ErrNoSnapshot.
func (s *Store) GetSnapshotChunkList(collection, height uint64) (list []byte, err error) {
	c, computed, err := s.findSnapshot(collection, height)
	if err == nil {
		err = c.visitSnapshotChunks(height, func(chunk *wire.SnapshotChunk) { list = append(list, chunk.Hash...) })
	}
	if err == nil && !hasRoot(list, computed) {
		return nil, ErrNoSnapshot // It is being dropped.
	}
	return list, err
}

func hasRoot(list []byte, s *wire.Snapshot) bool {
	root := snapshot.ComputeRoot(list)
	return bytes.Equal(root[:], s.Root)
}

// DropSnapshotsBefore forgets the computed snapshots of the blocks before height.
func (s *Store) DropSnapshotsBefore(collection, height uint64) error {
	var batch kv.Batch
	for _, kind := range [...]byte{metadataSnapshot, metadataSnapshotChunk} {
		prefix := buildMetadataKey(kind, collection)
		if err := s.addRangeDeletion(&batch, prefix, append(bytes.Clone(prefix), encodeNumber(height)...)); err != nil {
			return err
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	return s.commitMetadata(&batch)
}

// addRangeDeletion adds nothing to batch if the kv.Store has no key in [start, end).
func (s *Store) addRangeDeletion(batch *kv.Batch, start, end []byte) error {
	return s.backend.Scan(start, end, func(kv.Entry) bool {
		batch.DeleteRange(start, end)
		return false
	})
}
