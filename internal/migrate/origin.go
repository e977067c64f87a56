package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// errOriginConfirmed ends the scan of a collection's block records.
var errOriginConfirmed = errors.New("the origin is confirmed")

// CheckRecordOrigin returns kv.ErrForeignStore if the format-1 records in backend are not those of cluster. It only reads.
// isForeignRoot reports whether a stored genesis root is that of another shard.
func CheckRecordOrigin(
	ctx context.Context, backend kv.Store, directory *ledger.Directory, cluster ledger.ClusterID,
	isForeignRoot func(*ledger.Collection, records.GenesisRoot) bool,
) error {
	storedIDs, err := listCollections(backend)
	if err != nil || len(storedIDs) == 0 {
		return err
	}
	isStored := func(collection *ledger.Collection) bool { return slices.Contains(storedIDs, uint64(collection.ID)) }
	if !slices.ContainsFunc(directory.Collections, isStored) {
		return fmt.Errorf("%w: it has only other collections", kv.ErrForeignStore)
	}
	for _, collection := range directory.Collections {
		c := &conversion{backend: backend, collection: uint64(collection.ID)}
		root, _, err := backend.Get(c.buildKey(format1GenesisRoot), 0)
		if err == nil && len(root.Value) == sha256.Size && isForeignRoot(collection, records.GenesisRoot(root.Value)) {
			return fmt.Errorf("collection %q: %w: it has the imported records of another shard", collection.Name, kv.ErrForeignStore)
		}
		prefix := c.buildKey(format1Block)
		err = c.scanEntries(ctx, prefix, kv.GetPrefixEnd(prefix), func(entry kv.Entry) error {
			return checkBlockOrigin(entry.Value, collection, cluster)
		})
		if err != nil && !errors.Is(err, errOriginConfirmed) {
			return fmt.Errorf("collection %q: %w", collection.Name, err)
		}
	}
	return nil
}

func checkBlockOrigin(encoded []byte, collection *ledger.Collection, cluster ledger.ClusterID) error {
	var record wire.BlockRecord
	var header wire.Header
	if record.UnmarshalVTUnsafe(encoded) != nil || ledger.DecodeHeaderFields(&header, record.Header) != nil {
		return fmt.Errorf("%w: block record", kv.ErrCorrupt)
	}
	if header.Height == 1 && !bytes.Equal(header.ParentHash, collection.GenesisHash[:]) {
		return fmt.Errorf("%w: block 1 follows another descriptor", kv.ErrForeignStore)
	}
	if len(record.BundleStatement) == 0 {
		return nil
	}
	if _, err := ledger.ParseStatement(collection.ID, cluster, record.BundleStatement); err != nil {
		return fmt.Errorf("%w: block %d: %w", kv.ErrForeignStore, header.Height, err)
	}
	return errOriginConfirmed
}
