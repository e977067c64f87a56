package records

// GenesisRecord is one record of a genesis.
type GenesisRecord struct {
	Namespace  Namespace
	Key, Value []byte
	// Position is that of the record's last write. It is zero except at a member that was added to a running collection.
	Position uint64
}

// ComputeGenesisRoot returns the root that a GenesisBuilder computes for
// records, which may be in any order.
func ComputeGenesisRoot(records []GenesisRecord) (GenesisRoot, error) {
	list, _, err := buildChunks(records)
	if err != nil {
		return GenesisRoot{}, err
	}
	return list.ComputeRoot()
}

// InstallGenesisRecords durably installs records, which may be in any order or
// empty, as the collection's genesis. It works on any kv.Store and starts no
// goroutine. Installing the same genesis again does nothing; installing another
// returns ErrGenesisMismatch.
func (s *Store) InstallGenesisRecords(collection uint64, records []GenesisRecord) (GenesisRoot, error) {
	list, chunks, err := buildChunks(records)
	if err != nil {
		return GenesisRoot{}, err
	}
	root, err := list.ComputeRoot()
	if err != nil {
		return GenesisRoot{}, err
	}
	receiver, err := s.NewGenesisReceiver(collection, root, list)
	if err != nil {
		return GenesisRoot{}, err
	}
	for index, chunk := range chunks {
		if err := receiver.AddChunk(index, chunk); err != nil {
			return GenesisRoot{}, err
		}
	}
	return root, receiver.Finish()
}

func buildChunks(records []GenesisRecord) (list ChunkList, chunks [][]byte, err error) {
	var run sortRun
	for _, record := range records {
		if err := run.addRecord(record); err != nil {
			return nil, nil, err
		}
	}
	chunker := chunker{emitChunk: func(chunk []byte) error {
		chunks = append(chunks, chunk)
		return nil
	}}
	if err = run.visitSorted(chunker.addRecord); err == nil {
		err = chunker.flushChunk()
	}
	return chunker.list, chunks, err
}
