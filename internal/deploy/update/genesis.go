package update

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// storeReserveBytes is the free space that a copy of imported records must leave to the running node.
const storeReserveBytes = 128 << 20

// incomingWriter puts the initial state of collections into a node's data directory. The node ignores that state
// until its configuration has the collection.
type incomingWriter struct {
	dataDirectory, updateDirectory string
	content                        *envelope.Content
	merged                         *wire.NodeConfig
	// isAfterLoss lets an executor go without imported records, which it then fetches from its cluster.
	isAfterLoss bool
}

// writeCollections writes each of newCollections, and each other collection whose records the update has.
func (w incomingWriter) writeCollections(newCollections []uint64) error {
	directory, err := ledger.NewDirectory(w.merged.Directory, crypto.NewSuite())
	if err != nil {
		return err
	}
	for _, collection := range directory.Collections {
		source := envelope.GetRecordsPath(w.updateDirectory, collection.ID)
		switch {
		case !durable.IsAbsent(source):
			err = w.writeDirectory(collection, func(path string) error { return w.copyGenesis(collection, source, path) })
		case slices.Contains(newCollections, uint64(collection.ID)):
			// A node without a data directory treats every collection as lost, which is safe.
			if err = w.checkStartsEmpty(collection, source); err == nil && !durable.IsAbsent(w.dataDirectory) {
				err = w.writeDirectory(collection, func(string) error { return nil })
			}
		}
		if err != nil {
			return fmt.Errorf("the update is not applied: collection %q: %w", collection.Name, err)
		}
	}
	return nil
}

// removeCollections undoes writeCollections.
func (w incomingWriter) removeCollections(newCollections []uint64) (err error) {
	for _, id := range newCollections {
		err = errors.Join(err, os.RemoveAll(daemon.GetIncomingPath(w.dataDirectory, ledger.CollectionID(id))))
	}
	return err
}

// writeDirectory gives the files of write the owner of the data directory, since the caller may be root.
func (w incomingWriter) writeDirectory(collection *ledger.Collection, write func(path string) error) error {
	// The node can replace any path there with a symbolic link, which must not give it a file outside.
	root, err := os.OpenRoot(w.dataDirectory)
	if err != nil {
		return fmt.Errorf("%w; create that directory for the node's user", err)
	}
	defer func() { _ = root.Close() }()
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return durable.ReplaceDirectory(daemon.GetIncomingPath(w.dataDirectory, collection.ID), func(stagingPath string) error {
		if err := write(stagingPath); err != nil {
			return err
		}
		return fs.WalkDir(root.FS(), filepath.Base(stagingPath), func(path string, _ fs.DirEntry, err error) error {
			return cmp.Or(err, root.Lchown(path, int(owner.Uid), int(owner.Gid)))
		})
	})
}

// checkStartsEmpty returns an error if the node needs imported records of collection, which source should have held.
func (w incomingWriter) checkStartsEmpty(collection *ledger.Collection, source string) error {
	node := ledger.NodeID(w.merged.Node)
	if node.Role() != ledger.RoleExecutor || w.isAfterLoss {
		return nil
	}
	key, err := keyring.LoadKey(w.merged, collection.ID, 0)
	if err != nil {
		return err
	}
	emptyRoot, err := records.ComputeGenesisRoot(nil)
	if err == nil && !key.IsGenesisRoot(collection, node.Cluster().Shard, emptyRoot) {
		err = fmt.Errorf("its imported records are missing. Copy %s too or, if another executor of this cluster has "+
			"them, run \"cordon node apply --after-loss\" on this machine, and this one will fetch them", source)
	}
	return err
}

// copyGenesis decrypts the imported records at source, and verifies the copy.
func (w incomingWriter) copyGenesis(collection *ledger.Collection, source, destination string) error {
	recordsBytes, err := envelope.MeasureRecords(source)
	if err := cmp.Or(err, CheckFreeSpace(w.dataDirectory, recordsBytes)); err != nil {
		return err
	}
	err = w.content.DecryptRecords(source, destination)
	if err == nil {
		_, err = keyring.OpenGenesis(w.merged, collection, destination)
	}
	if err != nil {
		return fmt.Errorf("%w. Copy %s again or, if another executor of this cluster has "+
			"the records, delete it and run \"cordon node apply --after-loss\" on this machine, and this one will fetch them", err, source)
	}
	return nil
}

// CheckFreeSpace requires room for recordsBytes of imported records in directory, because a running node stops when its disk is full.
func CheckFreeSpace(directory string, recordsBytes uint64) error {
	freeBytes, err := files.NewDiskDirectory(directory).MeasureFreeBytes()
	if err != nil {
		return err
	}
	requiredBytes := storeReserveBytes + recordsBytes
	if freeBytes < requiredBytes {
		return fmt.Errorf("its imported records need %d MiB of free space in %s, which has %d MiB", requiredBytes>>20, directory, freeBytes>>20)
	}
	return nil
}
