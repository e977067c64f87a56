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

const closedName = "maker+supplier"

// closureDisaster is a disaster of the maker, which closes closedName alone.
type closureDisaster struct {
	*disaster
	profile   string
	seatShard int
	// laneKey belongs to the shard without the seat.
	laneKey string
}

func startClosureDisaster(t *testing.T, isSeatLost bool) *closureDisaster {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoShards)), t: t}
	d := &closureDisaster{profile: c.issueClient("maker", "clerk"), seatShard: c.findSeatShard(closedName), laneKey: "order"}
	for suffix := 0; ledger.ComputeShard([]byte(d.laneKey), 2) == d.seatShard; suffix++ {
		d.laneKey = fmt.Sprint("order", suffix)
	}
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	d.disaster = c.newDisaster("loss", func(node local.Node) bool { return isSeatLost || node.ID.Cluster().Shard != d.seatShard })
	return d
}

func (d *closureDisaster) backUpShard(shard int) {
	d.WaitForConvergence()
	for _, role := range []string{"executor", "orderer"} {
		node := d.FindNode(fmt.Sprintf("maker-s%d-%s1", shard, role))
		d.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
	}
}

func (d *closureDisaster) putValue(value string) {
	d.expectOutput("applied", "put", closedName, d.laneKey, value, d.profile)
}

// The seat has the body of a small write, so the other shard's backup may precede that write and the closure.
func TestSeatSuppliesSmallBatchesOfClosedCollection(t *testing.T) {
	d := startClosureDisaster(t, true)
	d.backUpShard(1 - d.seatShard)
	d.putValue("shipped")
	d.KillNodes(d.ListCompanyNodes("supplier")...)
	d.runAs("maker", "collection close --collection %s --alone", closedName)
	d.updateNodes("maker")
	d.waitForClosure()
	d.backUpShard(d.seatShard)
	t.Log(d.planAcceptingLoss(d.destroyMachines()))
	d.restoreNodes()
	d.expectOutput("shipped", "get", closedName, d.laneKey, d.profile)
}

// The seat's stores are later than the other shard's backup, and have that shard's last large write only as a digest.
func TestSoleClosureAfterRestoreEndsAtLastCompleteBlock(t *testing.T) {
	t.Run("site", func(t *testing.T) { checkSoleClosureAfterRestore(t, true) })
	t.Run("cluster", func(t *testing.T) { checkSoleClosureAfterRestore(t, false) })
}

// The seat orders the closure itself unless isSeatLost.
func checkSoleClosureAfterRestore(t *testing.T, isSeatLost bool) {
	d, padding := startClosureDisaster(t, isSeatLost), strings.Repeat("x", 20<<10)
	d.putValue("first" + padding)
	d.backUpShard(1 - d.seatShard)
	if d.putValue("second" + padding); isSeatLost {
		d.backUpShard(d.seatShard)
	}
	d.KillNodes(d.ListCompanyNodes("supplier")...)

	nodes := d.ListCompanyNodes("maker")
	d.planAcceptingLoss(d.destroyMachines())
	d.installUpdates()
	d.LaunchNodes(nodes...)
	d.expectOutput("applied", "put", "maker", "note", "restored", d.profile)
	d.runAs("maker", "collection close --collection %s --alone", closedName)
	d.KillNodes(nodes...)
	updates := d.writeUpdates("maker")
	for _, node := range nodes {
		d.runCommand("node apply --config %s %s/%s", node.GetConfigPath(), updates, node.Name)
	}
	if !isSeatLost {
		d.LaunchNodes(nodes...)
		d.waitForClosure()
	}

	d.disaster = d.newDisaster("closure", func(local.Node) bool { return false })
	t.Log(d.planAcceptingLoss(d.destroyMachines()))
	d.restoreNodes()
	d.expectOutput("first", "get", closedName, d.laneKey, d.profile)
}

func (d *closureDisaster) waitForClosure() {
	voter := d.FindNode(fmt.Sprintf("maker-s%d-orderer1", d.seatShard))
	harness.WaitUntil(d.t, func() error {
		status, err := d.FetchStatus(voter)
		if err == nil && !slices.ContainsFunc(status.Collections, func(each node.CollectionStatus) bool { return each.IsClosed }) {
			return errors.New("the seat has not ordered the closure")
		}
		return err
	})
}

// planAcceptingLoss runs the result of destroyMachines with the recovery points that its refusal names, and returns the plan.
func (d *disaster) planAcceptingLoss(command string) string {
	refused := harness.StartCommand(d.t, nil, append(strings.Fields(command), "--dir", d.GetCompanyDirectory("maker"))...)
	if refused.WaitForExit() == nil {
		d.t.Fatal("the restore succeeded, expected a request to accept the loss")
	}
	return d.runAs("maker", "%s %s", command, regexp.MustCompile(`--accept-loss-after \S+`).FindString(refused.GetStandardError()))
}
