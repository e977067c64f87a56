package config

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildNodeConfigs returns the configurations of an orderer and an executor of shard 1.
func buildNodeConfigs(t *testing.T) (orderer, executor *wire.NodeConfig) {
	random, cluster := rand.NewChaCha8([32]byte{}), ledger.ClusterID{Company: 2, Shard: 1}
	seed, publicKey, err := crypto.GenerateSigningKey(random)
	require.NoError(t, err)
	releaseKeys := require.Value(crypto.GenerateThresholdKeys(random, 2, 3))
	clusters := []*wire.ClusterKeys{{}, {OrdererKeys: [][]byte{nil, publicKey}, ShareKeys: releaseKeys.ShareKeys}}
	directory := &wire.Directory{
		Parameters: &wire.Parameters{CheckpointBytes: 1 << 20}, Companies: []*wire.Company{{Id: 1}, {Id: 2, Clusters: clusters}},
	}
	return &wire.NodeConfig{Node: uint32(cluster.Orderer(1)), Directory: directory, SigningSeed: seed},
		&wire.NodeConfig{Node: uint32(cluster.Executor(2)), Directory: directory, ReleaseShare: releaseKeys.Shares[2]}
}

// writeWithoutChecksum stores config as v0.1.0 did, and returns the file's path.
func writeWithoutChecksum(t *testing.T, config *wire.NodeConfig) string {
	path := filepath.Join(t.TempDir(), "config.json")
	config.FormatVersion = FormatVersion
	require.NoError(t, os.WriteFile(path, require.Value(encodeMessage(config)), 0o600))
	return path
}

func TestDamagedPrivateKeyWithoutChecksumIsRefused(t *testing.T) {
	orderer, executor := buildNodeConfigs(t)
	for _, test := range []struct {
		field  string
		config *wire.NodeConfig
		secret []byte
	}{{"signing_seed", orderer, orderer.SigningSeed}, {"release_share", executor, executor.ReleaseShare}} {
		require.Value(LoadNodeConfig(writeWithoutChecksum(t, test.config)))
		for offset := range test.secret {
			test.secret[offset] ^= 0x80
			path := writeWithoutChecksum(t, test.config)
			if _, err := LoadNodeConfig(path); err == nil || !strings.Contains(err.Error(), test.field) {
				t.Fatalf("a flipped bit at offset %d of %s gives the error %v, expected one that names the field", offset, test.field, err)
			}
			require.Value(ReadNodeConfig(path)) // The node's replacement reuses its addresses.
			test.secret[offset] ^= 0x80
		}
	}
}

func TestReplacementExecutorWithoutShareOrChecksumLoads(t *testing.T) {
	_, executor := buildNodeConfigs(t)
	executor.ReleaseShare = nil
	require.Value(LoadNodeConfig(writeWithoutChecksum(t, executor)))
}

// Nothing else in a file of v0.1.0 depends on the checkpoint interval.
func TestKnownBugDamagedNodeConfigWithoutChecksumIsAccepted(t *testing.T) {
	orderer, _ := buildNodeConfigs(t)
	orderer.Directory.Parameters.CheckpointBytes ^= 1
	var violation error
	if loaded, err := LoadNodeConfig(writeWithoutChecksum(t, orderer)); err == nil {
		violation = fmt.Errorf("checkpoint_bytes is %d after a flipped bit, without an error", loaded.Directory.Parameters.CheckpointBytes)
	}
	require.ExpectFailure(t, violation, "after a flipped bit, without an error")
}
