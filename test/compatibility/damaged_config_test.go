package compatibility

import (
	"os"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// A configuration of v0.1.0 has no checksum. Its first update must repair or refuse damage, since it adds one.
func TestFirstUpdateRepairsOrRefusesDamagedConfig(t *testing.T) {
	const orderer, executor = "maker-s0-orderer1", "maker-s0-executor0"
	for name, test := range map[string]struct {
		node, expectedError string
		flipBit             func(*wire.NodeConfig)
	}{
		"parameter":      {orderer, "", func(c *wire.NodeConfig) { c.Directory.Parameters.CheckpointBytes ^= 1 }},
		"public key":     {orderer, "", func(c *wire.NodeConfig) { c.Directory.Companies[1].Clusters[0].OrdererKeys[2][0] ^= 1 }},
		"signing seed":   {orderer, "signing key", func(c *wire.NodeConfig) { c.SigningSeed[0] ^= 1 }},
		"release share":  {executor, "has no share", func(c *wire.NodeConfig) { c.ReleaseShare[9] ^= 1 }},
		"collection key": {executor, "approved public key", func(c *wire.NodeConfig) { c.CollectionSecrets[0].Secret[0] ^= 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			f := extractFixture(t, "testdata/v0.1.0.zip")
			path := f.FindNode(test.node).GetConfigPath()
			damaged, _ := readNodeDirectory(f.FindNode(test.node))
			test.flipBit(damaged)
			require.NoError(t, os.WriteFile(path, require.Value(protojson.Marshal(damaged)), 0o600))
			_, err := f.UpgradeFormat(t.Context())
			repaired, loadErr := config.LoadNodeConfig(path)
			if test.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), test.expectedError) || loadErr == nil {
					t.Fatalf("the update returned %v and the loader %v, expected %q and an error", err, loadErr, test.expectedError)
				}
				return
			}
			require.NoError(t, err)
			if intact, _ := readNodeDirectory(f.FindNode("maker-s0-orderer2")); !proto.Equal(repaired.GetDirectory(), intact.Directory) {
				t.Errorf("the directory differs from that of an intact orderer; the loader returned %v", loadErr)
			}
		})
	}
}
