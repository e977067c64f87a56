package compatibility

import (
	"archive/zip"
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/test/harness"
)

func hashFiles(directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, entry := range require.Value(os.ReadDir(directory)) {
		if !entry.IsDir() && entry.Name() != "LOCK" {
			hashes[entry.Name()] = sha256.Sum256(require.Value(os.ReadFile(filepath.Join(directory, entry.Name()))))
		}
	}
	return hashes
}

// The store's own node may still run v0.1.0. The two fixtures are different consortia.
func TestForeignStoreOfFormat1IsRefusedUnchanged(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	cluster := ledger.ClusterID{Company: f.ListCompanyNodes("maker")[0].ID.Cluster().Company}
	executor, orderer := f.GetNode(cluster.Executor(0)), f.GetNode(cluster.Orderer(0))
	peer := f.GetNode(cluster.Orderer(3))
	cluster.Shard = 1
	for name, c := range map[string]struct {
		archivePath         string
		source, destination local.Node
	}{
		"executor of another shard":  {"testdata/v0.1.0.zip", f.GetNode(cluster.Executor(0)), executor},
		"executor of another ledger": {"testdata/interrupted/v0.1.0.zip", executor, executor},
		"orderer of another ledger":  {"testdata/interrupted/v0.1.0.zip", orderer, orderer},
		"orderer of another shard":   {"testdata/v0.1.0.zip", f.GetNode(cluster.Orderer(0)), orderer},
		"orderer of the same shard":  {"testdata/v0.1.0.zip", peer, orderer},
		"orderer at an executor":     {"testdata/v0.1.0.zip", orderer, executor},
		"executor at an orderer":     {"testdata/v0.1.0.zip", executor, orderer},
	} {
		t.Run(name, func(t *testing.T) { f.requireStoreRefusedUnchanged(t, c.archivePath, c.source, c.destination) })
	}
}

// Executor 2 of this fixture has executed no block, so only its imported records identify its shard.
func TestImportedRecordsOfAnotherShardAreRefusedUnchanged(t *testing.T) {
	const archivePath = "testdata/interrupted/v0.1.0.zip"
	f := openFixture(t, archivePath)
	cluster := ledger.ClusterID{Company: f.ListCompanyNodes("supplier")[0].ID.Cluster().Company}
	destination := f.GetNode(cluster.Executor(2))
	cluster.Shard = 1
	f.requireStoreRefusedUnchanged(t, archivePath, f.GetNode(cluster.Executor(2)), destination)
}

// requireStoreRefusedUnchanged starts destination on the store that source has in the archive at archivePath.
func (f fixture) requireStoreRefusedUnchanged(t *testing.T, archivePath string, source, destination local.Node) {
	archive, directory := require.Value(zip.OpenReader(archivePath)), destination.GetDataDirectory()
	defer archive.Close()
	sourcePath := require.Value(filepath.Rel(f.Directory, source.GetDataDirectory()))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, require.Value(fs.Sub(archive, sourcePath))))
	originalHashes := hashFiles(directory)
	command := harness.StartCommand(t, nil, "node", "--config", destination.GetConfigPath())
	if command.WaitForExit() == nil || !strings.Contains(command.GetStandardError(), kv.ErrForeignStore.Error()) {
		t.Fatalf("the output is %q, expected a failure that names %q", command.GetStandardError(), kv.ErrForeignStore)
	}
	if !maps.Equal(hashFiles(directory), originalHashes) {
		t.Error("the refused store has changed")
	}
}
