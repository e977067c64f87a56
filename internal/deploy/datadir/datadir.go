package datadir

import (
	"errors"
	"os"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Initialize creates the data directory path with an orderer's initial voting state or
// an executor's genesis. An executor needs no artifact of a collection that starts empty.
func Initialize(path string, nodeConfig *wire.NodeConfig, directory *ledger.Directory, artifacts []*records.GenesisArtifact) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	switch role := ledger.NodeID(nodeConfig.Node).Role(); {
	case role == ledger.RoleOrderer:
		return writeStore(path, pebblekv.LogOptions(), func(store *pebblekv.Store) error {
			return errors.Join(daemon.RecordStoreOwner(store, nodeConfig), orderer.InitializeStore(store, directory))
		})
	case role == ledger.RoleExecutor && len(artifacts) > 0:
		return writeStore(path, pebblekv.RecordOptions(), func(store *pebblekv.Store) error {
			recordStore := records.NewStore(store)
			for _, artifact := range artifacts {
				if err := recordStore.InstallGenesisArtifact(artifact); err != nil {
					return err
				}
			}
			return daemon.RecordStoreOwner(store, nodeConfig)
		})
	case role == ledger.RoleExecutor:
		for _, collection := range directory.Collections {
			if err := os.Mkdir(daemon.GetIncomingPath(path, collection.ID), 0o700); err != nil {
				return err
			}
		}
		return nil
	default:
		return nil
	}
}

func writeStore(path string, options pebblekv.Options, write func(*pebblekv.Store) error) error {
	store, err := pebblekv.Open(path, options)
	if err != nil {
		return err
	}
	return errors.Join(write(store), store.Close())
}
