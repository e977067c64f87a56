package company

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) readConfig(node string) *wire.NodeConfig {
	return require.Value(config.ReadNodeConfig(c.getConfigPath(node)))
}

// replaceMachine installs a replacement of node, and leaves the other nodes' updates in the directory "replacement".
// For an executor, the directory gets the states that its next step needs.
func (c ceremony) replaceMachine(node string, inventory *wiring.Inventory) {
	c.replaceUnconfirmed(node, inventory)
	var pending *shareSwitch
	c.runSteps("a", func(d *Directory) error { pending = d.state.ShareSwitch; return nil })
	if pending != nil {
		for _, verifier := range pending.Verifiers {
			c.confirmRunningNodes(func(state *nodestate.State) { state.Revision = pending.Revision }, verifier.FormatName("a"))
		}
	}
}

func (c ceremony) replaceUnconfirmed(node string, inventory *wiring.Inventory) {
	isExecutor := ledger.NodeID(c.readConfig(node).Node).Role() == ledger.RoleExecutor
	output := filepath.Join(c.root, "replacement")
	options := BundleOptions{Inventory: inventory, NodeNames: []string{node}, OutputDirectory: output}
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		if isExecutor {
			options.OutputDirectory += "-bundle"
			return d.ReplaceExecutors(options)
		}
		_, err := d.ReplaceNode(options)
		return err
	}))
	c.requireNoError(os.Rename(filepath.Join(options.OutputDirectory, node, "config.json"), c.getConfigPath(node)))
	if isExecutor {
		transcriptPath := filepath.Join(options.OutputDirectory, TranscriptName)
		for visit := range 7 {
			require.Value(update.AdvanceReshare(c.Context(), c.getConfigPath(fmt.Sprint("a-s0-executor", visit%3)), transcriptPath))
		}
		c.requireNoError(c.runStep("a", func(d *Directory) error { return d.FinishReshare(transcriptPath, output) }))
	}
}

func TestRestoredSurvivorRecoversItsNewShares(t *testing.T) {
	t.Parallel()
	const survivor = "a-s0-executor0"
	for _, outputs := range [][]string{{"last"}, {"replacement", "last"}} {
		c := startBundledCeremony(t)
		backup := c.readConfig(survivor)
		c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
		c.requireNoError(c.writeUpdates("last"))
		c.replaceTree(filepath.Join(c.root, "control"), filepath.Join(c.root, "last"))
		c.requireNoError(c.applyUpdate("control", survivor))
		expected := c.readConfig(survivor)

		c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(survivor), backup))
		for _, output := range outputs {
			c.requireNoError(c.applyUpdate(output, survivor))
			if !bytes.Contains(wire.Encode(c.readConfig(survivor)), expected.ReleaseShare) {
				t.Errorf("after update %q, the restored survivor lacks its new share", output)
			}
		}
		if !proto.Equal(c.readConfig(survivor), expected) {
			t.Errorf("after the updates %q, the restored survivor differs from one that was not restored", outputs)
		}
	}
}

func TestReplacementRetiresCertificateInPeerConfiguration(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	for node, peers := range map[string][]string{
		"a-s0-executor1":    {"a-s0-executor0", "a-s0-row1-filter0", "a-s1-executor0"},
		"a-s0-row1-filter0": {"a-s0-executor0", "a-s0-row0-filter0"},
		"a-s0-orderer1":     {"a-s0-orderer0", "a-s0-row0-filter0"},
	} {
		c := startShardedCeremony(t, 2).agreeAndBundle()
		retired := c.readConfig(node)
		c.replaceMachine(node, &wiring.Inventory{})
		identities := []*wire.TlsIdentity{c.readConfig(node).Tls}
		c.requireNoError(c.writeUpdates("routine"))
		c.requireNoError(c.applyUpdate("routine", node))
		identities = append(identities, c.readConfig(node).Tls)
		for _, peer := range peers {
			for _, output := range []string{"replacement", "routine"} {
				c.requireNoError(c.applyUpdate(output, peer))
				directory := require.Value(ledger.NewDirectory(c.readConfig(peer).Directory, crypto.NewSuite()))
				c.requireError(transport.CheckIdentity(directory, ledger.NodeID(retired.Node), retired.Tls), "is retired")
				for _, identity := range identities {
					c.requireNoError(transport.CheckIdentity(directory, ledger.NodeID(retired.Node), identity))
				}
			}
		}
	}
}

