package records

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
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

// ChunkReader adds the readable records of one chunk of a genesis, in ascending order.
type ChunkReader func(index int, add func(GenesisRecord) error) error

// SalvageGenesisChunks keeps the chunks that an incomplete genesis lacks as salvage, as far as readChunk yields them.
// CombineTableCopies completes a partial chunk from the copies of other stores.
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
	readable := recordSet{}
	for index := firstChunk; index < min(firstChunk+chunksPerTable, list.GetChunkCount()); index++ {
		var chunk []byte
		err := readChunk(index, func(record GenesisRecord) error {
			if chunk = appendRecord(chunk, record); len(chunk) > MaxChunkBytes {
				return fmt.Errorf("%w: genesis chunk %d exceeds %d bytes", kv.ErrCorrupt, index, MaxChunkBytes)
			}
			readable[string(append([]byte{byte(record.Namespace)}, record.Key...))] = append([]byte{tagData}, record.Value...)
			return nil
		})
		if ignoreCorruption(err) != nil {
			return err
		}
		if bounds, err := validateChunk(chunk); err == nil && list.matchesChunk(index, chunk) {
			batch.Set(buildSalvagedBoundsKey(collection, index), 0, bounds.encode())
		}
	}
	if len(readable) == 0 {
		return nil
	}
	err := writeTable(s.backend.GetFiles(), formatSalvagedTableName(collection, firstChunk), false, func(writer *table.Writer) error {
		return readable.visitEntries(writer.AddEntry)
	})
	if err != nil {
		return err
	}
	return s.commitMetadata(&batch)
}
