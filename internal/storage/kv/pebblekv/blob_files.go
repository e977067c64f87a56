package pebblekv

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/kv"
)

// blobCorruptionPanic is Pebble v2.1's panic while it reports a blob file that is missing or has an invalid footer.
const blobCorruptionPanic = "unknown metadata type: <nil>"

// recoverBlobCorruption must be deferred. It turns blobCorruptionPanic into kv.ErrCorrupt.
func recoverBlobCorruption(err *error) {
	switch cause := recover(); cause {
	case nil:
	case blobCorruptionPanic:
		*err = fmt.Errorf("%w: a blob file is missing or has an invalid footer", kv.ErrCorrupt)
	default:
		panic(cause)
	}
}

// checkCompactionInputs stops the store before a compaction can raise blobCorruptionPanic on its
// own goroutine, where nothing recovers it.
func (f failStopFS) checkCompactionInputs(compaction pebble.CompactionInfo) {
	names := map[uint64]string{}
	for _, level := range compaction.Input {
		for _, table := range level.Tables {
			addBlobFileNames(names, table)
		}
	}
	for _, name := range names {
		f.reporter.stopOnError(convertError(checkBlobFooter(f, f.PathJoin(f.directory, name))))
	}
}

// addBlobFileNames adds the blob files to which table refers to names, whose keys are file numbers.
func addBlobFileNames(names map[uint64]string, table pebble.TableInfo) {
	// A blob file is never rewritten, so its ID is its file number.
	for _, id := range table.GetBlobReferenceFiles() {
		names[uint64(id)] = fmt.Sprintf("%06d.blob", uint64(id))
	}
}

func checkBlobFooter(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}
