package release

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// Filters release a checkpoint only after every earlier bundle, and resume from the stable checkpoint.
// Nobody needs a bundle before that checkpoint again. Since format 2 a block record therefore has only
// the bundle's statement. The body is stored apart, deleted after the checkpoint, and never transferred.
// The same holds for the encapsulations, since a peer that is behind that checkpoint copies records instead.

// errBundleDropped means that a stable checkpoint covers the bundle. A filter that asks for it will get that checkpoint,
// or decline the body.
var errBundleDropped = errors.New("the bundle precedes a stable checkpoint")

// separateBundle moves the fields that are not kept for good out of record.
func separateBundle(record *wire.BlockRecord) *wire.BlockRecord {
	bundle := &wire.BlockRecord{BundleBody: record.BundleBody, Queries: record.Queries, Encapsulations: record.Encapsulations}
	record.BundleBody, record.Queries, record.Encapsulations = nil, nil, nil
	return bundle
}

// loadBundle undoes separateBundle for a stored record.
func (b *Builder) loadBundle(record *Record) error {
	if !record.ParsedHeader.GetRules().StoresBundlesSeparately {
		return nil
	}
	encoded, found, err := b.Store.GetBundle(uint64(b.Collection.ID), record.ParsedHeader.Height)
	switch {
	case err != nil:
		return err
	case !found:
		return errBundleDropped
	case record.UnmarshalVTUnsafe(encoded) != nil:
		return fmt.Errorf("%w: bundle of block %d", kv.ErrInconsistent, record.ParsedHeader.Height)
	}
	return nil
}
