package company

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) acceptWithEscrow(d *Directory) error {
	if err := d.LoadEscrowSecrets([]string{c.getConfigPath(firstOrderer)}); err != nil {
		return err
	}
	return c.accept(d)
}

func (c ceremony) writeUpdatesWithEscrow(output string, orderers ...string) {
	c.Helper()
	var paths []string
	for _, orderer := range orderers {
		paths = append(paths, c.getConfigPath(orderer))
	}
	c.runSteps("a", func(d *Directory) error {
		loadErr := d.LoadEscrowSecrets(paths)
		_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output)})
		return errors.Join(loadErr, err)
	})
}

func TestLostFirstUpdateIsRestoredFromOrderer(t *testing.T) {
	t.Parallel()
	for _, isRecovered := range []bool{false, true} {
		c := startCopiedCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateNodes("lost", allOrderers[:2]...)
		if isRecovered {
			c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
		}
		c.updateNodes("later", firstOrderer)
		c.requireError(c.applyUpdate("later", firstExecutor), "cordon company update --from")
		c.writeUpdatesWithEscrow("restored", firstOrderer)
		for _, node := range append(allExecutors[:3:3], allOrderers...) {
			c.requireNoError(c.applyUpdate("restored", node))
		}
		c.requireKeysOf("lost")

		// The executor now has an update secret, and two copies of the directory still yield no key.
		c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost-again")))
		c.updateNodes("routine", firstExecutor)
		c.requireKeysOf("lost-again")
		c.requireNoError(c.writeUpdates("copied"))
		configPath := filepath.Join(c.root, "copies", firstExecutor, "config.json")
		_, err := update.Apply(c.Context(), configPath, filepath.Join(c.root, "copied", firstExecutor))
		c.requireError(err, `key epoch 1 of collection "a" is in an earlier update`)
	}
}

func TestOrdererApprovesNoRotationOfLostFirstUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(errors.Join(c.writeUpdates("lost-first"), c.rotateKeys("a", "a"), c.writeUpdates("lost-second"), c.writeUpdates("later")))
	c.requireError(c.applyAfterLoss("later", firstOrderer), "it approves a key rotation that is in an earlier update")
	c.requireNoError(c.recoverFromNodes(allOrderers...))
	c.updateNodes("withdrawn", firstExecutor, firstOrderer)
}

func TestTwoLostUpdatesKeepKeyOfNewCollection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.updateNodes("before-recovery", allOrderers...)
	c.requireNoError(c.recoverFromNodes(allOrderers[:2]...))
	c.requireNoError(c.writeUpdates("lost-first"))
	c.runSteps("a", func(d *Directory) error { return d.PublishManifest(c.exchange) })
	c.runSteps("ac", c.proposePair, c.sign)
	c.requireError(c.runStep("a", c.accept), "its key could be lost")
	c.requireError(c.runStep("a", c.acceptWithEscrow), "its key could be lost")

	c.updateNodes("lost-at-executors", firstOrderer)
	c.runSteps("a", c.acceptWithEscrow)
	c.requireNoError(c.writeUpdates("lost-collection"))
	c.writeUpdatesWithEscrow("restored", firstOrderer)
	c.requireNoError(c.applyAfterLoss("restored", firstExecutor))
	c.requireKeysOf("lost-collection")
}

func TestRecoveryKeepsKeysOfLostUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", allOrderers...)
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
	c.updateNodes("current", firstExecutor, firstOrderer, allOrderers[1])
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("stale"), c.recoverFromNodes(allOrderers[:2]...)))
	c.updateNodes("recovered", firstExecutor)
	c.requireError(c.applyUpdate("recovered", allExecutors[1]), `key epoch 1 of collection "a" is in an earlier update`)
	c.requireNoError(errors.Join(c.applyUpdate("current", allExecutors[1]), c.applyUpdate("recovered", allExecutors[1])))
}

func TestUpdateForwardsLoadedEscrowSecrets(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost-first", firstOrderer)
	c.writeUpdatesWithEscrow("lost-second", firstOrderer)
	c.requireNoError(c.applyUpdate("lost-second", allOrderers[1]))
	c.writeUpdatesWithEscrow("restored", allOrderers[1])
	c.requireNoError(c.applyUpdate("restored", firstExecutor))
	c.requireKeysOf("lost-first")
}

func TestKnownBugLaterEscrowSecretRestoresNoEarlierKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", firstOrderer)
	c.runSteps("ac", c.proposePair, c.sign)
	c.runSteps("a", c.acceptWithEscrow)
	c.updateNodes("later", allOrderers[1:]...)
	c.writeUpdatesWithEscrow("incomplete", allOrderers[1:]...)
	require.ExpectFailure(t, c.applyAfterLoss("incomplete", firstExecutor))

	c.writeUpdatesWithEscrow("restored", allOrderers...)
	c.requireNoError(c.applyAfterLoss("restored", firstExecutor))
	c.requireKeysOf("lost")
}

func TestKnownBugLostOrdererAndFirstUpdatesBlockLaterUpdates(t *testing.T) {
	t.Parallel()
	c, survivors := startBundledCeremony(t), allOrderers[:3]
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", removeExecutorKeys)
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", allExecutors...)
	c.requireNoError(c.writeUpdates("later"))
	c.requireError(c.recoverFromNodes(survivors...), "including a-s0-orderer3")
	require.ExpectFailure(t, c.applyUpdate("later", firstOrderer))

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(survivors...))
	c.updateNodes("recovered", survivors...)
	c.requireRotationAndResharing()
}
