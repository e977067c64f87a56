package records

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// No log holds the imported records, so an executor serves every chunk that it can still read, also while its own
// genesis is incomplete after a repair.

func formatSalvagedTableName(collection uint64, chunkIndex int) string {
	return newFileSeries(kindSalvagedGenesis, collection).formatName(uint64(chunkIndex / chunksPerTable))
}

func buildSalvagedBoundsKey(collection uint64, chunkIndex int) []byte {
	return append(buildMetadataKey(metadataSalvagedBounds, collection), encodeNumber(uint64(chunkIndex))...)
}

// salvageGenesisTable keeps the table that starts with firstChunk, and adds the bounds of its chunks to batch.
func (s *Store) salvageGenesisTable(collection uint64, firstChunk int, batch *kv.Batch) error {
	for index := firstChunk; index < firstChunk+chunksPerTable; index++ {
		bounds, _, err := s.getMetadata(buildChunkBoundsKey(collection, index))
		if err != nil {
			return err
		}
		batch.Set(buildSalvagedBoundsKey(collection, index), 0, bounds)
	}
	directory := s.backend.GetFiles()
	err := files.Import(directory, formatSalvagedTableName(collection, firstChunk), directory, formatGenesisTableName(collection, firstChunk))
	if errors.Is(err, kv.ErrCorrupt) {
		return nil // The table is missing.
	}
	return err
}

// removeSalvagedTables runs once the genesis is complete.
func (s *Store) removeSalvagedTables(collection uint64) error {
	directory := s.backend.GetFiles()
	names, err := directory.List(string(newFileSeries(kindSalvagedGenesis, collection)))
	for index := 0; err == nil && index < len(names); index++ {
		err = directory.Remove(names[index])
	}
	return err
}

// GetIncompleteChunkList is GetChunkList for a genesis that may be incomplete.
func (s *Store) GetIncompleteChunkList(collection uint64) (ChunkList, error) {
	list, found, err := s.getMetadata(buildMetadataKey(metadataChunkList, collection))
	if err == nil && !found {
		return nil, ErrNoGenesis
	}
	return list, err
}

// ReadChunkOfIncompleteGenesis is ReadChunk for such a genesis. It returns ErrNoGenesis for a missing or damaged chunk.
func (s *Store) ReadChunkOfIncompleteGenesis(collection uint64, index int) ([]byte, error) {
	list, err := s.GetIncompleteChunkList(collection)
	if err != nil {
		return nil, err
	}
	readFromTable := func(name string, boundsKey []byte) ([]byte, error) {
		t, err := s.openTable(name)
		if err != nil {
			return nil, err
		}
		defer func() { _ = t.GetFile().Close() }() // Nothing was written.
		return s.readChunkFrom(table.Run{t}, boundsKey, list, index)
	}
	chunk, err := readFromTable(formatGenesisTableName(collection, index), buildChunkBoundsKey(collection, index))
	if errors.Is(err, kv.ErrCorrupt) {
		chunk, err = readFromTable(formatSalvagedTableName(collection, index), buildSalvagedBoundsKey(collection, index))
	}
	if errors.Is(err, kv.ErrCorrupt) {
		return nil, ErrNoGenesis
	}
	return chunk, err
}

// salvageGenesis installs the collection's tables in source, if they have the records of an accepted root.
// Otherwise it keeps what remains of them.
func (s *Store) salvageGenesis(source files.Directory, collection uint64, isGenesisRoot func(GenesisRoot) bool) error {
	var allBounds []chunkBounds
	chunker := chunker{emitChunk: func(chunk []byte) error {
		bounds, err := validateChunk(chunk)
		allBounds = append(allBounds, bounds)
		return err
	}}
	names, err := source.List(string(newGenesisSeries(collection)))
	for index := 0; err == nil && index < len(names); index++ {
		err = chunker.addTable(func(visit func(*kv.Entry) error) error { return visitTable(source, names[index], visit) })
	}
	if errors.Is(err, kv.ErrCorrupt) || errors.Is(err, errOtherRecords) {
		return s.salvageDamagedGenesis(source, collection, isGenesisRoot)
	}
	root, rootError := chunker.list.ComputeRoot()
	if err = errors.Join(err, rootError); err != nil {
		return err
	}
	if !isGenesisRoot(root) {
		return s.salvageDamagedGenesis(source, collection, isGenesisRoot)
	}
	return s.installGenesisTables(collection, root, chunker.list, allBounds, func(destination files.Directory, firstChunk int) error {
		name := formatGenesisTableName(collection, firstChunk)
		return files.Import(destination, name, source, name)
	})
}

// salvageDamagedGenesis keeps every table in source. Without an accepted chunk list, all of them are salvage.
func (s *Store) salvageDamagedGenesis(source files.Directory, collection uint64, isGenesisRoot func(GenesisRoot) bool) error {
	list, err := s.salvageChunkFiles(source, collection, isGenesisRoot)
	if err != nil {
		return err
	}
	var firstChunks []int
	for _, kind := range [...]string{kindGenesis, kindSalvagedGenesis} {
		names, err := source.List(string(newFileSeries(kind, collection)))
		if err != nil {
			return err
		}
		for _, name := range names {
			file, _ := parseFileName(name)
			firstChunks = append(firstChunks, int(file.number)*chunksPerTable)
		}
	}
	slices.Sort(firstChunks)
	for _, firstChunk := range slices.Compact(firstChunks) {
		if err := ignoreCorruption(s.importTable(source, collection, list, firstChunk)); err != nil {
			return err
		}
	}
	return nil
}

// salvageChunkFiles stores and returns the chunk list in source, if it is accepted, and stores the bounds as salvage.
func (s *Store) salvageChunkFiles(source files.Directory, collection uint64, isGenesisRoot func(GenesisRoot) bool) (ChunkList, error) {
	payloads, err := readChunkFile(source, collection, chunkListFile)
	if err != nil || len(payloads) == 0 {
		return nil, err
	}
	list := ChunkList(payloads[0])
	root, rootError := list.ComputeRoot()
	allBounds, err := readChunkFile(source, collection, chunkBoundsFile)
	if err != nil || rootError != nil || !isGenesisRoot(root) {
		return nil, err
	}
	if _, err := s.beginGenesis(collection, root, list); err != nil {
		return nil, err
	}
	var batch kv.Batch
	for index, bounds := range allBounds {
		batch.Set(buildSalvagedBoundsKey(collection, index), 0, bounds)
	}
	return list, errors.Join(s.writeChunkFile(collection, chunkBoundsFile, allBounds...), s.commitMetadata(&batch))
}

// importTable installs the table in source that starts with firstChunk if it matches list, and otherwise keeps it as salvage.
func (s *Store) importTable(source files.Directory, collection uint64, list ChunkList, firstChunk int) error {
	file, err := openTableCopy(source, collection, firstChunk)
	if file == nil {
		return err
	}
	name, destination := file.GetName(), s.backend.GetFiles()
	_ = file.Close() // Nothing was written.
	chunks, err := readListedChunks(source, name, list, firstChunk)
	if err != nil {
		return files.Import(destination, formatSalvagedTableName(collection, firstChunk), source, name)
	}
	var batch kv.Batch
	for offset, chunk := range chunks {
		bounds, err := validateChunk(chunk)
		if err != nil {
			return err
		}
		batch.Set(buildChunkBoundsKey(collection, firstChunk+offset), 0, bounds.encode())
	}
	if err := files.Import(destination, formatGenesisTableName(collection, firstChunk), source, name); err != nil {
		return err
	}
	return s.commitMetadata(&batch)
}
