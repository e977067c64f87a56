package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func (c *consortium) waitForKeyEpoch(collection string, expected uint32) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		if actual := c.auditLog(collection).KeyEpoch; actual != expected {
			return fmt.Errorf("%s has key epoch %d, expected %d", collection, actual, expected)
		}
		return nil
	})
}

func TestOperationsRotateCollectionKeys(t *testing.T) {
	const shared = "maker+supplier"
	c := startConsortium(t, twoCompanies, harness.UseFrequentCheckpoints)
	exchange, oldProfile := c.getPath("exchange"), c.issueClient("maker", "old")
	keysPath := c.writeFile("keys.json", harness.RunCommand(t, "receipt", "keys", oldProfile))
	c.expectOutput("applied", "put", shared, "lot", "released", oldProfile, "--receipt", c.getPath("before.json"))
	idle := c.openClient("supplier", "idle", "")
	before := applyTransaction(t, idle, shared, "once", client.Add("count", 1))

	c.runAs("maker", "collection rotate-keys --all --exchange %s", exchange)
	c.updateNodes("maker")
	c.waitForKeyEpoch("maker", 1)
	// This profile has a key that the shared collection does not use until the supplier has updated.
	c.expectOutput("released", "get", shared, "lot", c.issueClient("maker", "early"))
	c.waitForKeyEpoch(shared, 0)
	c.runAs("supplier", "collection accept-keys --from maker --exchange %s", exchange)
	updates := c.writeUpdates("supplier")
	emptied, paused := c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor1")
	for _, secret := range require.Value(config.ReadNodeConfig(emptied.GetConfigPath())).CollectionSecrets {
		directories := []string{exchange, c.GetCompanyDirectory("maker"), c.GetCompanyDirectory("supplier")}
		for _, node := range c.Nodes {
			if node.ID.Role() != ledger.RoleExecutor {
				directories = append(directories, filepath.Dir(node.GetConfigPath()))
				if node.Company == "supplier" {
					directories = append(directories, filepath.Join(updates, node.Name))
				}
			}
		}
		for _, directory := range directories {
			c.expectNoFileHolds(directory, secret.Share.MacKey)
			c.expectNoFileHolds(directory, secret.Share.Scalar)
		}
		// The supplier's executors get the same MAC key, but other shares.
		c.expectNoFileHolds(updates, secret.Share.Scalar)
		if paths := require.Value(keyringtest.FindWholeKey(c.getPath(), secret.Share.PublicKey)); len(paths) > 0 {
			t.Errorf("the whole key of key epoch %d is in %v", secret.KeyEpoch, paths)
		}
	}
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, updates)
	c.waitForKeyEpoch(shared, 1)
	c.load.WaitForReceipts()

	c.WaitForCheckpoints(emptied, 1, "maker", shared)
	c.KillNodes(emptied)
	harness.EraseDisk(t, emptied.GetDataDirectory())
	c.StartNodes(emptied)
	c.PauseNodes(paused)
	c.expectOutput("released", "get", shared, "lot", oldProfile)
	c.ResumeNodes(paused)
	if retry := applyTransaction(t, idle, shared, "once", client.Add("count", 1)); retry.ID.Position != before.ID.Position {
		t.Errorf("the retry has the ID %s, expected %s", retry.ID, before.ID)
	}
	harness.RunCommand(t, "receipt", "verify", c.getPath("before.json"), "--keys", keysPath)
	c.finishAndCheck(emptied)

	// The load has ended. A new profile takes one position, since it needs no key notice.
	c.runAs("supplier", "collection rotate-keys --collection %s --exchange %s", shared, exchange)
	c.runAs("maker", "collection accept-keys --from supplier --exchange %s", exchange)
	c.updateNodes("maker", "supplier")
	c.waitForKeyEpoch(shared, 2)
	position := applyTransaction(t, idle, shared, "", client.Get("count")).ID.Position
	if id := applyTransaction(t, c.openClient("maker", "new", ""), shared, "", client.Get("count")).ID; id.Position != position+1 {
		t.Errorf("a new profile has the ID %s, expected position %d", id, position+1)
	}
	c.expectOutput("released", "get", shared, "lot", oldProfile)
}
