package company

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
)

// forkPartner updates company a with a replacement by b, which b then loses by restoring its directory.
func (c ceremony) forkPartner(replacesAgain bool) {
	path, backupPath := filepath.Join(c.root, "b"), filepath.Join(c.root, "backup")
	replaceOrderer := func(d *Directory) error {
		_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{"b-s0-orderer2"}, OutputDirectory: filepath.Join(c.TempDir(), "new")})
		return err
	}
	c.replaceTree(backupPath, path)
	c.runSteps("b", replaceOrderer)
	c.publishAddress("b", "10.0.2.200:7400")
	c.requireUpdateWithAddress("10.0.2.200:7400")
	c.replaceTree(path, backupPath)
	if replacesAgain {
		c.runSteps("b", replaceOrderer)
	}
	c.publishAddress("b", "10.0.2.201:7400")
}

func TestContradictoryPartnerManifestBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	for _, replacesAgain := range []bool{false, true} {
		c := startBundledCeremony(t)
		c.forkPartner(replacesAgain)
		c.requireUpdateWithAddress("10.0.2.201:7400")
	}
}

func TestOrdererAcceptsContradictoryPartnerManifestThatEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.forkPartner(true)
	c.runSteps("a", func(d *Directory) (err error) {
		d.state.Peers["b"], _, err = d.readPeerManifest(c.exchange, "b")
		c.requireNoError(err)
		return d.saveState()
	})
	c.requireUpdateWithAddress("10.0.2.201:7400")
}
