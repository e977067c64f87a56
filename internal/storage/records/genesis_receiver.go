package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/storage/kv"
)

// GenesisReceiver installs a genesis from untrusted chunks. It is safe for
// concurrent use and starts no goroutine; call AddChunk from several goroutines
// to overlap hashing, table writing and fsync.
//
// It buffers chunks until an aligned group of 16 is complete, and writes each
// group as one table. Chunks may arrive in any order, but memory is bounded only
// if the caller requests, and passes on, a window of ascending indexes.
type GenesisReceiver struct {
	store      *Store
	collection uint64
	root       GenesisRoot
	list       ChunkList

	mutex          sync.Mutex
	bounds         []chunkBounds // by chunk index; zero until the chunk is accepted
	buffered       [][]byte      // by chunk index; nil unless the chunk awaits its group
	installedCount int
}

// NewGenesisReceiver starts or resumes installing the genesis with the trusted
// root. It returns ErrInvalidChunk unless the untrusted list has that root, and
// ErrGenesisMismatch if the collection has another complete genesis. At most one
// receiver per collection may be in use.
func (s *Store) NewGenesisReceiver(collection uint64, root GenesisRoot, list ChunkList) (*GenesisReceiver, error) {
	if listRoot, err := list.ComputeRoot(); err != nil {
		return nil, err
	} else if listRoot != root {
		return nil, fmt.Errorf("%w: chunk list does not match the genesis root", ErrInvalidChunk)
	}
	if _, err := s.beginGenesis(collection, root, list); err != nil {
		return nil, err
	}
	receiver := &GenesisReceiver{
		store: s, collection: collection, root: root, list: slices.Clone(list),
		bounds:   make([]chunkBounds, list.GetChunkCount()),
		buffered: make([][]byte, list.GetChunkCount()),
	}
	if err := receiver.loadInstalledBounds(); err != nil {
		return nil, err
	}
	return receiver, nil
}

func (r *GenesisReceiver) loadInstalledBounds() error {
	var decodeError error
	start, end := buildChunkBoundsKey(r.collection, 0), buildChunkBoundsKey(r.collection, len(r.bounds))
	err := r.store.backend.Scan(start, end, func(entry kv.Entry) bool {
		if len(entry.Key) != len(start) {
			decodeError = fmt.Errorf("%w: key of genesis chunk bounds has %d bytes", kv.ErrCorrupt, len(entry.Key))
			return false
		}
		r.bounds[binary.BigEndian.Uint64(entry.Key[len(start)-8:])], decodeError = decodeChunkBounds(bytes.Clone(entry.Value))
		r.installedCount++
		return decodeError == nil
	})
	return errors.Join(err, decodeError)
}

// ListMissingChunks returns, in ascending order, the indexes that AddChunk still needs.
func (r *GenesisReceiver) ListMissingChunks() []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var missing []int
	for index, bounds := range r.bounds {
		if bounds.First == nil {
			missing = append(missing, index)
		}
	}
	return missing
}

// AddChunk verifies and accepts a chunk, and ignores a repeated one. It retains
// chunk, which the caller must not modify afterwards. ErrInvalidChunk means that
// the sender misbehaved and nothing changed; any other error is local and ends
// the receiver's use.
func (r *GenesisReceiver) AddChunk(index int, chunk []byte) error {
	if !r.list.matchesChunk(index, chunk) {
		return fmt.Errorf("%w: chunk %d of %d does not match the chunk list", ErrInvalidChunk, index, len(r.bounds))
	}
	bounds, err := validateChunk(chunk)
	if err != nil {
		return err
	}
	groupStart := index - index%chunksPerTable
	group, err := r.bufferChunk(groupStart, index, chunk, bounds)
	if err != nil || group == nil {
		return err
	}
	if err := writeGenesisTable(r.store.backend.GetFiles(), formatGenesisTableName(r.collection, groupStart), group); err != nil {
		return fmt.Errorf("write genesis chunks from index %d: %w", groupStart, err)
	}
	// The bounds of a complete group no longer change, so they need no lock.
	if err := r.store.putChunkBounds(r.collection, groupStart, r.bounds[groupStart:groupStart+len(group)]); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.installedCount += len(group)
	return nil
}

// AddSortedRecords is AddChunk for every chunk of the records that visitRecords adds, in ascending
// order of namespace and key.
func (r *GenesisReceiver) AddSortedRecords(visitRecords func(add func(GenesisRecord) error) error) error {
	var c chunker
	c.emitChunk = func(chunk []byte) error { return r.AddChunk(c.list.GetChunkCount()-1, chunk) }
	var encoder recordEncoder
	err := visitRecords(func(record GenesisRecord) error {
		return c.addRecord(encoder.encodeRecord(record))
	})
	if err != nil {
		return err
	}
	return c.flushChunk()
}

// bufferChunk returns the chunk's group if chunk completes it.
func (r *GenesisReceiver) bufferChunk(groupStart, index int, chunk []byte, bounds chunkBounds) ([][]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bounds[index].First != nil {
		return nil, nil
	}
	overlapsPrevious := index > 0 && bytes.Compare(r.bounds[index-1].Last, bounds.First) >= 0
	overlapsNext := index+1 < len(r.bounds) && r.bounds[index+1].First != nil && bytes.Compare(bounds.Last, r.bounds[index+1].First) >= 0
	if overlapsPrevious || overlapsNext {
		return nil, fmt.Errorf("%w: keys of chunk %d overlap an adjacent chunk", ErrInvalidChunk, index)
	}
	r.bounds[index], r.buffered[index] = bounds, chunk
	return takeCompleteGroup(r.buffered, groupStart), nil
}

// takeCompleteGroup removes the chunks of one table from buffered and returns them, unless one is missing.
func takeCompleteGroup(buffered [][]byte, groupStart int) [][]byte {
	group := buffered[groupStart:min(groupStart+chunksPerTable, len(buffered))]
	if slices.ContainsFunc(group, func(chunk []byte) bool { return chunk == nil }) {
		return nil
	}
	defer clear(group)
	return slices.Clone(group)
}

// Finish durably marks the genesis complete. It returns ErrNoGenesis until every
// chunk's AddChunk has returned.
func (r *GenesisReceiver) Finish() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.installedCount != len(r.bounds) {
		return fmt.Errorf("%w: %d of %d chunks are installed", ErrNoGenesis, r.installedCount, len(r.bounds))
	}
	return r.store.completeGenesis(r.collection, r.root, r.list)
}
