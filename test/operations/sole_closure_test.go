package operations

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/test/harness"
)

// The seat's stores are later than the other shard's backup, and have that shard's last large write only as a digest.
func TestSoleClosureAfterRestoreEndsAtLastCompleteBlock(t *testing.T) {
	t.Run("site", func(t *testing.T) { checkSoleClosureAfterRestore(t, true) })
	t.Run("cluster", func(t *testing.T) { checkSoleClosureAfterRestore(t, false) })
}

// The seat orders the closure itself unless isSeatLost.
func checkSoleClosureAfterRestore(t *testing.T, isSeatLost bool) {
	const shared = "maker+supplier"
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoShards)), t: t}
	profile, largeValue := c.issueClient("maker", "clerk"), strings.Repeat("x", 20<<10)
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	seatShard, key := c.findSeatShard(shared), "order"
	for suffix := 0; ledger.ComputeShard([]byte(key), 2) == seatShard; suffix++ {
		key = fmt.Sprint("order", suffix)
	}
	d := c.newDisaster("loss", func(node local.Node) bool { return isSeatLost || node.ID.Cluster().Shard != seatShard })
	backUpShard := func(shard int) {
		c.WaitForConvergence()
		for _, role := range []string{"executor", "orderer"} {
			node := c.FindNode(fmt.Sprintf("maker-s%d-%s1", shard, role))
			c.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
		}
	}
	c.expectOutput("applied", "put", shared, key, "first"+largeValue, profile)
	backUpShard(1 - seatShard)
	c.expectOutput("applied", "put", shared, key, "second"+largeValue, profile)
	if isSeatLost {
		backUpShard(seatShard)
	}
	c.KillNodes(c.ListCompanyNodes("supplier")...)

	nodes := c.ListCompanyNodes("maker")
	d.planAcceptingLoss(d.destroyMachines())
	d.installUpdates()
	c.LaunchNodes(nodes...)
	c.expectOutput("applied", "put", "maker", "note", "restored", profile)
	c.runAs("maker", "collection close --collection %s --alone", shared)
	c.KillNodes(nodes...)
	updates := c.writeUpdates("maker")
	for _, node := range nodes {
		c.runCommand("node apply --config %s %s/%s", node.GetConfigPath(), updates, node.Name)
	}
	if voter := c.FindNode(fmt.Sprintf("maker-s%d-orderer0", seatShard)); !isSeatLost {
		c.LaunchNodes(nodes...)
		harness.WaitUntil(t, func() error {
			if status, err := c.FetchStatus(voter); err != nil || !slices.ContainsFunc(status.Collections, isClosedCollection) {
				return errors.Join(err, errors.New("the seat has not ordered the closure"))
			}
			return nil
		})
	}

	d = c.newDisaster("closure", func(local.Node) bool { return false })
	t.Log(d.planAcceptingLoss(d.destroyMachines()))
	d.restoreNodes()
	c.expectOutput("first", "get", shared, key, profile)
}

func isClosedCollection(status node.CollectionStatus) bool { return status.IsClosed }

// planAcceptingLoss runs the result of destroyMachines with the recovery points that its refusal names, and returns the plan.
func (d *disaster) planAcceptingLoss(command string) string {
	refused := harness.StartCommand(d.t, nil, append(strings.Fields(command), "--dir", d.GetCompanyDirectory("maker"))...)
	if refused.WaitForExit() == nil {
		d.t.Fatal("the restore succeeded, expected a request to accept the loss")
	}
	return d.runAs("maker", "%s %s", command, regexp.MustCompile(`--accept-loss-after \S+`).FindString(refused.GetStandardError()))
}
