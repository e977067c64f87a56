package company

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/wiring"
)

func TestOldCompanyDirectoryRecoversReplacementFromExecutors(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	recoverFrom := func(output string, executors ...string) {
		c.replaceTree(companyPath, backupPath)
		paths := []string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")}
		for _, executor := range executors {
			paths = append(paths, c.getConfigPath(executor))
		}
		c.runSteps("a", func(d *Directory) error {
			_, err := d.RecoverState(paths)
			return err
		})
		c.requireNoError(c.writeUpdates(output))
	}
	c.replaceTree(backupPath, companyPath)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	survivors := []string{firstExecutor, "a-s0-executor2"}
	for _, node := range survivors {
		c.requireNoError(c.applyUpdate("replacement", node))
	}
	// One executor may be faulty, so its manifest is not adopted.
	recoverFrom("unconfirmed", firstExecutor, firstExecutor)
	c.requireError(c.applyUpdate("unconfirmed", firstExecutor), "lacks the replacement")
	recoverFrom("recovered", survivors...)
	for _, node := range append(survivors, "a-s0-row1-filter0", firstOrderer) {
		c.requireNoError(c.applyUpdate("recovered", node))
	}
	// The survivors still sign with their old shares, so the resharing is repeated.
	for _, output := range []string{"replacement", "replacement-bundle"} {
		c.requireNoError(os.RemoveAll(filepath.Join(c.root, output)))
	}
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	c.requireNoError(c.writeUpdates("last"))
	for _, node := range append(survivors, "a-s0-executor1", "a-s0-row1-filter0", firstOrderer) {
		c.requireNoError(c.applyUpdate("last", node))
	}
}

func TestRecoveryAdoptsApprovalOfSingleOrderer(t *testing.T) {
	t.Parallel()
	others := []string{"a-s0-orderer1", "a-s0-orderer2"}
	for _, isOmittedAtFirst := range []bool{false, true} {
		c := startBundledCeremony(t)
		companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
		c.replaceTree(backupPath, companyPath)
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateAndConfirm("shares", allExecutors...)
		c.updateNodes("lost", firstExecutor, firstOrderer)
		c.replaceTree(companyPath, backupPath)
		if isOmittedAtFirst {
			c.requireNoError(c.recoverFromNodes(others...))
			c.updateNodes("incomplete", firstExecutor, others[0], others[1])
			c.requireError(c.applyUpdate("incomplete", firstOrderer), "--from for this orderer's config.json")
		}
		c.requireNoError(c.recoverFromNodes(firstOrderer, others[0], others[1]))
		c.updateNodes("recovered", firstExecutor, firstOrderer, others[0])
		if count := len(c.readConfig(others[0]).Directory.Approvals); count != 1 {
			t.Errorf("%s has %d approvals, expected 1", others[0], count)
		}
	}
}

func TestRecoveryAdoptsNoSecondKeyOfOneEpoch(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	// A faulty executor confirms the keys of both copies of the directory.
	faulty := c.readConfig(allExecutors[1])
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateAndConfirm("stale-shares", allExecutors[1:]...)
	c.updateNodes("stale", firstOrderer)
	c.updateNodes("later", firstOrderer)
	c.requireApprovedEpochs(firstOrderer, 1)
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(errors.Join(config.RewriteNodeConfig(c.getConfigPath(allExecutors[1]), faulty), c.rotateKeys("a", "a")))
	c.updateAndConfirm("current-shares", allExecutors[:2]...)
	c.updateNodes("current", firstExecutor, "a-s0-orderer1", "a-s0-orderer2")
	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(firstOrderer, "a-s0-orderer1", "a-s0-orderer2"))
	c.updateNodes("recovered", firstExecutor, "a-s0-orderer1")
}
