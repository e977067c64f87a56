package records

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// A step ends after at least minStepKeyCount keys, or once its chunks cost stepCostPerKey for each key that it may pass.
const minStepKeyCount, stepCostPerKey = 128, 128

// SnapshotBuilder computes a snapshot in steps. It stores only each chunk's hash and end, from which
// a SnapshotChunkReader computes the chunk again. It is not safe for concurrent use.
type SnapshotBuilder struct {
	scanner *chunkScanner
	// list and cost cover the stored chunks.
	list []byte
	cost uint64
}

// NewSnapshotBuilder starts or resumes computing described, whose root and cost it ignores. Every version
// through its position must be stored and synced.
func (s *Store) NewSnapshotBuilder(collection uint64, described *wire.Snapshot) (*SnapshotBuilder, error) {
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, err
	}
	b := &SnapshotBuilder{scanner: c.newChunkScanner(described, c.getLogEnd())}
	return b, c.visitSnapshotChunks(described.Height, b.appendChunk)
}

func (b *SnapshotBuilder) appendChunk(chunk *wire.SnapshotChunk) {
	b.list, b.cost = append(b.list, chunk.Hash...), b.cost+chunk.Cost
	b.scanner.moveAfter(b.scanner.chunkIndex, chunk)
	b.scanner.isExhausted = len(chunk.NextKey) == 0
}

// GetCost returns the cost of the chunks so far.
func (b *SnapshotBuilder) GetCost() uint64 { return b.cost }

// RunStep does a few milliseconds of work. The last step returns the snapshot with its root and cost, as
// GetSnapshot does from then on. The error is ErrHistoryMissing if a later snapshot has been installed.
func (b *SnapshotBuilder) RunStep() (computed *wire.Snapshot, err error) {
	s, c := b.scanner, b.scanner.collection
	remainingKeyCount := max(c.store.limits.getStepEntryCount()/4, minStepKeyCount)
	for maxCost := b.cost + uint64(stepCostPerKey*remainingKeyCount); !s.isExhausted; {
		if remainingKeyCount == 0 || b.cost >= maxCost {
			return nil, nil
		}
		if remainingKeyCount, err = s.scanKeys(remainingKeyCount); err == nil && s.isChunkComplete() && s.encoder.Cost > 0 {
			err = b.storeChunk()
		}
		if err != nil {
			return nil, err
		}
	}
	root := snapshot.ComputeRoot(b.list)
	computed = proto.CloneOf(s.snapshot)
	computed.Root, computed.Cost = root[:], b.cost
	return computed, c.store.setUnsyncedMetadata(c.buildSnapshotKey(metadataSnapshot, computed.Height), wire.Encode(computed))
}

// storeChunk needs no sync, since a lost chunk is computed again.
func (b *SnapshotBuilder) storeChunk() error {
	s, c := b.scanner, b.scanner.collection
	hash := sha256.Sum256(s.encoder.Chunk)
	chunk := &wire.SnapshotChunk{Hash: hash[:], Cost: s.encoder.Cost, LogEnd: s.logEnd}
	if !s.isExhausted {
		chunk.NextKey, chunk.NextPosition = s.nextKey, s.nextPosition
	}
	key := c.buildSnapshotKey(metadataSnapshotChunk, s.snapshot.Height, uint64(s.chunkIndex))
	b.appendChunk(chunk)
	return c.store.setUnsyncedMetadata(key, wire.Encode(chunk))
}
