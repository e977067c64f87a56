package company

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

var (
	allExecutors = []string{firstExecutor, "a-s0-executor1", "a-s0-executor2"}
	allOrderers  = []string{firstOrderer, "a-s0-orderer1", "a-s0-orderer2", "a-s0-orderer3"}
)

func (c ceremony) recoverFromNodes(nodes ...string) error {
	var paths []string
	for _, node := range nodes {
		paths = append(paths, c.getConfigPath(node))
	}
	return c.runStep("a", func(d *Directory) error {
		_, err := d.RecoverState(paths)
		return err
	})
}

func (c ceremony) updateNodes(output string, nodes ...string) {
	c.Helper()
	c.requireNoError(c.writeUpdates(output))
	for _, node := range nodes {
		c.requireNoError(c.applyUpdate(output, node))
	}
}

// requireRotationAndResharing rotates the key of collection a and replaces an executor. Every executor must then
// have each key that the orderers approve.
func (c ceremony) requireRotationAndResharing() {
	c.Helper()
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("rotated", allExecutors...)
	c.replaceMachine("a-s0-executor2", &wiring.Inventory{})
	c.updateNodes("reshared", append([]string{firstOrderer}, allExecutors...)...)
	approvals := c.readConfig(firstOrderer).Directory.Approvals
	if len(approvals) != 1 {
		c.Fatalf("the orderer has %d approvals, expected 1", len(approvals))
	}
	change := require.Value(ledger.ParseChange(approvals[0].Change))
	for _, node := range allExecutors {
		key := require.Value(keyring.LoadKey(c.readConfig(node), ledger.CollectionID(change.Collection), change.KeyEpoch))
		if string(key.GetPublicKey()) != string(change.PublicKey) {
			c.Errorf("%s has another key in key epoch %d than the approved one", node, change.KeyEpoch)
		}
	}
}

func TestRecoveryAbandonsRotationThatOnlyExecutorsHave(t *testing.T) {
	t.Parallel()
	for _, holders := range [][]string{allExecutors, allExecutors[:1], allExecutors[1:]} {
		c := startBundledCeremony(t)
		companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
		c.replaceTree(backupPath, companyPath)
		if len(holders) > 1 {
			c.updateNodes("routine", allOrderers...)
		}
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateNodes("lost", holders...)
		c.replaceTree(companyPath, backupPath)
		c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
		c.updateNodes("recovered", allExecutors...)
		c.requireRotationAndResharing()
	}
}

func TestOldCopyOfRecoveredDirectoryAbandonsNoKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("current", firstExecutor)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.writeUpdates("same-revision"), c.writeUpdates("stale")))
	c.requireError(c.applyUpdate("stale", firstExecutor), "old copy of the company directory")
}

func TestRecoveredDirectoryAcceptsNoKeyInReservedEpoch(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.runSteps("a", func(d *Directory) error { return d.PublishManifest(c.exchange) })
	c.requireNoError(c.rotateKeys("b", "a+b"))
	c.requireError(c.acceptKeys("a", "b"), "must start the next rotation itself")
	c.requireNoError(errors.Join(c.rotateKeys("a", "a+b"), c.acceptKeys("b", "a"), c.rotateKeys("b", "a+b"), c.acceptKeys("a", "b")))
}

func TestRecoveryTakesCollectionThatOnlyExecutorsHave(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.runSteps("ac", c.proposePair, c.sign, c.accept)
	c.updateNodes("lost", allExecutors...)
	c.requireNoError(os.RemoveAll(c.exchange))
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(firstOrderer, "a-s0-orderer1", firstExecutor))
	c.updateNodes("recovered", allExecutors...)
	c.requireError(c.applyUpdate("recovered", firstOrderer), `collection "a+c" is in an earlier update`)
	c.requireNoError(c.applyAfterLoss("recovered", firstOrderer))
}

func TestReplacementStartsOverAfterRecovery(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	for _, output := range []string{"first", "second", "third"} {
		options := BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: allExecutors[2:], OutputDirectory: filepath.Join(c.root, output)}
		c.runSteps("a", func(d *Directory) error { return d.ReplaceExecutors(options) })
		_, err := update.AdvanceReshare(c.Context(), c.getConfigPath(firstExecutor), filepath.Join(options.OutputDirectory, TranscriptName))
		c.requireNoError(err)
		c.replaceTree(companyPath, backupPath)
		c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
		c.updateNodes(output+"-updates", firstExecutor, firstOrderer, "a-s0-orderer1")
	}
}

func TestExecutorRefusesUpdateThatOnlyNamesAnotherKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", removeExecutorKeys)
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("first", firstExecutor)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("same-revision"), c.writeUpdates("stale")))
	c.requireError(c.applyUpdate("stale", firstExecutor), "another key in key epoch 1")
	c.requireRotationAndResharing()
}

func TestSecondRecoveryFromOneBackupSkipsMoreKeyEpochs(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	for _, output := range []string{"first", "second"} {
		c.replaceTree(companyPath, backupPath)
		c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
		c.updateNodes(output, allOrderers[:2]...)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateNodes(output+"-rotation", firstExecutor)
	}
}
