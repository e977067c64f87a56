package orderer

import (
	"bytes"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// CheckStoreOrigin returns kv.ErrForeignStore if the stored block 1 of a collection follows another descriptor.
func CheckStoreOrigin(store kv.Store, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		entry, found, err := store.Get(buildKey(keyCommit, collection.ID), 1)
		if err != nil {
			return err
		}
		var header wire.Header
		if err := header.UnmarshalVTUnsafe(entry.Value); err != nil {
			return markCorrupt(err)
		}
		if found && !bytes.Equal(header.ParentHash, collection.GenesisHash[:]) {
			return fmt.Errorf("%w: block 1 of collection %q follows another descriptor", kv.ErrForeignStore, collection.Name)
		}
	}
	return nil
}
