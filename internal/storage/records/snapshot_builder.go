package records

import (
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// SnapshotBuilder computes a snapshot in steps. It stores only each chunk's hash and end, from which
// a SnapshotChunkReader computes the chunk again. It is not safe for concurrent use.
type SnapshotBuilder struct {
	stream chunkStream
	// list has the hashes of the stored chunks.
	list ChunkList
}

// NewSnapshotBuilder starts or resumes computing described, whose root and cost it ignores. Every version
// through its position must be stored and synced. The caller must call Close unless the builder completes or fails.
func (s *Store) NewSnapshotBuilder(collection uint64, described *wire.Snapshot) (*SnapshotBuilder, error) {
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, err
	}
	scanner := c.newChunkScanner(described, c.getLogEnd())
	b := &SnapshotBuilder{stream: chunkStream{scanner: scanner}}
	return b, c.visitSnapshotChunks(described.Height, func(chunk *wire.SnapshotChunk) {
		b.list, b.stream.finishedCost = append(b.list, chunk.Hash...), b.stream.finishedCost+chunk.Cost
		scanner.moveAfter(scanner.chunkIndex, chunk)
	})
}

// EstimateProgress returns a cost that grows about evenly with the work, to that of the snapshot.
func (b *SnapshotBuilder) EstimateProgress() uint64 { return b.stream.estimateProgress() }

// Close frees the builder's temporary file.
func (b *SnapshotBuilder) Close() { b.stream.abandonWindow() }

// RunStep does a few milliseconds of work. The last step returns the snapshot with its root and cost, as
// GetSnapshot does from then on. The error is ErrHistoryMissing if a later snapshot has been installed.
func (b *SnapshotBuilder) RunStep() (computed *wire.Snapshot, err error) {
	if isComplete, err := b.stream.runStep(b.storeChunk); !isComplete {
		return nil, err
	}
	c, root := b.stream.scanner.collection, snapshot.ComputeRoot(b.list)
	computed = proto.CloneOf(b.stream.scanner.snapshot)
	computed.Root, computed.Cost = root[:], b.stream.finishedCost
	return computed, c.store.setUnsyncedMetadata(c.buildSnapshotKey(metadataSnapshot, computed.Height), wire.Encode(computed))
}

// storeChunk needs no sync, since a lost chunk is computed again.
func (b *SnapshotBuilder) storeChunk(described *wire.SnapshotChunk, _ []byte) error {
	c := b.stream.scanner.collection
	key := c.buildSnapshotKey(metadataSnapshotChunk, b.stream.scanner.snapshot.Height, uint64(b.list.GetChunkCount()))
	b.list = append(b.list, described.Hash...)
	return c.store.setUnsyncedMetadata(key, wire.Encode(described))
}
