package company

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func TestRetiredConfigAndTranscriptYieldNoShare(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	retired := c.readConfig(firstExecutor)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	c.requireNoError(config.RewriteNodeConfig(c.getConfigPath(firstExecutor), retired))
	transcriptPath := filepath.Join(c.root, "replacement-bundle", TranscriptName)
	_, err := update.AdvanceReshare(c.Context(), c.getConfigPath(firstExecutor), transcriptPath)
	c.requireError(err, "signed but does not hold")
}

// startCopiedCeremony bundles company a, and writes to "copies" the bundles of an earlier copy of its directory.
func startCopiedCeremony(t *testing.T) ceremony {
	require.SkipIfShort(t)
	c := startCeremony(t)
	c.runSteps("abc", c.propose, c.sign, c.accept)
	c.replaceTree(filepath.Join(c.root, "e"), filepath.Join(c.root, "a"))
	c.runSteps("a", c.writeAllBundles)
	c.runSteps("e", func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "copies")})
		return err
	})
	return c
}

// applyRotationToCopy rotates a key, and applies the update after the rotation's to a bundle in "copies".
func (c ceremony) applyRotationToCopy() error {
	c.requireNoError(c.rotateKeys("a", "a"))
	c.requireNoError(errors.Join(c.writeUpdates("rotation"), c.writeUpdates("routine")))
	c.replaceTree(filepath.Join(c.root, "copied"), filepath.Join(c.root, "routine"))
	c.requireNoError(c.applyUpdate("routine", firstExecutor))
	c.requireKeysOf("rotation")
	return c.applyDecryptedToCopy("copied")
}

func TestDirectoryCopyDecryptsNoRotatedKey(t *testing.T) {
	t.Parallel()
	c := startCopiedCeremony(t)
	c.requireError(c.applyRotationToCopy(), `key epoch 1 of collection "a" is in an earlier update`)
}

func TestDirectoryCopyDecryptsNoRotatedKeyWithoutUpdateKeys(t *testing.T) {
	t.Parallel()
	t.Run("key in the first update", func(t *testing.T) {
		c := startCopiedCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.requireNoError(errors.Join(c.writeUpdates("rotation"), c.writeUpdates("routine")))
		c.requireError(c.applyDecryptedToCopy("routine"), `key epoch 1 of collection "a" is in an earlier update`)
		c.requireNoError(errors.Join(c.applyUpdate("rotation", firstExecutor), c.applyUpdate("routine", firstExecutor)))
	})
	t.Run("key after one applied update among lost ones", func(t *testing.T) {
		c := startCopiedCeremony(t)
		c.runSteps("a", removeExecutorKeys)
		for index := range 10 {
			c.requireNoError(c.writeUpdates(fmt.Sprint("earlier", index)))
		}
		c.requireNoError(errors.Join(c.applyUpdate("earlier1", firstExecutor), c.confirmStates("earlier1")))
		c.requireError(c.applyRotationToCopy(), `key epoch 1 of collection "a" is in an earlier update`)
	})
}

func TestRestoredDirectoryKeepsKeysOfRefusedUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.runSteps("a", removeExecutorKeys)
	c.updateAndConfirm("first", firstExecutor)
	c.replaceTree(backupPath, companyPath)
	c.updateNodes("second", firstExecutor)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(c.rotateKeys("a", "a"), c.writeUpdates("refused")))
	c.requireError(c.applyUpdate("refused", firstExecutor), "already at revision 2")
	c.updateNodes("later", firstExecutor)
	c.requireKeysOf("refused")
}

func TestNewCollectionNeedsUpdateKeys(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.runSteps("ac", c.proposePair, c.sign)
	c.confirmCurrentStates(allExecutors[:2]...)
	c.requireError(c.runStep("a", c.accept), "no update keys of a-s0-executor2;")
	c.confirmCurrentStates(allExecutors[2])
	c.runSteps("a", c.accept, removeExecutorKeys)
	c.requireError(c.writeUpdates("refused"), "no update keys of a-s0-executor0,")
	c.confirmCurrentStates(allExecutors...)
	c.requireNoError(errors.Join(c.writeUpdates("lost"), c.writeUpdates("later"), c.applyAfterLoss("later", firstExecutor)))
	c.requireKeysOf("lost")
}

// removeExecutorKeys leaves the state as if v0.1.0 had written the bundles.
func removeExecutorKeys(d *Directory) error {
	d.state.ExecutorKeys = nil
	return d.saveState()
}

func TestReshareGivesEveryExecutorAnUpdateKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	for _, output := range []string{"before-switch", "after-switch"} {
		c.requireNoError(c.rotateKeys("a", "a"))
		c.requireNoError(errors.Join(c.writeUpdates("lost-"+output), c.writeUpdates(output)))
		for _, node := range []string{firstExecutor, "a-s0-executor1"} {
			ciphertexts := c.readUpdate(filepath.Join(c.root, output, node)).Update.IssuedKeys
			c.requireNoError(c.applyUpdate(output, node))
			if _, err := crypto.DecryptWithShare(c.readConfig(node).ReleaseShare, ciphertexts[0]); err == nil {
				t.Errorf("the release share of %s decrypts its issued keys", node)
			}
		}
	}
}
