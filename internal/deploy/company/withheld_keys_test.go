package company

import (
	"bytes"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/envelope/envelopetest"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// requireApprovedEpochs requires that the configuration of orderer approves exactly the expected key epochs.
func (c ceremony) requireApprovedEpochs(orderer string, expected ...uint32) {
	c.Helper()
	var actual []uint32
	for _, approval := range c.readConfig(orderer).Directory.Approvals {
		if keyEpoch := require.Value(ledger.ParseChange(approval.Change)).KeyEpoch; keyEpoch != 0 {
			actual = append(actual, keyEpoch)
		}
	}
	if !slices.Equal(actual, expected) {
		c.Fatalf("%s approves the key epochs %v, expected %v", orderer, actual, expected)
	}
}

// updateAndConfirm updates nodes, and gives the directory their states.
func (c ceremony) updateAndConfirm(output string, nodes ...string) {
	c.Helper()
	c.updateNodes(output, nodes...)
	c.requireNoError(c.confirmStates(output))
}

func TestNoUpdateHasSignatureOfUnconfirmedKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("shares"), c.writeUpdates("later")))
	retiredPath := filepath.Join(c.root, "retired.json")
	c.requireNoError(config.SaveNodeConfig(retiredPath, c.readConfig(allOrderers[3])))
	c.replaceMachine(allOrderers[3], &wiring.Inventory{})
	var signature []byte
	c.runSteps("a", func(d *Directory) error {
		signature = base64.StdEncoding.AppendEncode(nil, d.state.Collections["a"].Agreement.Approvals[0].Signature)
		return nil
	})
	countHolders := func() (holderCount int) {
		for _, path := range c.listPaths("*/*/update.json") {
			directory := filepath.Dir(path)
			configPath := c.getConfigPath(filepath.Base(directory))
			if filepath.Base(directory) == allOrderers[3] && require.Value(envelope.Load(directory)).Revision <= 2 {
				configPath = retiredPath
			}
			holderCount += bytes.Count(require.Value(config.EncodeNodeUpdate(envelopetest.ReadContent(t, directory, configPath).Update)), signature)
		}
		for _, path := range c.listPaths("bundles/a/*/config.json") {
			holderCount += bytes.Count(require.Value(os.ReadFile(path)), signature)
		}
		return holderCount
	}
	if count := countHolders(); count != 0 {
		t.Fatalf("%d files have the approval before the confirmation, expected 0", count)
	}
	c.updateAndConfirm("confirmed", allExecutors...)
	c.requireNoError(c.writeUpdates("approval"))
	if count := countHolders(); count != len(allOrderers) {
		t.Fatalf("%d files have the approval after the confirmation, expected those of the %d orderers", count, len(allOrderers))
	}
}

func TestLostUpdatesAndLostOrdererLoseNoApprovedKey(t *testing.T) {
	t.Parallel()
	c, survivors := startBundledCeremony(t), allOrderers[:3]
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(c.rotateKeys("a", "a"))
	// The orderer is updated before the executors, against the manual.
	c.updateAndConfirm("lost", allOrderers[3], firstExecutor)
	c.requireApprovedEpochs(allOrderers[3])
	c.updateNodes("later", survivors...)
	c.requireApprovedEpochs(firstOrderer)
	c.requireError(c.applyUpdate("later", allExecutors[1]), "cordon collection rotate-keys")
	c.requireRotationAndResharing()
	c.requireApprovedEpochs(firstOrderer, 2)
}

func TestDeadExecutorDoesNotPreventRotation(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("lost", allExecutors[1])
	c.updateNodes("one-confirmation", firstOrderer)
	c.requireApprovedEpochs(firstOrderer)
	c.updateAndConfirm("second", allExecutors[2])
	c.updateNodes("two-confirmations", firstOrderer, firstExecutor)
	c.requireApprovedEpochs(firstOrderer, 1)
	c.requireKeysOf("lost")
}

// One of the two confirmations may be false, and the third share is then the second and last one.
func TestShareWithoutCopyNeedsItsOwnConfirmation(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("shares", allExecutors[:2]...)
	c.updateNodes("withheld", firstOrderer, firstExecutor, allExecutors[1])
	c.requireApprovedEpochs(firstOrderer)

	c.replaceMachine(allExecutors[2], &wiring.Inventory{})
	c.updateAndConfirm("reshared", allExecutors...)
	c.updateNodes("approval", firstOrderer)
	c.requireApprovedEpochs(firstOrderer, 1)
}

