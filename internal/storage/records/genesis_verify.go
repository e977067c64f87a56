package records

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// ErrInvalidArtifact is returned for a genesis artifact that is damaged, incomplete or has other records than expected.
// It never wraps kv.ErrCorrupt, which would make a node discard its store.
var ErrInvalidArtifact = errors.New("the imported records do not match their digest")

var errOtherRecords = errors.New("the table has other records than the manifest lists")

// maxVerifierCount bounds the tables that verifyTables holds in memory.
const maxVerifierCount = 8

// verifyTables checks that the tables hold exactly the chunks of the manifest.
func (a *GenesisArtifact) verifyTables() error {
	var verifiers errgroup.Group
	verifiers.SetLimit(min(runtime.GOMAXPROCS(0), maxVerifierCount))
	for firstChunk := 0; firstChunk < len(a.manifest.Bounds); firstChunk += chunksPerTable {
		verifiers.Go(func() error { return a.readChunks(firstChunk, func([]byte) {}) })
	}
	return verifiers.Wait()
}

// readChunks visits the verified chunks of one table. visit owns each chunk.
func (a *GenesisArtifact) readChunks(firstChunk int, visit func(chunk []byte)) error {
	index, endIndex := firstChunk, min(firstChunk+chunksPerTable, len(a.manifest.Bounds))
	chunker := chunker{emitChunk: func(chunk []byte) error {
		if index == endIndex || !a.manifest.ChunkList.matchesChunk(index, chunk) {
			return errOtherRecords
		}
		// The root does not cover the bounds.
		bounds, err := validateChunk(chunk)
		if err != nil || !bytes.Equal(bounds.encode(), a.manifest.Bounds[index].encode()) {
			return errOtherRecords
		}
		index++
		visit(chunk)
		return nil
	}}
	err := chunker.addTable(func(visit func(*kv.Entry) error) error { return a.readTable(firstChunk, visit) })
	if err == nil && index != endIndex {
		err = errOtherRecords
	}
	if err != nil {
		return fmt.Errorf("%w: table %d in %s: %s", ErrInvalidArtifact, firstChunk/chunksPerTable, a.directory, err.Error())
	}
	return nil
}

// addTable adds the entries that readTable visits. A table ends with a chunk.
func (c *chunker) addTable(readTable func(visit func(*kv.Entry) error) error) error {
	var encoder recordEncoder
	err := readTable(func(entry *kv.Entry) error {
		record, isValid := decodeGenesisEntry(entry)
		if !isValid {
			return errOtherRecords
		}
		return c.addRecord(encoder.encodeRecord(record))
	})
	if err != nil {
		return err
	}
	return c.flushChunk()
}

func (a *GenesisArtifact) readTable(firstChunk int, visit func(*kv.Entry) error) error {
	if a.manifest.Format == format1ManifestFormat {
		return a.readFormat1Table(firstChunk, visit)
	}
	return visitTable(files.NewDiskDirectory(a.directory), formatGenesisTableName(a.Collection, firstChunk), visit)
}

// visitTable verifies a table, and visits its entries.
func visitTable(directory files.Directory, name string, visit func(*kv.Entry) error) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	t, err := table.Open(file, table.NewCache(0))
	if err == nil {
		err = t.Verify(visit)
	}
	return errors.Join(err, file.Close())
}
