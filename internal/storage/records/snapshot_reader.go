package records

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/wire"
)

// SnapshotChunkReader computes a chunk again. That usually takes one step, but any number of keys may have been
// added between the chunk's keys since. It is not safe for concurrent use.
type SnapshotChunkReader struct {
	scanner *chunkScanner
	hash    []byte
}

// NewSnapshotChunkReader returns the reader of a chunk of the snapshot at height, or ErrNoSnapshot.
func (s *Store) NewSnapshotChunkReader(collection, height uint64, chunkIndex int) (*SnapshotChunkReader, error) {
	c, computed, err := s.findSnapshot(collection, height)
	var previous, chunk wire.SnapshotChunk
	if err == nil {
		err = c.loadSnapshotMetadata(c.buildSnapshotKey(metadataSnapshotChunk, height, uint64(chunkIndex)), &chunk)
	}
	if err != nil {
		return nil, err
	}
	scanner := c.newChunkScanner(computed, chunk.LogEnd)
	if chunkIndex > 0 {
		err = c.loadSnapshotMetadata(c.buildSnapshotKey(metadataSnapshotChunk, height, uint64(chunkIndex-1)), &previous)
		scanner.moveAfter(chunkIndex-1, &previous)
	}
	return &SnapshotChunkReader{scanner, chunk.Hash}, err
}

// RunStep does a few milliseconds of work, in which it passes keyCount keys. From the last step on it returns the
// chunk, checked against its hash. The error may be ErrNoSnapshot.
func (r *SnapshotChunkReader) RunStep() (chunk []byte, keyCount int, err error) {
	s, c := r.scanner, r.scanner.collection
	maxKeyCount := 4 * c.store.limits.getStepEntryCount()
	if !s.isChunkComplete() {
		remainingKeyCount, err := s.scanKeys(maxKeyCount)
		keyCount = maxKeyCount - remainingKeyCount
		if err == nil {
			err = s.gatherer.readValues(c.log, s.encoder.Chunk)
		}
		if errors.Is(err, ErrHistoryMissing) {
			return nil, 0, ErrNoSnapshot
		}
		if err != nil || !s.isChunkComplete() {
			return nil, keyCount, err
		}
	}
	if hash := sha256.Sum256(s.encoder.Chunk); !bytes.Equal(hash[:], r.hash) {
		return nil, keyCount, c.buildChangedChunkError(s.snapshot.Height, s.chunkIndex)
	}
	return s.encoder.Chunk, keyCount, nil
}

func (c *collection) buildChangedChunkError(height uint64, chunkIndex int) error {
	// Merges may have removed the entries of a snapshot that was dropped meanwhile.
	_, err := c.store.GetSnapshot(c.id, height)
	return cmp.Or(err, fmt.Errorf("%w: chunk %d at block %d", ErrChunkChanged, chunkIndex, height))
}