func parseInventory(content string) *wiring.Inventory {
	return require.Value(wiring.ParseInventory("inventory.yaml", []byte(content)))
}

func (c ceremony) requirePeerAddress(nodeConfig *wire.NodeConfig, address string) {
	c.Helper()
	if !slices.ContainsFunc(nodeConfig.Peers, func(peer *wire.Endpoint) bool { return peer.Address == address }) {
		c.Errorf("%s lacks the peer address %s", ledger.NodeID(nodeConfig.Node), address)
	}
}

func TestReplacementAnnouncesItsNewAddress(t *testing.T) {
	t.Parallel()
	for node, neighbor := range map[string]string{"a-s0-executor1": "a-s0-row1-filter0", "a-s0-row1-filter0": "a-s0-row0-filter0"} {
		c := startBundledCeremony(t)
		c.replaceMachine(node, parseInventory(fmt.Sprintf("nodes: {%s: {port: 7777}}", node)))
		c.requireNoError(c.applyUpdate("replacement", neighbor))
		c.requirePeerAddress(c.readConfig(neighbor), c.readConfig(node).ListenAddresses[0])
	}
}

func TestUpdateTakesNewAddressOfPartner(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	var address string
	c.requireNoError(c.runStep("b", func(d *Directory) error {
		_, err := d.WriteManifest(parseInventory("nodes: {b-s0-orderer1: {port: 7777}}"), c.exchange)
		address = d.state.Manifest.Orderers[1].Address
		return err
	}))
	c.writeUpdatesWith("updates", UpdateOptions{ExchangeDirectory: c.exchange})
	c.requireNoError(c.applyUpdate("updates", "a-s0-orderer0"))
	c.requirePeerAddress(c.readConfig("a-s0-orderer0"), address)
}

func TestUpdateTakesNewAddressFromLastExchangeDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	publishPort := func(port int) (address string) {
		c.runSteps("b", func(d *Directory) error {
			_, err := d.WriteManifest(parseInventory(fmt.Sprintf("nodes: {b-s0-orderer1: {port: %d}}", port)), c.exchange)
			address = d.state.Manifest.Orderers[1].Address
			return err
		})
		return address
	}
	c.replaceTree(filepath.Join(c.root, "backup"), filepath.Join(c.root, "b"))
	c.runSteps("b", c.buildReplaceStep("b-s0-orderer1"))
	address := publishPort(7777)
	c.requireNoError(os.WriteFile(GetManifestPath(c.exchange, "c"), []byte("invalid"), 0o600))
	c.updateNodes("updates", firstOrderer)
	c.requirePeerAddress(c.readConfig(firstOrderer), address)

	// The orderers would refuse this manifest, which lacks the replacement.
	c.replaceTree(filepath.Join(c.root, "b"), filepath.Join(c.root, "backup"))
	publishPort(7778)
	c.updateNodes("later", firstOrderer)
	c.requirePeerAddress(c.readConfig(firstOrderer), address)
}

func TestReplacementKeepsCertificateLifetime(t *testing.T) {
	t.Parallel()
	const lifetime = 2400 * time.Hour
	isShortLived := func(identity *wire.TlsIdentity) bool {
		return time.Until(require.Value(x509.ParseCertificate(identity.Certificate)).NotAfter) <= lifetime
	}
	for _, node := range []string{"a-s0-executor1", "a-s0-orderer1"} {
		c := startBundledCeremony(t)
		c.writeUpdatesWith("updates", UpdateOptions{CertificateLifetime: lifetime})
		for _, other := range []string{"a-s0-executor0", "a-s0-executor2", "a-s0-row1-filter0"} {
			c.requireNoError(c.applyUpdate("updates", other))
		}
		c.replaceMachine(node, &wiring.Inventory{})
		c.requireNoError(c.applyUpdate("replacement", "a-s0-row1-filter0"))
		if !isShortLived(c.readConfig(node).Tls) || !isShortLived(c.readConfig("a-s0-row1-filter0").Tls) {
			t.Errorf("the replacement of %s issued a certificate for more than %s", node, lifetime)
		}
		profilePath := filepath.Join(c.root, "profile.json")
		c.requireNoError(c.runStep("a", func(d *Directory) error {
			return d.IssueClient(provision.ClientSpec{Name: "orders", Lifetime: 2 * lifetime}, profilePath)
		}))
		if isShortLived(require.Value(config.LoadClientProfile(profilePath)).Tls) {
			t.Error("a client's certificate ends before its credential")
		}
	}
}
