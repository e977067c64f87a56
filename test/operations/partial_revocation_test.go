package operations

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/test/harness"
)

func TestRejectionByAnotherShardIsNoUseOfAKey(t *testing.T) {
	const key, shardCount = "balance", 2
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: shardCount})), t: t}
	profile := c.issueClient("maker", "payer")
	c.runAs("maker", "client revoke --name payer --output %s", c.getPath("revocation.json"))
	updateDirectory := c.writeUpdates("maker")
	for _, node := range c.Nodes {
		if node.ID.Cluster().Shard != ledger.ComputeShard([]byte(key), shardCount) {
			harness.RunCommand(t, "node", "apply", "--config", node.GetConfigPath(), filepath.Join(updateDirectory, node.Name))
		}
	}
	expectFailure(t, "unauthorized", "outcome", "maker", "payment", profile, "--timeout", harness.Timeout.String())
	c.expectOutput(`"applied"`, "add", "maker", key, "1", "--idempotency-key", "{"+key+"}payment", profile)
	// The rejecting shard owns this key, so the write must neither execute nor use it up.
	expectFailure(t, "unauthorized", "add", "maker", key, "1", "--idempotency-key", "payment", profile, "--timeout", harness.Timeout.String())
	c.runAs("maker", "client issue --name payer --output %s", c.getPath("reissued.json"))
	c.expectOutput(`"applied"`, "add", "maker", key, "2", "--idempotency-key", "payment", "--profile="+c.getPath("reissued.json"))
}
