package company

import (
	"os"
	"path/filepath"
	"testing"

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
