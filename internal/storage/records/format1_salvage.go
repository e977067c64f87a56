package records

import (
	"errors"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// The conversion of a damaged store of format 1 keeps what it can still read as salvage.

const salvageSegmentBytes = 64 << 20

// SalvageBlockRecords durably adds the encoded block records that visitRecords yields to the collection's salvage.
// The next Store serves them.
func (s *Store) SalvageBlockRecords(collection uint64, visitRecords func(add func(height uint64, record []byte) error) error) error {
	var batch Batch
	var content []byte
	writeSegment := func() error {
		if len(content) == 0 {
			return nil
		}
		source := newMemorySource(kindValues, content)
		content = content[:0]
		return salvageSegments(s.backend.GetFiles(), source, collection, []string{kindValues})
	}
	err := visitRecords(func(height uint64, record []byte) error {
		batch.reset()
		batch.PutEncodedWrites(height, GetEncodedWrites(record))
		batch.PutBlock(height, record)
		files.SealFrame(batch.frame)
		if content = append(content, batch.frame...); len(content) < salvageSegmentBytes {
			return nil
		}
		return writeSegment()
	})
	if err != nil {
		return err
	}
	return writeSegment()
}

// ChunkReader adds the records of one chunk of a genesis, in ascending order.
type ChunkReader func(index int, add func(GenesisRecord) error) error

// SalvageGenesisChunks keeps the chunks that an incomplete genesis lacks, and that readChunk yields intact, as salvage.
func (s *Store) SalvageGenesisChunks(collection uint64, readChunk ChunkReader) error {
	list, err := s.GetIncompleteChunkList(collection)
	if errors.Is(err, ErrNoGenesis) {
		return nil
	}
	for firstChunk := 0; err == nil && firstChunk < list.GetChunkCount(); firstChunk += chunksPerTable {
		var isInstalled bool
		if _, isInstalled, err = s.getMetadata(buildChunkBoundsKey(collection, firstChunk)); err == nil && !isInstalled {
			err = s.writeSalvagedTable(collection, list, firstChunk, readChunk)
		}
	}
	return err
}

func (s *Store) writeSalvagedTable(collection uint64, list ChunkList, firstChunk int, readChunk ChunkReader) error {
	var batch kv.Batch
	var chunks [][]byte
	for index := firstChunk; index < min(firstChunk+chunksPerTable, list.GetChunkCount()); index++ {
		var chunk []byte
		err := readChunk(index, func(record GenesisRecord) error {
			chunk = appendRecord(chunk, record.Namespace, record.Key, record.Value)
			return nil
		})
		if ignoreCorruption(err) != nil {
			return err
		}
		if bounds, err := validateChunk(chunk); err == nil && list.matchesChunk(index, chunk) {
			chunks = append(chunks, chunk)
			batch.Set(buildSalvagedBoundsKey(collection, index), 0, bounds.encode())
		}
	}
	if len(chunks) == 0 {
		return nil
	}
	if err := writeGenesisTable(s.backend.GetFiles(), formatSalvagedTableName(collection, firstChunk), chunks); err != nil {
		return err
	}
	return s.commitMetadata(&batch)
}
