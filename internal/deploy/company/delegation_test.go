package company

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// proposePairWithoutDelegationKey offers a seat as v0.1.0 does.
func (c ceremony) proposePairWithoutDelegationKey(d *Directory) error {
	c.requireNoError(c.proposePair(d))
	d.state.Collections["a+c"].DelegationSeed, d.state.Collections["a+c"].Offer.Seat.DelegationKey = nil, nil
	return c.proposePair(d)
}

// replaceOrderers installs a replacement of each of nodes, and updates the other orderers.
func (c ceremony) replaceOrderers(nodes ...string) {
	for _, node := range nodes {
		c.replaceMachine(node, &wiring.Inventory{})
		for _, other := range allOrderers {
			if other != node {
				c.requireNoError(c.applyUpdate("replacement", other))
			}
		}
		c.requireNoError(os.RemoveAll(filepath.Join(c.root, "replacement")))
	}
}

// signInFirstEpoch returns the signature of node on message in the first epoch of collection a+c.
func (c ceremony) signInFirstEpoch(node string, message []byte) []byte {
	nodeConfig := c.readConfig(node)
	directory := require.Value(ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite()))
	signer := require.Value(directory.Suite.NewSigner(nodeConfig.SigningSeed))
	return directory.FindCollection(directory.ComputeCollectionID("a+c")).BuildDelegatedSigner(ledger.NodeID(nodeConfig.Node), signer).Sign(message)
}

// isAcceptedByPartner verifies a signature of company a in the first epoch of a+c with the directory of company c.
func (c ceremony) isAcceptedByPartner(index int, message, signature []byte) (isAccepted bool) {
	c.runSteps("c", func(d *Directory) error {
		directory := require.Value(d.join()).Directory
		collection := directory.FindCollection(directory.ComputeCollectionID("a+c"))
		verifier, resolved, err := collection.Seats[0].ResolveSignature(directory.Suite, collection, index, signature)
		isAccepted = err == nil && verifier.Verify(message, resolved)
		return nil
	})
	return isAccepted
}

func (c ceremony) checkFirstEpochHasQuorum() error {
	message, voterCount := []byte("vote"), 0
	for index, node := range allOrderers {
		if c.isAcceptedByPartner(index, message, c.signInFirstEpoch(node, message)) {
			voterCount++
		}
	}
	if voterCount < 3 {
		return fmt.Errorf("%d orderers can vote in the first epoch, expected at least 3", voterCount)
	}
	return nil
}

func TestAcceptedCollectionKeepsQuorumUntilItStarts(t *testing.T) {
	t.Parallel()
	for _, replacedEarly := range [][]string{allOrderers[1:2], allOrderers[:2]} {
		c := startBundledCeremony(t)
		c.runSteps("ac", c.proposePair, c.sign)
		c.replaceOrderers(replacedEarly...)
		c.runSteps("ca", c.accept)
		c.updateNodes("updates", allOrderers...)
		c.replaceOrderers("a-s0-orderer2")
		c.requireNoError(c.checkFirstEpochHasQuorum())
	}
}

func TestDelegationCoversOneKeyOfOneOrderer(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.replaceOrderers(firstOrderer)
	c.runSteps("ca", c.accept)
	c.updateNodes("updates", allOrderers...)
	c.runSteps("a", func(d *Directory) error {
		if d.state.Collections["a+c"].DelegationSeed != nil {
			return errors.New("the directory can still delegate votes after the update")
		}
		return nil
	})
	message := []byte("vote")
	signature := c.signInFirstEpoch(firstOrderer, message)
	if !c.isAcceptedByPartner(0, message, signature) || c.isAcceptedByPartner(1, message, signature) {
		t.Error("the delegated key does not vote exactly as orderer 0")
	}
	otherKey := require.Value(crypto.DerivePublicKey(c.readConfig("a-s0-orderer1").SigningSeed))
	forged := slices.Concat(c.signInFirstEpoch("a-s0-orderer1", message), otherKey, signature[crypto.SignatureSize+crypto.PublicKeySize:])
	if c.isAcceptedByPartner(0, message, forged) {
		t.Error("the key of orderer 1 votes as orderer 0")
	}
}

func TestUpdateTellsOrderersOfAbandonedCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.acceptAndAbandonPair()
	c.replaceOrderers(firstOrderer)
	c.requireAbandonedPair()
}

func TestRecoveryKeepsAbandonedCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.acceptAndAbandonPair()
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.updateNodes("recovered", allOrderers...)
	c.requireAbandonedPair()
}

func (c ceremony) acceptAndAbandonPair() {
	c.Helper()
	c.runSteps("a", c.accept, func(d *Directory) error {
		spec := d.state.Spec
		spec.Collections = slices.Clone(spec.Collections)
		for index := range spec.Collections {
			spec.Collections[index].IsAbandoned = spec.Collections[index].Name == "a+c"
		}
		return errors.Join(d.ReplaceCollections(spec), c.propose(d))
	})
	c.updateNodes("updates", allOrderers...)
}

func (c ceremony) requireAbandonedPair() {
	c.Helper()
	for _, node := range allOrderers {
		if names := c.readConfig(node).Directory.AbandonedCollections; !slices.Equal(names, []string{"a+c"}) {
			c.Errorf("%s has the abandoned collections %q, expected a+c", node, names)
		}
	}
}

func TestRecoveryKeepsDelegationsThatOnlyExecutorsHave(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("ac", c.proposePair, c.sign)
	c.replaceOrderers(allOrderers[:2]...)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.runSteps("ca", c.accept)
	c.updateNodes("lost", allExecutors...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[2], allOrderers[3], firstExecutor))
	c.requireNoError(c.writeUpdates("recovered"))
	for _, node := range allOrderers {
		c.requireNoError(c.applyAfterLoss("recovered", node))
	}
	c.requireNoError(c.checkFirstEpochHasQuorum())
}
