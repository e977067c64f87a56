package company

import (
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// publishAddress publishes a manifest of company with address for its first orderer.
func (c ceremony) publishAddress(company, address string) {
	c.runSteps(company, func(d *Directory) error {
		d.state.Manifest.Orderers[0].Address = address
		return d.PublishManifest(c.exchange)
	})
}

// requireUpdateWithAddress updates an orderer of company a with the latest manifests, and requires a peer at address.
func (c ceremony) requireUpdateWithAddress(address string) {
	c.Helper()
	output := "updates-" + filepath.Base(c.TempDir())
	c.runSteps("a", func(d *Directory) error {
		_, err := d.WriteUpdates(UpdateOptions{Inventory: &wiring.Inventory{}, ExchangeDirectory: c.exchange, OutputDirectory: filepath.Join(c.root, output)})
		return err
	})
	c.requireNoError(c.applyUpdate(output, "a-s0-orderer0"))
	peers := require.Value(config.LoadNodeConfig(c.getConfigPath("a-s0-orderer0"))).Peers
	if !slices.ContainsFunc(peers, func(peer *wire.Endpoint) bool { return peer.Address == address }) {
		c.Fatalf("the orderer's peers are %v, expected one at %s", peers, address)
	}
}

func TestUnusablePartnerAddressBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.publishAddress("b", "10.0.2.200:7400")
	c.requireUpdateWithAddress("10.0.2.200:7400")
	for _, address := range []string{"10.0.1.1:7400", "10.0.3.1:7400", "10.1.0.1:7400", "malformed"} {
		c.publishAddress("b", address)
		c.requireUpdateWithAddress("10.0.2.200:7400")
	}
	c.publishAddress("c", "10.0.3.200:7400")
	c.requireUpdateWithAddress("10.0.3.200:7400")
	c.publishAddress("b", "10.0.2.201:7400")
	c.requireUpdateWithAddress("10.0.2.201:7400")
}

func TestUnusableAddressOfNonPartnerBlocksOnlyItsAgreement(t *testing.T) {
	t.Parallel()
	c := startPrivateCeremony(t)
	c.runSteps("a", c.writeAllBundles)
	c.publishAddress("b", "10.0.1.1:7400")
	c.runSteps("a", func(d *Directory) error {
		delete(d.state.Peers, "b")
		_, err := d.AddPeer(c.getManifestPath("b"), c.fingerprints["b"])
		return err
	})
	c.requireUpdateWithAddress("10.0.1.2:7400")
	c.runSteps("ab", c.buildProposeStep(pairCollection))
	c.requireError(c.runStep("a", c.sign), "same address")
}
