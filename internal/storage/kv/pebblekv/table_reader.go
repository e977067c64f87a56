package pebblekv

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/storage/kv"
)

// maxTableFileBytes is far above the size of a table with 16 chunks of the largest records.
const maxTableFileBytes = 256 << 20

// ReadTable verifies every checksum of a file from WriteTable, and passes its entries to visit in ascending order.
// It reports a damaged file as kv.ErrCorrupt. An entry is valid only during its call of visit.
func ReadTable(path string, options Options, visit func(kv.Entry) error) (err error) {
	content, err := boundedfile.Read(path, maxTableFileBytes)
	if err != nil {
		return err
	}
	// Pebble's errors may quote bytes of the file.
	errDamaged := fmt.Errorf("%w: the table is damaged or truncated", kv.ErrCorrupt)
	reader, err := sstable.NewMemReader(content, options.buildPebbleOptions().MakeReaderOptions())
	if err != nil {
		return errDamaged
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	hasRanges := reader.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeRangeKeySets)
	if hasRanges || reader.ValidateBlockChecksums() != nil {
		return errDamaged
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return errDamaged
	}
	defer func() {
		if iterator.Close() != nil {
			err = errDamaged
		}
	}()
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		key, version, keyErr := decodeKey(pair.K.UserKey)
		value, _, valueErr := pair.Value(nil)
		if keyErr != nil || valueErr != nil || pair.Kind() != sstable.InternalKeyKindSet {
			return errDamaged
		}
		if err := visit(kv.Entry{Key: key, Version: version, Value: value}); err != nil {
			return err
		}
	}
	return nil
}
