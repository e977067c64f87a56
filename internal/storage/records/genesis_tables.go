package records

import (
	"errors"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

func countTables(list ChunkList) int {
	return (list.GetChunkCount() + chunksPerTable - 1) / chunksPerTable
}

func newGenesisSeries(collection uint64) fileSeries { return newFileSeries(kindGenesis, collection) }

// formatGenesisTableName returns the name of the table of a chunk, in a store and in an artifact.
func formatGenesisTableName(collection uint64, chunkIndex int) string {
	return newGenesisSeries(collection).formatName(uint64(chunkIndex / chunksPerTable))
}

// writeGenesisTable writes the records of valid chunks to a synced table.
// The table has no filters: they would take memory for every record, and save a read only for an absent one.
func writeGenesisTable(directory files.Directory, name string, chunks [][]byte) error {
	return writeTable(directory, name, false, func(writer *table.Writer) error {
		entry := kv.Entry{Value: []byte{tagData}}
		for _, chunk := range chunks {
			for len(chunk) > 0 {
				keyStart, keyEnd, recordEnd, _ := decodeRecordHeader(chunk)
				entry.Key, entry.Value = chunk[keyStart:keyEnd], append(entry.Value[:1], chunk[keyEnd:recordEnd]...)
				entry.Version = decodeRecordPosition(chunk)
				if err := writer.AddEntry(&entry); err != nil {
					return err
				}
				chunk = chunk[recordEnd:]
			}
		}
		return nil
	})
}

// writeTable creates a synced table with the entries that fill adds.
func writeTable(directory files.Directory, name string, hasFilters bool, fill func(*table.Writer) error) (err error) {
	file, err := directory.Create(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := table.NewWriter(file, hasFilters)
	if err := fill(writer); err != nil {
		return err
	}
	if err := writer.Finish(); err != nil {
		return err
	}
	return file.Sync()
}

// decodeGenesisEntry returns the record of an entry that writeGenesisTable could have written.
func decodeGenesisEntry(entry *kv.Entry) (record GenesisRecord, isValid bool) {
	if len(entry.Key) == 0 || len(entry.Value) == 0 || entry.Value[0] != tagData {
		return record, false
	}
	return GenesisRecord{Namespace(entry.Key[0]), entry.Key[1:], entry.Value[1:], entry.Version}, true
}

// openCompleteGenesis opens the tables of the collection's genesis, if it is complete.
func (s *Store) openCompleteGenesis(collection uint64) (tables table.Run, isComplete bool, err error) {
	list, err := s.GetChunkList(collection)
	if errors.Is(err, ErrNoGenesis) {
		return nil, false, nil
	}
	if err == nil {
		tables, err = s.openGenesisTables(collection, list)
	}
	return tables, err == nil, err
}

func (s *Store) openGenesisTables(collection uint64, list ChunkList) (tables table.Run, err error) {
	tables = make(table.Run, countTables(list))
	for index := 0; index < len(tables) && err == nil; index++ {
		tables[index], err = s.openTable(formatGenesisTableName(collection, index*chunksPerTable))
	}
	return tables, err
}

// publishGenesis shows the tables of list, which are all durable, to the collection's readers.
func (c *collection) publishGenesis(list ChunkList) error {
	tables, err := c.store.openGenesisTables(c.id, list)
	if err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	v := *c.view.Load()
	v.genesis, v.hasGenesis = tables, true
	c.publishView(v)
	return nil
}
