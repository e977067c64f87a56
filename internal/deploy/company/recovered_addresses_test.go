package company

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// publishPartnerPort returns the new address of an orderer of b.
func (c ceremony) publishPartnerPort(port int) (address string) {
	c.runSteps("b", func(d *Directory) error {
		_, err := d.WriteManifest(parseInventory(fmt.Sprintf("nodes: {b-s0-orderer1: {port: %d}}", port)), c.exchange)
		address = d.state.Manifest.Orderers[1].Address
		return err
	})
	return address
}

// recoverAfterPartnerMove recovers a from a backup that lacks the returned address, which its orderers have.
func (c ceremony) recoverAfterPartnerMove() string {
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	address := c.publishPartnerPort(7777)
	c.updateNodes("updates", allOrderers...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	return address
}

func (c ceremony) requireAddressAfterUpdate(output, address string) {
	c.Helper()
	c.requireNoError(c.applyUpdate(output, firstOrderer))
	c.requirePeerAddress(c.readConfig(firstOrderer), address)
}

func TestReplacementAfterRecoveryKeepsPartnersAddress(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"a-s0-row0-filter0", "a-s0-orderer3"} {
		c := startBundledCeremony(t)
		usedAddress := c.recoverAfterPartnerMove()
		publishedAddress := c.publishPartnerPort(7778)
		c.replaceMachine(node, &wiring.Inventory{})
		c.requireAddressAfterUpdate("replacement", usedAddress)
		c.requirePeerAddress(c.readConfig("a-s0-orderer3"), usedAddress)
		c.requireNoError(c.writeUpdates("next"))
		c.requireAddressAfterUpdate("next", publishedAddress)
	}
}

func TestRecoveredAddressLastsUntilUpdateWithExchangeDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	usedAddress := c.recoverAfterPartnerMove()
	c.requireNoError(os.Remove(GetManifestPath(c.exchange, "b")))
	c.writeUpdatesWith("plain", UpdateOptions{Inventory: &wiring.Inventory{}})
	c.requireAddressAfterUpdate("plain", usedAddress)
	c.writeUpdatesWith("exchanged", UpdateOptions{ExchangeDirectory: c.exchange})
	c.runSteps("a", func(d *Directory) error {
		c.requireAddressAfterUpdate("exchanged", d.state.Peers["b"].Orderers[1].Address)
		return nil
	})
}

func TestRecoveryKeepsAddressThatOrderersLack(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.updateNodes("updates", allOrderers...)
	address := c.publishPartnerPort(7777)
	c.runSteps("a", func(d *Directory) error {
		c.requireNoError(d.refreshPeers(c.exchange))
		return d.saveState()
	})
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.replaceMachine("a-s0-row0-filter0", &wiring.Inventory{})
	c.requireAddressAfterUpdate("replacement", address)
}

func TestOneOrdererCannotSetRecoveredAddress(t *testing.T) {
	t.Parallel()
	const peer = 9
	buildFile := func(node uint32, address string) configFile {
		return configFile{NodeConfig: &wire.NodeConfig{Node: node, Peers: []*wire.Endpoint{{Node: peer, Address: address}}}}
	}
	files := []configFile{buildFile(1, "forged"), buildFile(1, "forged"), buildFile(2, "agreed"), buildFile(3, "agreed")}
	for index, expected := range []string{"", "", "", "agreed"} {
		if address := findAgreedAddress(files[:index+1], peer, 1); address != expected {
			t.Errorf("the first %d files yield %q, expected %q", index+1, address, expected)
		}
	}
}

func TestRecoveryKeepsManifestAddedToRestoredDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("updates", allOrderers...)
	c.replaceTree(companyPath, backupPath)
	address := c.publishPartnerPort(7777)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.AddPeer(GetManifestPath(c.exchange, "b"), d.state.Peers["b"].computeFingerprint())
		return err
	})
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.writeUpdatesWith("plain", UpdateOptions{Inventory: &wiring.Inventory{}})
	c.requireAddressAfterUpdate("plain", address)
}

func TestStaleManifestKeepsRecoveredAddress(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	manifestPath := GetManifestPath(c.exchange, "b")
	staleManifest := require.Value(os.ReadFile(manifestPath))
	usedAddress := c.recoverAfterPartnerMove()
	currentManifest := require.Value(os.ReadFile(manifestPath))
	c.requireNoError(os.WriteFile(manifestPath, staleManifest, 0o600))
	c.writeUpdatesWith("stale", UpdateOptions{Inventory: &wiring.Inventory{}})
	c.requireAddressAfterUpdate("stale", usedAddress)
	c.requireNoError(os.WriteFile(manifestPath, currentManifest, 0o600))
	c.writeUpdatesWith("current", UpdateOptions{Inventory: &wiring.Inventory{}})
	c.requireAddressAfterUpdate("current", usedAddress)
}
