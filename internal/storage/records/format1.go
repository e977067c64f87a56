package records

import (
	"bytes"
	"fmt"
	"path/filepath"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// format1ManifestFormat marks an artifact of Pebble tables, whose keys begin with 'r' and the collection.
// One exists if an import was under way during the upgrade from format 1.
const format1ManifestFormat = "cordon-genesis-1"

func (a *GenesisArtifact) readFormat1Table(firstChunk int, visit func(*kv.Entry) error) error {
	path, prefix := filepath.Join(a.directory, fmt.Sprintf("%06d.sst", firstChunk/chunksPerTable)), buildMetadataKey('r', a.Collection)
	return pebblekv.ReadTable(path, pebblekv.RecordOptions(), func(entry kv.Entry) error {
		var hasPrefix bool
		if entry.Key, hasPrefix = bytes.CutPrefix(entry.Key, prefix); !hasPrefix {
			return errOtherRecords
		}
		return visit(&entry)
	})
}

func (a *GenesisArtifact) convertFormat1Table(destination files.Directory, firstChunk int) error {
	var chunks [][]byte
	if err := a.readChunks(firstChunk, func(chunk []byte) { chunks = append(chunks, chunk) }); err != nil {
		return err
	}
	return writeGenesisTable(destination, formatGenesisTableName(a.Collection, firstChunk), chunks)
}
