package pebblekv

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"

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
	isChecked := map[uint64]bool{}
	for _, level := range compaction.Input {
		for _, table := range level.Tables {
			// A blob file is never rewritten, so its ID is its file number.
			for _, id := range table.GetBlobReferenceFiles() {
				if number := uint64(id); !isChecked[number] {
					isChecked[number] = true
					f.reporter.stopOnError(convertError(f.checkBlobFooter(number)))
				}
			}
		}
	}
}

func (f failStopFS) checkBlobFooter(number uint64) (err error) {
	file, err := f.Open(f.PathJoin(f.directory, fmt.Sprintf("%06d.blob", number)))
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
