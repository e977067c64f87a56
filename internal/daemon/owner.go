package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/migrate"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ownerKey holds the result of describeStoreOwner. No key of an orderer or an executor starts with its first byte.
var ownerKey = []byte("Owner")

// describeStoreOwner identifies the nodes that may run on one node's store. The executors of a cluster store the same
// state, whereas an orderer stores its own votes. The authority key distinguishes ledgers with equal names.
func describeStoreOwner(nodeConfig *wire.NodeConfig, id ledger.NodeID) string {
	company := findOwnCompany(nodeConfig)
	name := id.FormatName(company.Name)
	if id.Role() == ledger.RoleExecutor {
		name = fmt.Sprintf("the executors of %s-s%d", company.Name, id.Cluster().Shard)
	}
	return fmt.Sprintf("%s under the authority key %x", name, company.AuthorityKey)
}

// checkStoreOwner returns an error if store belongs to another node, cluster or ledger. Version 0.1.0 recorded no
// owner, so the blocks are checked too: an orderer's here, and an executor's by executor.New.
func (c configuration) checkStoreOwner(store kv.Store) error {
	stored, found, err := store.Get(ownerKey, 0)
	if expected := describeStoreOwner(c.config, ledger.NodeID(c.config.Node)); found && string(stored.Value) != expected {
		return fmt.Errorf("%w: its owner is %.300q, expected %q", kv.ErrForeignStore, stored.Value, expected)
	}
	if err == nil && ledger.NodeID(c.config.Node).Role() == ledger.RoleOrderer {
		err = orderer.CheckStoreOrigin(store, c.directory)
	}
	return err
}

// checkFormat1Owner refuses a foreign store of format 1 before it is converted, after which v0.1.0 could not open it.
// It leaves every other error to the ordinary start, which meets it again and can repair it.
func (d *daemon) checkFormat1Owner(ctx context.Context) error {
	options := selectStoreOptions(d.config)
	options.Logger, options.OnFatal = d.logger, d.handleFatalStorageError
	store, err := pebblekv.InspectFormat1(d.config.DataDirectory, options)
	id, isFormat1 := ledger.NodeID(d.config.Node), err == nil
	if isFormat1 {
		if id.Role() == ledger.RoleExecutor {
			err = migrate.CheckRecordOrigin(ctx, store, d.directory, id.Cluster(), d.isForeignGenesisRoot)
		} else {
			err = errors.Join(d.checkStoreOwner(store), orderer.CheckStoredCollections(store, d.directory),
				orderer.CheckStoredCluster(store, d.directory, id.Cluster()), orderer.CheckStoredVoter(store, d.directory, id))
		}
		err = errors.Join(err, d.checkFormat1Role(store), store.Close())
	}
	if errors.Is(err, kv.ErrForeignStore) {
		return fmt.Errorf("%s: %w", d.config.DataDirectory, err)
	}
	if isFormat1 && id.Role() == ledger.RoleOrderer {
		// Two orderers' stores can pass each other's checks, so the votes may still be another orderer's.
		return invalidateStoreIdentity(d.config.DataDirectory)
	}
	return nil
}

// checkFormat1Role returns kv.ErrForeignStore if store has a key that only the other role of v0.1.0 wrote.
func (c configuration) checkFormat1Role(store kv.Store) (foreignErr error) {
	const genesisRootTag, votingRecordTag = 'g', 'v'
	tag, owner := byte(genesisRootTag), "an executor"
	if ledger.NodeID(c.config.Node).Role() == ledger.RoleExecutor {
		tag, owner = votingRecordTag, "an orderer"
	}
	err := store.Scan([]byte{tag}, []byte{tag + 1}, func(kv.Entry) bool {
		foreignErr = fmt.Errorf("%w: its owner is %s", kv.ErrForeignStore, owner)
		return false
	})
	return errors.Join(foreignErr, err)
}

// isForeignGenesisRoot reports whether the descriptor commits to root for other shards only. A damaged root matches no shard.
func (d *daemon) isForeignGenesisRoot(collection *ledger.Collection, root records.GenesisRoot) bool {
	key, err := keyring.LoadKey(d.config, collection.ID, 0)
	if err != nil {
		return false
	}
	for shard := range collection.GenesisMACs {
		if key.IsGenesisRoot(collection, shard, root) {
			return !d.isGenesisRoot(collection, root)
		}
	}
	return false
}

// RecordStoreOwner durably binds store to the node with nodeConfig, unless it has an owner.
func RecordStoreOwner(store kv.Store, nodeConfig *wire.NodeConfig) error {
	if _, found, err := store.Get(ownerKey, 0); err != nil || found {
		return err
	}
	var batch kv.Batch
	batch.Set(ownerKey, 0, []byte(describeStoreOwner(nodeConfig, ledger.NodeID(nodeConfig.Node))))
	return errors.Join(store.Apply(&batch), store.Sync())
}

// adoptPeerStore makes this orderer the owner of the store of any orderer of its cluster.
// The caller must discard that orderer's votes.
func (c configuration) adoptPeerStore(store kv.Store) error {
	self := ledger.NodeID(c.config.Node)
	stored, _, err := store.Get(ownerKey, 0)
	isOwner := func(peer ledger.NodeID) bool { return string(stored.Value) == describeStoreOwner(c.config, peer) }
	if err != nil || self.Role() != ledger.RoleOrderer || !slices.ContainsFunc(c.directory.ListOrderers(self.Cluster()), isOwner) {
		return err
	}
	var batch kv.Batch
	batch.Set(ownerKey, 0, []byte(describeStoreOwner(c.config, self)))
	return store.Apply(&batch)
}

func findOwnCompany(nodeConfig *wire.NodeConfig) *wire.Company {
	for _, manifest := range nodeConfig.Directory.Companies {
		if ledger.CompanyID(manifest.Id) == ledger.NodeID(nodeConfig.Node).Cluster().Company {
			return manifest
		}
	}
	return &wire.Company{}
}
