package records

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

var (
	// ErrNoGenesis is returned when a collection has no complete genesis.
	ErrNoGenesis = errors.New("genesis is not completely installed")
	// ErrGenesisMismatch is returned when a collection already has another genesis.
	ErrGenesisMismatch = errors.New("a genesis with another root is installed")
	// ErrChunkIndex is returned by ReadChunk for an index outside the chunk list.
	ErrChunkIndex = errors.New("genesis chunk index is out of range")
)

// GetGenesisRoot reports whether the collection has a complete genesis, and its root.
func (s *Store) GetGenesisRoot(collection uint64) (root GenesisRoot, complete bool, err error) {
	value, found, err := s.getMetadata(buildMetadataKey(metadataGenesisRoot, collection))
	if err != nil || !found {
		return root, false, err
	}
	if len(value) != len(root) {
		return root, false, fmt.Errorf("%w: genesis root has %d bytes", kv.ErrCorrupt, len(value))
	}
	return GenesisRoot(value), true, nil
}

// GetChunkList returns the chunk list of the collection's genesis, or ErrNoGenesis.
func (s *Store) GetChunkList(collection uint64) (ChunkList, error) {
	if _, complete, err := s.GetGenesisRoot(collection); err != nil {
		return nil, err
	} else if !complete {
		return nil, ErrNoGenesis
	}
	list, found, err := s.getMetadata(buildMetadataKey(metadataChunkList, collection))
	if err == nil && !found {
		err = fmt.Errorf("%w: genesis chunk list is missing", kv.ErrCorrupt)
	}
	return list, err
}

// getCachedChunkList returns a read-only list. That of a complete genesis never changes.
func (s *Store) getCachedChunkList(collection uint64) (ChunkList, error) {
	if cached, found := s.chunkLists.Load(collection); found {
		return cached.(ChunkList), nil
	}
	list, err := s.GetChunkList(collection)
	if err == nil {
		s.chunkLists.Store(collection, list)
	}
	return list, err
}

// ReadChunk returns chunk index of the collection's genesis, checked against its
// hash. It returns ErrNoGenesis or ErrChunkIndex for a chunk that it does not have.
func (s *Store) ReadChunk(collection uint64, index int) ([]byte, error) {
	list, err := s.getCachedChunkList(collection)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= list.GetChunkCount() {
		return nil, fmt.Errorf("%w: index %d, chunk count %d", ErrChunkIndex, index, list.GetChunkCount())
	}
	c, err := s.getCollection(collection)
	if err != nil {
		return nil, err
	}
	current := c.view.Load()
	if current.getBase() != nil {
		return nil, ErrNoSnapshot
	}
	return s.readChunkFrom(current.genesis, buildChunkBoundsKey(collection, index), list, index)
}

func (s *Store) readChunkFrom(tables table.Run, boundsKey []byte, list ChunkList, index int) ([]byte, error) {
	encodedBounds, _, err := s.getMetadata(boundsKey)
	if err != nil {
		return nil, err
	}
	bounds, err := decodeChunkBounds(encodedBounds)
	if err != nil {
		return nil, err
	}
	chunk, iterator := make([]byte, 0, targetChunkBytes+4096), tables.NewIterator()
	for entry := iterator.Seek(bounds.First, kv.LatestVersion); entry != nil && len(chunk) <= MaxChunkBytes; entry = iterator.Next() {
		record, isValid := decodeGenesisEntry(entry)
		if !isValid || bytes.Compare(entry.Key, bounds.Last) > 0 {
			break
		}
		chunk = appendRecord(chunk, record)
		if bytes.Equal(entry.Key, bounds.Last) {
			break // Damage to the next entry must not fail this chunk.
		}
	}
	if err := iterator.GetError(); err != nil {
		return nil, err
	}
	if !list.matchesChunk(index, chunk) {
		return nil, fmt.Errorf("%w: genesis chunk %d does not match its hash", kv.ErrCorrupt, index)
	}
	return chunk, nil
}

// VerifyGenesis reads the collection's whole state at position 0 and returns
// kv.ErrCorrupt unless it has the stored root.
func (s *Store) VerifyGenesis(collection uint64) error {
	list, err := s.GetChunkList(collection)
	for index := 0; index < list.GetChunkCount() && err == nil; index++ {
		_, err = s.ReadChunk(collection, index)
	}
	return err
}

// beginGenesis stores list, after it has removed the remains of an incomplete
// genesis with another list. It reports whether the genesis is already complete.
func (s *Store) beginGenesis(collection uint64, root GenesisRoot, list ChunkList) (complete bool, err error) {
	installedRoot, complete, err := s.GetGenesisRoot(collection)
	if complete && installedRoot != root {
		return false, ErrGenesisMismatch
	}
	if err != nil || complete {
		return complete, err
	}
	listKey := buildMetadataKey(metadataChunkList, collection)
	previousList, found, err := s.getMetadata(listKey)
	if err != nil {
		return false, err
	}
	var batch kv.Batch
	if found && !bytes.Equal(previousList, list) {
		prefix := buildMetadataKey(metadataChunkBounds, collection)
		batch.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
		if err := s.commitMetadata(&batch); err != nil {
			return false, err
		}
		for index := 0; index < ChunkList(previousList).GetChunkCount(); index += chunksPerTable {
			if err := s.backend.GetFiles().Remove(formatGenesisTableName(collection, index)); err != nil {
				return false, err
			}
		}
		batch.Reset()
	}
	if err := s.writeChunkFile(collection, chunkListFile, list); err != nil {
		return false, err
	}
	batch.Set(listKey, 0, list)
	return false, s.backend.Apply(&batch)
}

func buildChunkBoundsKey(collection uint64, index int) []byte {
	return append(buildMetadataKey(metadataChunkBounds, collection), encodeNumber(uint64(index))...)
}

// putChunkBounds marks consecutive chunks, whose records are durable, as installed.
func (s *Store) putChunkBounds(collection uint64, firstIndex int, allBounds []chunkBounds) error {
	var batch kv.Batch
	for offset, bounds := range allBounds {
		batch.Set(buildChunkBoundsKey(collection, firstIndex+offset), 0, bounds.encode())
	}
	return s.backend.Apply(&batch)
}

// completeGenesis publishes the tables before it stores the root, because a concurrent reader that
// finds the root expects them in the view. openMutex keeps the collection from being opened in between.
func (s *Store) completeGenesis(collection uint64, root GenesisRoot, list ChunkList) error {
	if err := s.writeChunkBoundsFile(collection, list); err != nil {
		return err
	}
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	if c := s.findCollection(collection); c != nil {
		if err := c.publishGenesis(list); err != nil {
			return err
		}
	}
	if err := s.setMetadata(buildMetadataKey(metadataGenesisRoot, collection), root[:]); err != nil {
		return err
	}
	return s.removeSalvagedTables(collection)
}
