package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const eventContract = `
def note_keys(args):
    return [write("note")]

def note(ctx, args):
    ctx.put_json("note", args)
    ctx.emit("noted", args)
    return args
`

// The retention is short only while no client writes, since a later retry would get no receipt.
func TestSiteRestoreAfterErasureOfStagedValuesAndEvents(t *testing.T) {
	const stagedSecret, eventSecret, keptValue = "secret-in-a-staged-value", "secret-in-an-event", "a-record-that-stays"
	topology := harness.Topology{Companies: []string{"maker"}, ShardCount: 2}
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(topology), harness.UseFrequentCheckpoints), t: t}
	executors := slices.DeleteFunc(slices.Clone(c.Nodes), func(node local.Node) bool { return node.ID.Role() != ledger.RoleExecutor })
	retainVersions := func(flags string) {
		c.runAs("maker", "collection retain --collection maker %s", flags)
		c.updateNodes("maker")
		c.waitForEpoch("maker", 0)
	}
	retainVersions("--log 2d --versions 2d --purgers maker")
	maker, profile := c.openClient("maker", "privacy", "--role purger"), c.issueClient("maker", "operator")

	var puts, purges []client.Operation
	for index := range 8 {
		key := fmt.Sprint("patient/", index)
		puts, purges = append(puts, client.Put(key, bytes.Repeat([]byte(stagedSecret), 400))), append(purges, client.Purge(key))
	}
	before := applyTransaction(t, maker, "maker", "", client.Put("other", []byte(keptValue)))
	// The SDK sends the complete transaction instead if a shard answers late.
	harness.WaitUntil(t, func() error {
		previous := require.Value(maker.GetPosition(t.Context(), "maker"))
		if position := applyTransaction(t, maker, "maker", "", puts...).ID.Position; position < previous+4 {
			return fmt.Errorf("the puts have position %d after %d, expected a staged part on each shard before them", position, previous)
		}
		return nil
	})
	approver := harness.OpenClient(t, c.GetClientProfilePath("maker", 0))
	require.Value(approver.ApproveContract(t.Context(), "maker", client.Contract{Name: "notes", Source: []byte(eventContract)}))
	applyTransaction(t, maker, "maker", "", client.Call("notes", "note", eventSecret))
	queue := installSortedQueue(t, "maker", approver)
	queue.rotateMembers(maker)
	for _, secret := range []string{stagedSecret, eventSecret} {
		harness.WaitUntil(t, func() error {
			if paths := findFiles(t, executors, []byte(secret)); len(paths) < 3 {
				return fmt.Errorf("only %q have %q", paths, secret)
			}
			return nil
		})
	}
	var purged *client.Receipt
	harness.WaitUntil(t, func() (err error) {
		purged, err = maker.Submit(t.Context(), client.Transaction{Collection: "maker", Operations: append(purges, client.Purge("note"))})
		if err == nil && purged.Status != client.StatusApplied {
			err = fmt.Errorf("the purge is refused with %s", purged.Reason)
		}
		return err
	})

	retainVersions("--versions 1s --purgers maker")
	harness.WaitUntil(t, func() error {
		require.NoError(t, maker.AdvanceRetention(t.Context(), "maker"))
		for _, node := range executors {
			if position := c.GetCollectionStatuses(node)["maker"].ErasedPosition; position < purged.ID.Position {
				return fmt.Errorf("%s has erased through position %d, expected %d", node.Name, position, purged.ID.Position)
			}
		}
		return nil
	})
	if paths := findFiles(t, executors, []byte(stagedSecret), []byte(eventSecret)); len(paths) > 0 {
		t.Errorf("%q still hold a purged value", paths)
	}

	// The executors' backups have blocks that the orderers' backups lack, so the restore cuts stores that have a base.
	retainVersions("--versions 2d --purgers maker")
	queue.rotateMembers(maker)
	for range 3 {
		require.NoError(t, maker.AdvanceRetention(t.Context(), "maker"))
	}
	c.expectOutput("applied", "put", "maker", "order", "before the backup", profile)
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	d := c.newDisaster("site", func(local.Node) bool { return true })
	for _, role := range []ledger.Role{ledger.RoleOrderer, ledger.RoleExecutor} {
		require.NoError(t, maker.AdvanceRetention(t.Context(), "maker"))
		for _, node := range c.Nodes {
			if node.ID.Role() == role && node.ID.Index() == 1 {
				c.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
			}
		}
	}
	d.checkExport(profile)
	d.restoreWithLoss()
	maker = c.openClient("maker", "restored", "")
	applyTransaction(t, maker, "maker", "", client.RequireEquals("other", []byte(keptValue)), client.RequireEquals("order", []byte("before the backup")),
		client.RequireAbsent("patient/0"), client.Call("notes", "note", "after the restore"))
	queue.rotateMembers(maker)
	_, err := maker.GetAt(t.Context(), client.Query{Collection: "maker", At: &before.ID.Position}, "other")
	if _, isPruned := errors.AsType[*client.PrunedError](err); !isPruned {
		t.Errorf("a read before the earliest position has the error %v, expected a PrunedError", err)
	}
	if paths := findFiles(t, executors, []byte(stagedSecret), []byte(eventSecret)); len(paths) > 0 {
		t.Errorf("%q hold a purged value after the restore", paths)
	}
	c.CheckLogs()
}

