package remote

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/datadir"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Preload creates outputDirectory with the initial store of the node at configPath,
// and last a copy of that configuration, whose path it returns. All of it is synced.
// If Preload fails, it removes outputDirectory.
func Preload(ctx context.Context, w *workload.Workload, configPath, outputDirectory string, onProgress local.ProgressFunc) (_ string, err error) {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return "", err
	}
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	if err != nil {
		return "", fmt.Errorf("node configuration %s: %w", configPath, err)
	}
	if err := createDirectory(outputDirectory); err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(outputDirectory))
		}
	}()
	var artifacts []*records.GenesisArtifact
	genesisDirectory := filepath.Join(outputDirectory, "genesis")
	if ledger.NodeID(nodeConfig.Node).Role() == ledger.RoleExecutor {
		if artifacts, err = buildArtifacts(ctx, w, nodeConfig, directory, genesisDirectory, onProgress); err != nil {
			return "", err
		}
	}
	nodeConfig.DataDirectory, nodeConfig.AdminSocket = provision.DataDirectoryName, provision.AdminSocketName
	if err := datadir.Initialize(filepath.Join(outputDirectory, nodeConfig.DataDirectory), nodeConfig, directory, artifacts); err != nil {
		return "", err
	}
	outputPath := filepath.Join(outputDirectory, provision.ConfigName)
	return outputPath, errors.Join(os.RemoveAll(genesisDirectory), config.SaveNodeConfig(outputPath, nodeConfig), durable.SyncTree(outputDirectory))
}

func buildArtifacts(ctx context.Context, w *workload.Workload, nodeConfig *wire.NodeConfig, directory *ledger.Directory,
	genesisDirectory string, onProgress local.ProgressFunc,
) (artifacts []*records.GenesisArtifact, _ error) {
	var collections []workload.Collection
	for _, collection := range directory.Collections {
		index := w.FindCollection(collection.Name)
		if index < 0 {
			return nil, fmt.Errorf("the workload has no collection %q; give prepare and preload the same workload", collection.Name)
		}
		collections = append(collections, w.Collections[index])
	}
	g, shard := newGenerator(w, collections, "Storing records", onProgress), ledger.NodeID(nodeConfig.Node).Cluster().Shard
	for index, collection := range directory.Collections {
		artifact, err := g.buildArtifact(ctx, filepath.Join(genesisDirectory, strconv.Itoa(index)), collection.ID, collections[index], shard)
		if err == nil {
			err = checkRoot(nodeConfig, collection, artifact.Root)
		}
		if err != nil {
			return nil, fmt.Errorf("collection %q: %w", collection.Name, err)
		}
		artifacts = append(artifacts, artifact)
	}
	return artifacts, nil
}

func checkRoot(nodeConfig *wire.NodeConfig, collection *ledger.Collection, root records.GenesisRoot) error {
	key, err := keyring.LoadKey(nodeConfig, collection.ID, 0)
	if err != nil {
		return err
	}
	if !key.IsGenesisRoot(collection, ledger.NodeID(nodeConfig.Node).Cluster().Shard, root) {
		return errors.New("its records differ from the descriptor's genesis; give prepare and preload the same workload and --record-scale")
	}
	return nil
}
