package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// The cluster without the seat loses a write with all of its disks, which exceeds the fault bounds.
func TestSurvivingShardsLaterWritesAreExportedBeforeTheRestore(t *testing.T) {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 2})), t: t}
	profile, lostShard := c.issueClient("maker", "clerk"), 1-c.FindLeaders()["maker"].ID.Cluster().Shard
	keyByShard := [2]string{"k1", "k4"}
	lostKey, keptKey := keyByShard[lostShard], keyByShard[1-lostShard]
	lostExecutor, survivor := c.FindNode(fmt.Sprintf("maker-s%d-executor1", lostShard)), c.FindNode(fmt.Sprintf("maker-s%d-executor1", 1-lostShard))
	backUp := func(node local.Node, name string) string {
		c.runCommand("node backup --config %s --output %s", node.GetConfigPath(), c.getPath(name))
		return c.getPath(name)
	}
	for _, key := range keyByShard {
		c.expectOutput("applied", "put", "maker", key, "before the backup", profile)
	}
	c.WaitForConvergence()
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	d := c.newDisaster("cluster", func(node local.Node) bool { return node.ID.Cluster().Shard == lostShard })
	for _, node := range []local.Node{lostExecutor, c.GetNode(lostExecutor.ID.Cluster().Orderer(1))} {
		c.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
	}
	c.expectOutput("applied", "put", "maker", lostKey, "lost write", profile)

	// The operator restores only the nodes, and a read across shards then stops the surviving shard.
	c.KillNodes(d.lost...)
	for _, node := range d.lost {
		if node.ID.Role() != ledger.RoleFilter {
			harness.EraseDisk(t, node.GetDataDirectory())
			c.runCommand("node restore --config %s %s", node.GetConfigPath(), d.getBackupPath(node))
		}
	}
	c.LaunchNodes(d.lost...)
	c.expectOutput("applied", "put", "maker", keptKey, "later write", profile)
	expectFailure(t, "", "get", "maker", keptKey, lostKey, profile, "--timeout", "2s")
	harness.WaitUntil(t, func() error {
		c.runCommand("backup export --single-shard maker %s %s", c.getPath("kept.jsonl"), backUp(survivor, "kept"))
		if exported := string(require.Value(os.ReadFile(c.getPath("kept.jsonl")))); !strings.Contains(exported, `"later write"`) {
			return fmt.Errorf("the export of %s lacks the later write", survivor.Name)
		}
		return nil
	})

	// Until it starts, an executor has the restore in its configuration and the abandoned blocks in its store.
	d.beforeStart = func() { backUp(survivor, "abandoned") }
	d.restoreWithLoss()
	for _, key := range keyByShard {
		c.expectOutput("before the backup", "get", "maker", key, profile)
		c.expectOutput("applied", "put", "maker", key, "after the restore", profile)
	}
	c.expectOutput("after the restore", "get", "maker", keptKey, lostKey, profile)
	c.WaitForConvergence()
	expectFailure(t, "before and after", "backup", "export", "maker", c.getPath("mixed.jsonl"), c.getPath("abandoned"), backUp(lostExecutor, "restored"))
}
