package records

import (
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// A table's bytes are a function of its records, so the intact frames of several damaged copies can form a whole table.
// A copy from SalvageGenesisChunks is an intact table that lacks records, so those copies are merged by record.

const (
	// TablePageBytes is the length of every result of ReadTablePage but a table's last.
	TablePageBytes = 256 << 10
	// MaxTableBytes bounds a genesis table, whose entries and indexes are larger than its chunks.
	MaxTableBytes = 2 * chunksPerTable * MaxChunkBytes
)

// openTableCopy opens the genesis table with chunkIndex, or the salvaged one if that is longer, as after a crash during
// its replacement. It returns nil if there is neither.
func openTableCopy(directory files.Directory, collection uint64, chunkIndex int) (longest files.File, err error) {
	for _, name := range [...]string{formatGenesisTableName(collection, chunkIndex), formatSalvagedTableName(collection, chunkIndex)} {
		file, err := directory.Open(name)
		if err != nil {
			if ignoreCorruption(err) != nil {
				return nil, err
			}
			continue
		}
		if longest == nil || file.GetSize() > longest.GetSize() {
			longest, file = file, longest
		}
		if file != nil {
			_ = file.Close() // Nothing was written.
		}
	}
	return longest, nil
}

// ReadTablePage returns unverified bytes of the genesis table with chunkIndex. A missing table is empty.
func (s *Store) ReadTablePage(collection uint64, chunkIndex, pageIndex int) ([]byte, error) {
	return s.readTableCopy(collection, chunkIndex, int64(pageIndex)*TablePageBytes, TablePageBytes)
}

func (s *Store) readTableCopy(collection uint64, chunkIndex int, offset, maxBytes int64) ([]byte, error) {
	file, err := openTableCopy(s.backend.GetFiles(), collection, chunkIndex)
	if file == nil {
		return nil, err
	}
	return readDamagedCopy(file, offset, maxBytes)
}

// readDamagedCopy closes file.
func readDamagedCopy(file files.File, offset, maxBytes int64) ([]byte, error) {
	content := files.ReadDamagedRange(file, offset, min(max(file.GetSize()-offset, 0), maxBytes))
	return content, file.Close()
}

// CombineTableCopies returns the verified chunks, by index, of the genesis table with chunkIndex, from the store's own
// copy and the untrusted copies of its peers. It returns nil if they lack a record, or if more than faultBound are forged.
func (s *Store) CombineTableCopies(collection uint64, chunkIndex int, copies [][]byte, faultBound int) (map[int][]byte, error) {
	list, err := s.GetIncompleteChunkList(collection)
	if err != nil {
		return nil, err
	}
	ownCopy, err := s.readTableCopy(collection, chunkIndex, 0, MaxTableBytes)
	if err != nil {
		return nil, err
	}
	firstChunk := chunkIndex - chunkIndex%chunksPerTable
	var chunksByIndex map[int][]byte
	// The own copy may be omitted too, since one from SalvageGenesisChunks has other frames.
	visitSubsets(nil, append(slices.Clip(copies), ownCopy), faultBound+1, func(subset [][]byte) bool {
		chunks, err := readListedChunks(newMemorySource(kindGenesis, combineFrames(subset)), kindGenesis, list, firstChunk)
		if err != nil {
			chunks, err = cutListedChunks(mergeRecords(subset).visitEntries, list, firstChunk)
		}
		// A copy that v0.2.0 salvaged may end with records of the next table.
		if err != nil && len(chunks) != chunksPerTable {
			return true
		}
		chunksByIndex = map[int][]byte{}
		for offset, chunk := range chunks {
			chunksByIndex[firstChunk+offset] = chunk
		}
		return false
	})
	return chunksByIndex, nil
}

// newMemorySource returns a directory with one file, which has a copy of content.
func newMemorySource(name string, content []byte) files.Directory {
	directory := files.NewMemoryDirectory()
	file, _ := directory.Create(name) // Writes to memory do not fail.
	_ = file.Append(content)
	return directory
}

// visitSubsets visits included with each subset of candidates that omits at most maxOmittedCount, until visit returns false.
func visitSubsets(included, candidates [][]byte, maxOmittedCount int, visit func([][]byte) bool) bool {
	if len(candidates) == 0 {
		return visit(included)
	}
	return visitSubsets(append(slices.Clip(included), candidates[0]), candidates[1:], maxOmittedCount, visit) &&
		(maxOmittedCount == 0 || visitSubsets(included, candidates[1:], maxOmittedCount-1, visit))
}

// combineFrames returns the frames up to the first offset at which no copy has an intact one.
func combineFrames(copies [][]byte) (combined []byte) {
	for previousLength := -1; len(combined) > previousLength; {
		previousLength = len(combined)
		for _, content := range copies {
			combined = append(combined, findIntactFrame(content[min(len(combined), len(content)):])...)
		}
	}
	return combined
}

// findIntactFrame returns the frame at the start of data, or nil.
func findIntactFrame(data []byte) []byte {
	if len(data) < files.FrameHeaderBytes {
		return nil
	}
	end := files.FrameHeaderBytes + int(binary.LittleEndian.Uint32(data))
	if end > len(data) || binary.LittleEndian.Uint32(data[4:]) != files.ComputeChecksum(data[files.FrameHeaderBytes:end]) {
		return nil
	}
	return data[:end]
}

// readListedChunks returns the chunks of a table, or an error unless they are those of list from firstChunk on.
func readListedChunks(directory files.Directory, name string, list ChunkList, firstChunk int) ([][]byte, error) {
	return cutListedChunks(func(visit func(*kv.Entry) error) error { return visitTable(directory, name, visit) }, list, firstChunk)
}

func cutListedChunks(readTable func(visit func(*kv.Entry) error) error, list ChunkList, firstChunk int) (chunks [][]byte, err error) {
	chunker := chunker{emitChunk: func(chunk []byte) error {
		if !list.matchesChunk(firstChunk+len(chunks), chunk) {
			return errOtherRecords
		}
		chunks = append(chunks, chunk)
		return nil
	}}
	err = chunker.addTable(readTable)
	if err == nil && len(chunks) != min(chunksPerTable, list.GetChunkCount()-firstChunk) {
		err = errOtherRecords
	}
	return chunks, err
}
