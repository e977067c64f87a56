package company

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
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
	c.requireError(c.runStep("a", c.acceptWithEscrow), "was not replaced since")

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

// confirmExecutors writes updates from the fields of the executors' configurations that update.ExecutorConfirmationRemedy selects.
func (c ceremony) confirmExecutors(output string, executors ...string) error {
	var paths []string
	for _, executor := range executors {
		full, path := c.readConfig(executor), filepath.Join(c.root, output+"-"+executor+".json")
		c.requireNoError(config.SaveNodeConfig(path, &wire.NodeConfig{
			Node: full.Node, Revision: full.Revision, Directory: full.Directory, Tls: &wire.TlsIdentity{Certificate: full.Tls.Certificate},
		}))
		paths = append(paths, path)
	}
	return c.runStep("a", func(d *Directory) (err error) {
		if err = d.LoadEscrowSecrets(paths); err == nil {
			_, err = d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output)})
		}
		return err
	})
}

// requireRestorationFrom requires that the configuration of orderer restores the keys of update "lost".
func (c ceremony) requireRestorationFrom(orderer string) {
	c.Helper()
	c.writeUpdatesWithEscrow("restored", orderer)
	c.requireNoError(c.applyAfterLoss("restored", firstExecutor))
	c.requireKeysOf("lost")
}

const escrowRefusal = "it approves a key rotation that is in an earlier update"

func TestOrdererAcceptsOnlyKeysThatItCanRestore(t *testing.T) {
	t.Parallel()
	for name, loseUpdate := range map[string]func(ceremony){
		"rotation before the confirmation": func(c ceremony) {
			c.requireNoError(c.rotateKeys("a", "a"))
			c.updateNodes("lost", firstOrderer)
			c.runSteps("ac", c.proposePair, c.sign)
			c.runSteps("a", c.acceptWithEscrow)
		},
		"collection after the confirmation": func(c ceremony) {
			c.updateNodes("first", firstOrderer)
			c.runSteps("ac", c.proposePair, c.sign)
			c.runSteps("a", c.acceptWithEscrow)
			c.requireNoError(c.writeUpdates("lost"))
		},
		"withdrawal of a later rotation": func(c ceremony) {
			c.requireNoError(c.rotateKeys("a", "a"))
			c.updateNodes("lost", firstOrderer)
			c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("withdrawn"), c.recoverFromNodes(allOrderers...)))
		},
		"secret of a replacement": func(c ceremony) {
			c.requireNoError(c.rotateKeys("a", "a"))
			c.updateNodes("lost", firstOrderer)
			c.replaceMachine(allOrderers[3], &wiring.Inventory{})
			c.updateNodes("routine", allOrderers[3])
			c.writeUpdatesWithEscrow("incomplete", allOrderers[3])
			c.requireError(c.applyUpdate("incomplete", allOrderers[1]), escrowRefusal)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startBundledCeremony(t)
			c.runSteps("a", removeExecutorKeys)
			loseUpdate(c)
			c.requireNoError(c.writeUpdates("later"))
			c.requireError(c.applyAfterLoss("later", allOrderers[1]), escrowRefusal)
			c.writeUpdatesWithEscrow("forwarded", firstOrderer)
			c.requireNoError(c.applyAfterLoss("forwarded", allOrderers[1]))
			c.requireRestorationFrom(allOrderers[1])
		})
	}
}

func TestUpdatedExecutorsMakeEscrowSecretUnnecessary(t *testing.T) {
	t.Parallel()
	c, survivors := startBundledCeremony(t), allOrderers[:3]
	c.runSteps("a", removeExecutorKeys)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", allExecutors[:2]...)
	c.requireError(c.confirmExecutors("early", allExecutors...), "TLS certificate of a-s0-executor2")
	c.requireNoError(errors.Join(c.applyUpdate("lost", allExecutors[2]), c.writeUpdates("later")))
	c.requireError(c.applyUpdate("later", firstOrderer), update.ExecutorConfirmationRemedy)
	c.requireError(c.confirmExecutors("incomplete", allExecutors[1:]...), "TLS certificate of a-s0-executor0")
	c.requireNoError(c.confirmExecutors("confirmed", allExecutors...))
	c.updateNodes("routine", survivors...)
	c.replaceOrderers(allOrderers[3])
}

func TestUpdateOfAnotherDirectoryCopyConfirmsNoExecutor(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", removeExecutorKeys)
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("first", allExecutors...)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost")))
	c.requireError(c.confirmExecutors("later", allExecutors...), "TLS certificate of a-s0-executor0")
}

func TestReplacedOrdererRestoresKeys(t *testing.T) {
	t.Parallel()
	t.Run("of a later update", func(t *testing.T) {
		c := startBundledCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		c.replaceOrderers(firstOrderer)
		c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("lost")))
		c.updateNodes("later", firstOrderer)
		c.requireRestorationFrom(firstOrderer)
	})
	t.Run("with a forwarded secret", func(t *testing.T) {
		c := startBundledCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateNodes("lost", allOrderers...)
		c.replaceOrderers(firstOrderer)
		c.updateNodes("later", firstOrderer)
		c.writeUpdatesWithEscrow("forwarded", allOrderers[1])
		c.requireNoError(c.applyUpdate("forwarded", firstOrderer))
		c.requireRestorationFrom(firstOrderer)
	})
}

func TestReplacementsKeepEscrowSecretUntilExecutorsAreUpdated(t *testing.T) {
	t.Parallel()
	for _, isRecovered := range []bool{false, true} {
		c := startBundledCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateNodes("lost", allOrderers...)
		c.replaceOrderers(allOrderers[:2]...)
		if isRecovered {
			c.requireNoError(c.recoverFromNodes(allOrderers[2:]...))
		}
		c.requireError(c.runStep("a", func(d *Directory) error {
			_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: allOrderers[2:3], OutputDirectory: filepath.Join(c.root, "refused")})
			return err
		}), "too few orderers may have the escrow secrets")
		c.requireRestorationFrom(allOrderers[3])
		c.requireNoError(errors.Join(c.applyUpdate("restored", allExecutors[1]), c.applyUpdate("restored", allExecutors[2])))
		c.requireNoError(c.confirmExecutors("confirmed", allExecutors...))
		c.replaceOrderers(allOrderers[2:]...)
	}
}

// No remaining node has the rotation, and the lost orderer may have put its approval into the log.
func TestKnownBugLostOrdererBlocksWithdrawalOfLostKeys(t *testing.T) {
	t.Parallel()
	c, survivors := startBundledCeremony(t), allOrderers[:3]
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", removeExecutorKeys)
	c.replaceTree(backupPath, companyPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.requireNoError(errors.Join(c.writeUpdates("lost"), c.writeUpdates("later")))
	c.requireError(c.recoverFromNodes(survivors...), "including a-s0-orderer3")
	require.ExpectFailure(t, c.applyUpdate("later", firstOrderer), "approves a key rotation that is in an earlier update")

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(survivors...))
	c.updateNodes("recovered", survivors...)
	c.requireRotationAndResharing()
}
