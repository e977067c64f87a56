package keyring

import (
	"bytes"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// IsGenesisRoot reports whether the descriptor of collection commits to root for shard. k must be the key of epoch 0.
func (k *Key) IsGenesisRoot(collection *ledger.Collection, shard int, root records.GenesisRoot) bool {
	mac := k.ComputeMAC("genesis", root[:])
	return bytes.Equal(mac[:], collection.GenesisMACs[shard])
}

// OpenGenesis reads the whole artifact in directory. It returns records.ErrInvalidArtifact unless the artifact has
// exactly the records that the collection's descriptor commits to, for the shard of the executor with nodeConfig.
func OpenGenesis(nodeConfig *wire.NodeConfig, collection *ledger.Collection, directory string) (*records.GenesisArtifact, error) {
	key, err := LoadKey(nodeConfig, collection.ID, 0)
	if err != nil {
		return nil, err
	}
	artifact, err := records.OpenGenesisArtifact(directory)
	if err != nil {
		return nil, err
	}
	shard := ledger.NodeID(nodeConfig.Node).Cluster().Shard
	if artifact.Collection != uint64(collection.ID) || !key.IsGenesisRoot(collection, shard, artifact.Root) {
		return nil, fmt.Errorf("%w: %s is of another import, shard or collection", records.ErrInvalidArtifact, directory)
	}
	return artifact, nil
}