// The executors' backup has a purge that the orderers' backup lacks, and its report omits that purge, as one of v0.3.0 does.
func TestRepeatedRestoreListsThePurgeThatStoppedTheExecutors(t *testing.T) {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1})), t: t}
	c.runAs("maker", "collection retain --collection maker --log 30d --versions 30d --purgers maker")
	c.updateNodes("maker")
	c.waitForEpoch("maker", 0)
	purger, executor, orderer := c.openClient("maker", "privacy", "--role purger"), c.FindNode("maker-s0-executor1"), c.FindNode("maker-s0-orderer1")
	applyTransaction(t, purger, "maker", "", client.Put("patient", []byte("diagnosis")), client.Put("other", []byte("kept")))
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	first := c.newDisaster("first", func(local.Node) bool { return true })
	c.WaitForConvergence()
	c.runCommand("node backup --config %s --output %s", orderer.GetConfigPath(), first.getBackupPath(orderer))
	applyTransaction(t, purger, "maker", "", client.Purge("patient"))
	c.WaitForConvergence()
	c.runCommand("node backup --config %s --output %s", executor.GetConfigPath(), c.getPath("executors"))
	report := require.Value(config.LoadStoreReport(c.getPath("executors", "report.json")))
	report.Collections[0].Purges = nil
	require.NoError(t, config.SaveStoreReport(c.getPath("first", "executors.json"), report))

	position := require.Value(config.LoadStoreReport(filepath.Join(first.getBackupPath(orderer), "report.json"))).Collections[0].Position
	c.runAs("maker", "%s --accept-loss-after maker:%d", first.destroyMachines(), position)
	require.NoError(t, os.Rename(c.getPath("executors"), first.getBackupPath(executor)))
	first.installUpdates()
	executors := c.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleExecutor })
	for _, node := range executors {
		expectFailure(t, "would undo the purge", "node", "--config", node.GetConfigPath())
	}
	c.LaunchNodes(c.SelectNodes(func(node local.Node) bool { return node.ID.Role() != ledger.RoleExecutor })...)
	harness.WaitUntil(t, func() error {
		for _, node := range c.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer }) {
			if status := c.GetCollectionStatuses(node)["maker"]; !ledger.SpansRestart(position, status.Position) {
				return fmt.Errorf("%s has not delivered the restart: %+v", node.Name, status)
			}
		}
		return nil
	})
	require.NoError(t, local.StopNodes(c.Nodes...))

	second := c.newDisaster("second", func(local.Node) bool { return false })
	if output := c.runAs("maker", "%s", second.destroyMachines()); !strings.Contains(output, `"patient"`) {
		t.Fatalf("the second plan is %q, expected the key of the lost purge", output)
	}
	second.restoreNodes()
	expectFailure(t, "unauthorized", "get", "maker", "patient", "--profile", c.GetClientProfilePath("maker", 0))
	applyTransaction(t, c.openClient("maker", "restored", "--role purger"), "maker", "", client.RequireEquals("other", []byte("kept")), client.Purge("patient"))
}
