package company

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestSeparatelyBundledExecutorsHaveOneSharing(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	holderCounts := map[thresholddh.SharingID]int{}
	for _, name := range []string{"a-s0-executor0", "a-s0-executor1", "a-s0-executor2"} {
		output := filepath.Join(c.root, name)
		require.Value(d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: output, NodeNames: []string{name}}))
		nodeConfig := require.Value(config.ReadNodeConfig(filepath.Join(output, name, "config.json")))
		for _, secret := range nodeConfig.CollectionSecrets {
			key := require.Value(keyring.LoadKey(nodeConfig, ledger.CollectionID(secret.Collection), 0))
			holderCounts[key.Shares[0].GetSharingID()]++
		}
	}
	if len(holderCounts) != 3 {
		t.Errorf("3 collections have %d sharings", len(holderCounts))
	}
}

func TestRotatedKeyExistsOnlyInSharesAfterUpdate(t *testing.T) {
	t.Parallel()
	const executor = "a-s0-executor0"
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	backup := t.TempDir()
	c.replaceTree(backup, filepath.Join(c.root, "a"))
	c.requireNoError(c.writeUpdates("updates"))
	updatePath := filepath.Join(c.root, "updates", executor)
	for _, path := range c.listPaths("updates/*") {
		c.requireNoError(os.WriteFile(filepath.Join(path, "plaintext.json"), require.Value(config.EncodeNodeUpdate(c.readUpdate(path).Update)), 0o600))
	}
	content := c.readUpdate(updatePath)
	share := content.Update.Config.CollectionSecrets[0].Share
	if paths := require.Value(keyringtest.FindWholeKey(c.root, share.PublicKey)); len(paths) > 0 {
		t.Errorf("the whole key is in %v", paths)
	}
	if len(require.Value(keyringtest.FindWholeKey(backup, share.PublicKey))) == 0 {
		t.Error("control: the search does not find the key in the company directory from before the update")
	}

	share.Scalar[0] ^= 1
	c.saveUnencrypted(updatePath, content)
	c.requireError(c.applyUpdate("updates", executor), "does not match its verification key")
}
