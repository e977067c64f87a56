package update

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// writeIncoming puts the initial state of each of newCollections into dataDirectory. The node ignores that state until
// its configuration has the collection. The files get the owner of dataDirectory, since the caller may be root.
func writeIncoming(dataDirectory, updateDirectory string, merged *wire.NodeConfig, newCollections []uint64) error {
	info, err := os.Stat(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		// A node without a data directory treats every collection as lost, which is safe.
		return nil
	} else if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	setOwner := func(path string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
	}
	directory, err := ledger.NewDirectory(merged.Directory, crypto.NewSuite())
	if err != nil {
		return err
	}
	for _, id := range newCollections {
		collection := directory.FindCollection(ledger.CollectionID(id))
		if collection == nil {
			return fmt.Errorf("the update has no descriptor of its new collection with ID %d", id)
		}
		err := durable.ReplaceDirectory(daemon.GetIncomingPath(dataDirectory, collection.ID), func(stagingPath string) error {
			if err := copyGenesis(merged, collection, config.GetUpdateGenesisPath(updateDirectory, id), stagingPath); err != nil {
				return err
			}
			return filepath.WalkDir(stagingPath, setOwner)
		})
		if err != nil {
			return fmt.Errorf("collection %q: %w", collection.Name, err)
		}
	}
	return nil
}

// copyGenesis copies the imported records at source, if there are any, and verifies the copy.
func copyGenesis(merged *wire.NodeConfig, collection *ledger.Collection, source, destination string) error {
	if durable.IsAbsent(source) {
		return nil
	}
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	if _, err := keyring.OpenGenesis(merged, collection, destination); err != nil {
		return fmt.Errorf("%w; the update is not applied. Copy %s again or, if another executor of this cluster has "+
			"the records, delete it, and this one will fetch them", err, source)
	}
	return nil
}