func TestConfirmationOfReplacedExecutorDoesNotCount(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("shares", allExecutors...)
	c.requireNoError(c.confirmStates("shares/" + allExecutors[2]))
	c.replaceMachine(allExecutors[2], &wiring.Inventory{})
	c.requireError(c.confirmStates("shares/"+allExecutors[2]), "is retired")
	c.requireNoError(c.confirmStates("shares/" + firstExecutor))
	c.updateNodes("withheld", firstOrderer)
	c.requireApprovedEpochs(firstOrderer)
}

func TestShareOfAnotherKeyOrDamagedShareConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("first", allExecutors[:2]...)
	damaged := c.readConfig(firstExecutor)
	damaged.CollectionSecrets[len(damaged.CollectionSecrets)-1].Share.Scalar[0] ^= 1
	c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(firstExecutor), damaged))
	c.confirmCurrentStates(allExecutors...)
	c.updateNodes("damaged", firstOrderer)
	c.requireApprovedEpochs(firstOrderer)

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost")))
	c.replaceTree(backupPath, companyPath)
	c.requireError(c.confirmStates("first"), "it is an old copy")
	// Without revision tags, as after an update by v0.3.0, only the public key distinguishes the two rotations.
	c.replaceTree(companyPath, backupPath)
	c.runSteps("a", func(d *Directory) error {
		d.state.RevisionTags = nil
		return d.saveState()
	})
	c.requireNoError(c.confirmStates("first"))
	c.updateNodes("another-key", allOrderers[1])
	c.requireApprovedEpochs(allOrderers[1])
}

func TestStatesGiveDirectoryTheUpdateKeys(t *testing.T) {
	t.Parallel()
	c := startCopiedCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	for _, node := range allExecutors {
		stored := c.readConfig(node)
		stored.UpdateSecret = nil
		c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(node), stored))
	}
	c.updateAndConfirm("first", allExecutors...)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost"), c.writeUpdates("copied")))
	c.updateNodes("later", firstExecutor)
	c.requireKeysOf("lost")
	c.requireError(c.applyDecryptedToCopy("copied"), `key epoch 1 of collection "a" is in an earlier update`)
}

func TestRecoveryKeepsKeysOfLostUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("lost", allExecutors[1:]...)
	c.updateNodes("approval", allOrderers...)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.updateNodes("recovered", firstExecutor)
	c.requireKeysOf("lost")
}

func TestExecutorIgnoresIssuedKeyThatRecoveryAbandoned(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("current", firstExecutor, allExecutors[2])
	c.updateNodes("approval", allOrderers[:2]...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("stale"), c.recoverFromNodes(allOrderers[:2]...)))
	c.updateNodes("recovered", firstExecutor)
	c.requireError(c.applyUpdate("recovered", allExecutors[1]), `key epoch 1 of collection "a" is in an earlier update`)
	c.requireNoError(errors.Join(c.applyUpdate("current", allExecutors[1]), c.applyUpdate("recovered", allExecutors[1])))
}

// The restored directory takes the key for unconfirmed, although a log may have it.
func TestOldDirectoryCopyCannotDropApprovedKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("shares")))
	c.replaceTree(backupPath, companyPath)
	c.updateAndConfirm("confirmed", allExecutors...)
	c.updateNodes("approval", allOrderers...)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("next"), c.applyUpdate("next", allExecutors[2])))
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("second"), c.writeUpdates("third"), c.writeUpdates("fourth")))
	c.updateNodes("stale", allExecutors[:2]...)
	c.requireError(c.applyUpdate("stale", allExecutors[2]), "old copy of the company directory")
	c.requireError(c.applyUpdate("stale", firstOrderer), "old copy of the company directory")

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.updateNodes("recovered", allExecutors...)
	c.replaceMachine(allExecutors[2], &wiring.Inventory{})
	c.updateNodes("reshared", allExecutors...)
	for _, node := range allExecutors {
		if !slices.ContainsFunc(c.readConfig(node).CollectionSecrets, func(secret *wire.CollectionSecret) bool {
			return secret.KeyEpoch == 1 && secret.Share != nil && !secret.IsAbandoned
		}) {
			t.Errorf("%s lacks or has abandoned its share of key epoch 1", node)
		}
	}
}
