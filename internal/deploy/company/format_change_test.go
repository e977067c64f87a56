package company

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// v0.2.0 could issue a profile while the nodes still run v0.1.0, which stores outcomes under the profile's key.
func TestReissuedProfileListsKeysThatPreviousReleaseIssued(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		for index := range submission.MaxFormat1ClientIDs + 1 {
			require.NoError(t, d.saveClient(IssuedClient{
				Key: fmt.Sprintf("%02x", index), Name: "app", HasNamedOutcomes: true, IssuedAt: time.Unix(int64(index+1), 0),
			}))
		}
		member := require.Value(d.join())
		member.Directory.Collections[0].Format = ledger.Format1
		keys, err := d.listFormat1Keys(member, "app", "")
		if len(keys) != submission.MaxFormat1ClientIDs || keys[0][0] != 0 {
			t.Errorf("the keys are %x, expected the first %d", keys, submission.MaxFormat1ClientIDs)
		}
		return err
	}))
}

func TestOnlyKeyMessagesDifferFromThoseOfFormat1(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		for _, round := range []string{proposalRound, signatureRound, keyRound} {
			name := formatMessageName(round, "b", "a")
			format1Context := fmt.Sprintf("cordon v1 provisioning %x %s\x00", d.company.Parameters.ConsortiumID, name)
			if isSame := string(d.buildContext(name)) == format1Context; isSame == (round == keyRound) {
				t.Errorf("v0.1.0 and this program accept each other's %s message: %t", round, isSame)
			}
		}
		return nil
	}))
}

func (c ceremony) signPairInFormat1(d *Directory) error {
	collection := d.state.Collections["a+c"]
	descriptor := require.Value(collection.decodeDescriptor())
	ledger.SetDescriptorFormat(descriptor, ledger.Format1)
	encoded := wire.Encode(descriptor)
	signature := require.Value(d.signAsAuthority(d.company.Parameters.FrameDescriptor(encoded)))
	collection.Agreement.Descriptor = &wire.SignedDescriptor{EncodedDescriptor: encoded, Signatures: [][]byte{signature}}
	c.requireNoError(d.saveState())
	return d.sendSignatures(c.exchange, false)
}

func TestUpgradeRetiresEarlierExecutorCertificates(t *testing.T) {
	t.Parallel()
	const node = "a-s0-executor1"
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	checkIdentity := func(nodeConfig *wire.NodeConfig) error {
		directory := require.Value(ledger.NewDirectory(c.readConfig(firstExecutor).Directory, crypto.NewSuite()))
		return transport.CheckIdentity(directory, ledger.NodeID(nodeConfig.Node), nodeConfig.Tls)
	}
	upgradeExecutors := func(output string) {
		c.runSteps("a", func(d *Directory) error {
			_, err := d.UpgradeCollections(c.exchange)
			return err
		})
		c.requireNoError(c.writeUpdates(output))
		for _, executor := range []string{firstExecutor, node, "a-s0-executor2"} {
			c.requireNoError(c.applyUpdate(output, executor))
		}
	}
	c.runSteps("a", c.accept)
	original := c.readConfig(node)
	upgradeExecutors("upgrade")
	c.requireError(checkIdentity(original), "is retired")

	upgraded := c.readConfig(node)
	upgradeExecutors("repetition")
	c.requireNoError(checkIdentity(upgraded))
	c.replaceMachine(node, &wiring.Inventory{})
	c.requireNoError(c.applyUpdate("replacement", firstExecutor))
	c.requireError(checkIdentity(upgraded), "is retired")
}

func TestUpgradeRetiresReplacedCertificateOfGeneration0(t *testing.T) {
	t.Parallel()
	for _, node := range []string{"a-s0-orderer1", "a-s0-row0-filter0"} {
		c := startBundledCeremony(t)
		replaced := c.readConfig(node)
		c.replaceMachine(node, &wiring.Inventory{})
		c.runSteps("a", func(d *Directory) error {
			d.company.Manifest.CertificateGenerations = nil // v0.1.0 had none.
			return d.PublishManifest(c.exchange)
		})
		c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
		c.runSteps("a", c.accept, func(d *Directory) error {
			_, err := d.UpgradeCollections(c.exchange)
			return err
		})
		c.updateNodes("upgrade", firstOrderer)
		directory := require.Value(ledger.NewDirectory(c.readConfig(firstOrderer).Directory, crypto.NewSuite()))
		c.requireError(transport.CheckIdentity(directory, ledger.NodeID(replaced.Node), replaced.Tls), "is retired")
	}
}

func TestAcceptChangesFormatOfCollectionSignedInFormat1(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign, c.signPairInFormat1)
	c.runSteps("a", c.accept)
	if err := c.runStep("c", c.sign); err != nil {
		t.Errorf("resend a signature of format 1: %v", err)
	}
	c.runSteps("c", c.accept)
	c.runSteps("ac", func(d *Directory) error {
		directory := require.Value(d.join()).Directory
		if !directory.FindCollection(directory.ComputeCollectionID("a+c")).IsFormatApproved() {
			t.Errorf("company %s has not approved the format change of a+c", d.getName())
		}
		return nil
	})
}
