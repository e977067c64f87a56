package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// GetIncomingPath returns the directory by which an update asserts that the node has never run
// collection, and passes an executor its genesis. It is in the data directory, so that a lost disk loses the assertion too.
func GetIncomingPath(dataDirectory string, collection ledger.CollectionID) string {
	return filepath.Join(dataDirectory, records.FormatImportName(uint64(collection)))
}

// installIncoming moves the initial state of new collections into store. Each assertion is
// durably gone before the machine starts, and so before any vote could make it false.
func (d *daemon) installIncoming(store kv.Store) error {
	for _, collection := range d.directory.Collections {
		path := GetIncomingPath(d.config.DataDirectory, collection.ID)
		entries, err := os.ReadDir(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		switch {
		case err != nil:
		case ledger.NodeID(d.config.Node).Role() == ledger.RoleOrderer:
			err = orderer.InitializeCollections(store, []ledger.CollectionID{collection.ID})
		case len(entries) == 0:
			err = d.installEmptyGenesis(records.NewStore(store), collection)
		default:
			err = d.installGenesis(records.NewStore(store), collection, path)
		}
		if errors.Is(err, records.ErrInvalidArtifact) {
			// The files stay until the genesis is installed, so that an operator can repair them if no peer has it.
			d.logger.Error("ignoring imported records; fetching them from the cluster's other executors",
				"collection", collection.Name, "cause", err)
			continue
		}
		if err == nil {
			err = errors.Join(os.RemoveAll(path), durable.SyncPath(d.config.DataDirectory))
		}
		if err != nil {
			return fmt.Errorf("initialize collection %q: %w", collection.Name, err)
		}
	}
	return nil
}

// installImport implements migrate.Options.InstallImport.
func (d *daemon) installImport(store *records.Store, id uint64, cause error) error {
	collection, path := d.directory.FindCollection(ledger.CollectionID(id)), GetIncomingPath(d.config.DataDirectory, ledger.CollectionID(id))
	if collection == nil || durable.IsAbsent(path) {
		return fmt.Errorf("%w; copy this shard's files from \"cordon import\" to %s, or, if another executor of the cluster is ready, "+
			"move the data directory aside; see \"Damage from before the upgrade\" in the manual", cause, path)
	}
	return d.installGenesis(store, collection, path)
}

func (d *daemon) installGenesis(store *records.Store, collection *ledger.Collection, path string) error {
	// A crash may have left part of the artifact after it was installed.
	if _, isInstalled, err := store.GetGenesisRoot(uint64(collection.ID)); err != nil || isInstalled {
		return err
	}
	// A fetched base has replaced the genesis, whose records may be purged by now.
	if base, err := store.ReadBase(uint64(collection.ID)); err != nil || base != nil {
		return err
	}
	artifact, err := keyring.OpenGenesis(d.config, collection, path)
	if err != nil {
		return err
	}
	return store.InstallGenesisArtifact(artifact)
}

// installEmptyGenesis does nothing if the collection has imported records. An executor takes a missing genesis for a lost disk.
func (d *daemon) installEmptyGenesis(store *records.Store, collection *ledger.Collection) error {
	root, err := records.ComputeGenesisRoot(nil)
	if err == nil && d.isGenesisRoot(collection, root) {
		_, err = store.InstallGenesisRecords(uint64(collection.ID), nil)
	}
	return err
}

// isGenesisRoot returns false without the collection's key, which the machine then reports.
func (d *daemon) isGenesisRoot(collection *ledger.Collection, root records.GenesisRoot) bool {
	key, err := keyring.LoadKey(d.config, collection.ID, 0)
	return err == nil && key.IsGenesisRoot(collection, ledger.NodeID(d.config.Node).Cluster().Shard, root)
}
