package operations

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// startBeforeDisaster returns a company with two shards that may purge, and a key for its backups.
func startBeforeDisaster(t *testing.T) *consortium {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 2})), t: t}
	c.runAs("maker", "collection retain --collection maker --log 30d --versions 30d --purgers maker")
	c.updateNodes("maker")
	c.waitForEpoch("maker", 0)
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	return c
}

func (d *disaster) backUpLostTiers() {
	d.WaitForConvergence()
	for _, role := range []ledger.Role{ledger.RoleExecutor, ledger.RoleOrderer} {
		for _, node := range d.lost {
			if node.ID.Role() == role && node.ID.Index() == 1 {
				d.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
			}
		}
	}
}

// The revocation follows the last backups of the stores and of the company directory.
func TestSiteRestoreReadmitsNoRevokedClient(t *testing.T) {
	c := startBeforeDisaster(t)
	stolen, clerk, directory := c.issueClient("maker", "stolen"), c.issueClient("maker", "clerk"), c.GetCompanyDirectory("maker")
	c.expectOutput("applied", "put", "maker", "price", "confidential", stolen)
	d := c.newDisaster("site", func(local.Node) bool { return true })
	d.backUpLostTiers()
	require.NoError(t, os.CopyFS(c.getPath("directory"), os.DirFS(directory)))
	requireNoAccess := func(profile string) {
		expectFailure(t, "unauthorized", "get", "maker", "price", profile, "--timeout", harness.Timeout.String())
		expectFailure(t, "unauthorized", "put", "maker", "price", "forged", profile, "--timeout", harness.Timeout.String())
	}
	revokeClient := func(fileName, submitter string) {
		c.runAs("maker", "client revoke --name stolen --output %s", c.getPath(fileName))
		c.runCommand("client submit-revocation %s %s --timeout %s", c.getPath(fileName), submitter, harness.Timeout)
	}
	revokeClient("first.json", clerk)
	requireNoAccess(stolen)

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(c.getPath("directory"), directory))
	d.restoreWithLoss()
	requireNoAccess(stolen)
	requireNoAccess(clerk)
	revokeClient("second.json", c.issueClient("maker", "operator"))
	c.runAs("maker", "company resume-clients")
	c.updateNodes("maker")
	c.expectOutput("confidential", "get", "maker", "price", clerk)
	requireNoAccess(stolen)
}

// The purges follow the last backups. The cluster of shard 1 survives, and knows those of its own records.
func TestClusterRestoreRevealsNoPurgedRecord(t *testing.T) {
	c := startBeforeDisaster(t)
	purger, clerk := c.openClient("maker", "privacy", "--role purger"), c.issueClient("maker", "clerk")
	var purges []client.Operation
	keys := []string{"patient/0", "patient/1", "patient/2", "patient/3", "patient/4", "patient/5", "patient/6", "patient/7"}
	for _, key := range keys {
		applyTransaction(t, purger, "maker", "", client.Put(key, []byte("diagnosis")))
		purges = append(purges, client.Purge(key))
	}
	d := c.newDisaster("cluster", func(node local.Node) bool { return node.ID.Cluster().Shard == 0 })
	d.backUpLostTiers()
	for _, purge := range purges {
		applyTransaction(t, purger, "maker", "", purge)
	}
	c.WaitForConvergence()
	d.restoreWithLoss()
	expectFailure(t, "unauthorized", "scan", "maker", "patient/", clerk, "--timeout", harness.Timeout.String())

	var listedCount int
	for _, key := range keys {
		if ledger.ComputeShard([]byte(key), 2) == 1 {
			if listedCount++; !strings.Contains(d.plan, `"`+key+`"`) {
				t.Errorf("the plan %q omits the purge of %s, which the surviving shard knows", d.plan, key)
			}
		}
	}
	if listedCount == 0 || listedCount == len(keys) {
		t.Fatalf("%d of %d keys are on the surviving shard, expected some", listedCount, len(keys))
	}
	applyTransaction(t, c.openClient("maker", "restored", "--role purger"), "maker", "", purges...)
	c.runAs("maker", "company resume-clients")
	c.updateNodes("maker")
	if output := c.runCommand("scan maker patient/ %s --timeout %s", clerk, harness.Timeout); strings.Contains(output, "diagnosis") {
		t.Errorf("the scan returns %q after the repeated purges", output)
	}
}
