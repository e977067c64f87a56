package company

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"

	"pinegate.example/cordon/internal/deploy/wiring"
)

func TestOldCompanyDirectoryRecoversFromOrderers(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	updateNodes := func(output string) {
		c.requireNoError(c.writeUpdates(output))
		for _, node := range []string{firstExecutor, "a-s0-executor1", "a-s0-row1-filter0", firstOrderer, "a-s0-orderer1"} {
			c.requireNoError(c.applyUpdate(output, node))
		}
	}
	recoverFrom := func(first, second string) error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.RecoverState([]string{c.getConfigPath(first), c.getConfigPath(second)})
			return err
		})
	}
	c.replaceTree(backupPath, companyPath)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	c.acceptImportedPair()
	c.requireNoError(c.rotateKeys("a", "a"))
	updateNodes("current")

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.requireNoError(c.writeUpdates("stale"))
	c.requireError(recoverFrom(firstOrderer, firstOrderer), "expected at least 2")
	c.requireError(recoverFrom(firstOrderer, "a-s0-orderer2"), "differ in their revision")
	c.requireNoError(recoverFrom(firstOrderer, "a-s0-orderer1"))
	c.requireError(recoverFrom(firstOrderer, "a-s0-orderer1"), "restore it again")

	c.confirmCurrentStates("a-s0-executor1")
	c.requireNoError(os.RemoveAll(c.exchange))
	c.requireNoError(c.rotateKeys("a", "a", "a+c"))
	updateNodes("recovered")
}

func TestRecoveredDirectorySuppliesImportedRecordsAgain(t *testing.T) {
	t.Parallel()
	for _, isInBackup := range []bool{true, false} {
		c := startBundledCeremony(t)
		companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
		c.replaceTree(backupPath, companyPath)
		c.acceptImportedPair()
		if isInBackup {
			c.replaceTree(backupPath, companyPath)
		}
		c.requireNoError(c.writeUpdates("current"))
		for _, node := range []string{firstExecutor, firstOrderer, "a-s0-orderer1"} {
			c.requireNoError(c.applyUpdate("current", node))
		}
		c.replaceTree(companyPath, backupPath)
		c.runSteps("a", func(d *Directory) error {
			_, err := d.RecoverState([]string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")})
			return err
		})
		c.requireNoError(c.writeUpdates("recovered"))

		c.requireError(c.importRecord("a", "a+c", "999"), `use "cordon load"`)
		c.requireNoError(c.writeUpdates("refused"))
		c.requireNoError(c.applyUpdate("refused", firstExecutor))
		c.requireError(c.repairImport("a", "absent", "100"), "no import to repair")
		if err := c.repairImport("a", "a+c", "999"); isInBackup {
			c.requireError(err, "already signed with the digest")
		} else {
			c.requireNoError(err)
			c.requireNoError(c.writeUpdates("wrong"))
			c.requireError(c.applyUpdate("wrong", firstExecutor), `not applied: collection "a+c"`)
		}
		c.requireNoError(c.repairImport("a", "a+c", "100"))
		c.requireNoError(c.writeUpdates("original"))
		c.findTable("original/" + firstExecutor + "/genesis-*")
		c.requireNoError(c.applyUpdate("original", firstExecutor))
	}
}

func TestOldCompanyDirectoryRecoversResharingFromFilters(t *testing.T) {
	t.Parallel()
	c := startFormat2Ceremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	filters := []string{"a-s0-row1-filter0", "a-s0-row1-filter1"}
	recoverFrom := func(filters ...string) error {
		paths := []string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")}
		for _, filter := range filters {
			paths = append(paths, c.getConfigPath(filter))
		}
		return c.runStep("a", func(d *Directory) error {
			_, err := d.RecoverState(paths)
			return err
		})
	}
	c.replaceTree(backupPath, companyPath)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	updated := append([]string{firstExecutor, "a-s0-executor2"}, filters...)
	for _, node := range updated {
		c.requireNoError(c.applyUpdate("replacement", node))
	}
	c.replaceTree(companyPath, backupPath)
	c.requireError(recoverFrom(filters[0], filters[0]), "1 filters, expected at least 2")
	c.requireError(recoverFrom(filters[0], "a-s0-row0-filter0"), "differ in their revision")
	c.requireNoError(recoverFrom(filters...))
	c.confirmCurrentStates("a-s0-executor1")
	c.requireNoError(c.writeUpdates("recovered"))
	for _, node := range append(updated, "a-s0-executor1", firstOrderer) {
		c.requireNoError(c.applyUpdate("recovered", node))
		if keys := c.readConfig(node).Directory.Companies[0].Clusters[0]; keys.ShareGeneration != 1 || len(keys.PreviousShareKeys) > 0 {
			t.Errorf("%s has not finished the resharing", node)
		}
	}
}

func TestOldCompanyDirectoryRecoversReleaseKeyFromOrderers(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	updated := []string{firstExecutor, "a-s0-executor2", "a-s0-row1-filter0", firstOrderer, "a-s0-orderer1"}
	for _, node := range updated {
		c.requireNoError(c.applyUpdate("replacement", node))
	}
	c.replaceTree(companyPath, backupPath)
	c.runSteps("a", func(d *Directory) error {
		_, err := d.RecoverState([]string{c.getConfigPath(firstOrderer), c.getConfigPath("a-s0-orderer1")})
		return err
	})
	c.confirmCurrentStates("a-s0-executor1")
	c.requireNoError(c.writeUpdates("recovered"))
	for _, node := range append(updated, "a-s0-executor1") {
		c.requireNoError(c.applyUpdate("recovered", node))
		directory := require.Value(ledger.NewDirectory(c.readConfig(node).Directory, crypto.NewSuite()))
		if key := require.Value(directory.GetReleaseVerifier(ledger.ClusterID{Company: 1})); key.Generation != 1 {
			t.Errorf("%s has release key generation %d, expected 1", node, key.Generation)
		}
	}
}
