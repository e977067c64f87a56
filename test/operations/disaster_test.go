package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// disaster is one loss of machines of the company maker, and its operator's recovery.
type disaster struct {
	*consortium
	// name is the directory of the backups, reports and updates.
	name            string
	lost, survivors []local.Node
	// beforeStart, unless nil, runs once every node has the update with the restore.
	beforeStart func()
	// plan is the output of the command in restoreWithLoss.
	plan string
}

func TestOperationsDisasterRecovery(t *testing.T) {
	c := startConsortium(t, twoShards, harness.UseFrequentCheckpoints)
	profile := c.issueClient("maker", "auditor")
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	followerShard := 1 - c.FindLeaders()["maker"].ID.Cluster().Shard
	isFollower := func(node local.Node) bool { return node.ID.Cluster().Shard == followerShard }

	d := c.newDisaster("executors", func(node local.Node) bool { return isFollower(node) && node.ID.Role() == ledger.RoleExecutor })
	d.backUpTiers(ledger.RoleExecutor)
	if output := c.runAs("maker", "%s", d.destroyMachines()); !strings.Contains(output, "maker: nothing is lost") {
		t.Fatalf("the restore printed %q, expected no loss, since every orderer survived", output)
	}
	d.restoreNodes()

	d = c.newDisaster("cluster", isFollower)
	d.backUpTiers(ledger.RoleExecutor, ledger.RoleOrderer)
	d.checkRecoveryPoint(profile, d.restoreWithLoss())

	// These executors' backups have blocks that the orderers' backups lack.
	d = c.newDisaster("site", func(local.Node) bool { return true })
	d.backUpTiers(ledger.RoleOrderer, ledger.RoleExecutor)
	d.checkExport(profile)
	d.checkRecoveryPoint(profile, d.restoreWithLoss())

	// Empty disks fetch the log across both restarts, and a backup with abandoned blocks is neither restored nor overwritten.
	seat := ledger.ClusterID{Company: d.lost[0].ID.Cluster().Company, Shard: 1 - followerShard}
	emptied := []local.Node{c.GetNode(seat.Executor(0)), c.GetNode(seat.Orderer(0))}
	expectFailure(t, "use a new directory", "node", "backup", "--config", emptied[0].GetConfigPath(), "--output", d.getBackupPath(emptied[0]))
	c.KillNodes(emptied...)
	for _, node := range emptied {
		harness.EraseDisk(t, node.GetDataDirectory())
	}
	expectFailure(t, "abandoned", "node", "restore", "--config", emptied[0].GetConfigPath(), d.getBackupPath(emptied[0]))
	c.StartNodes(emptied...)

	c.load.WaitForReceipts()
	d.checkSurvivingHistory()
	c.WaitForConvergence()
	c.CheckLogs()
	if result := c.auditLog("maker"); result.Position < d.readRestarts().GetPosition() || len(result.Findings) > 0 {
		t.Errorf("the audit has the result %+v, expected the log through both restarts", result)
	}
}

// runCommand runs a command whose words are separated by spaces.
func (c *consortium) runCommand(format string, arguments ...any) string {
	c.t.Helper()
	return harness.RunCommand(c.t, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// killCommand starts a command, and kills it after delay unless it has ended.
func (c *consortium) killCommand(delay time.Duration, format string, arguments ...any) {
	command := harness.StartCommand(c.t, nil, strings.Fields(fmt.Sprintf(format, arguments...))...)
	if time.Sleep(delay); !command.HasExited() {
		_ = syscall.Kill(command.GetPID(), syscall.SIGKILL) // It may just have ended.
	}
	_ = command.WaitForExit()
}

func (c *consortium) newDisaster(name string, isLost func(local.Node) bool) *disaster {
	d := &disaster{consortium: c, name: name}
	require.NoError(c.t, os.Mkdir(c.getPath(name), 0o700))
	for _, node := range c.ListCompanyNodes("maker") {
		if isLost(node) {
			d.lost = append(d.lost, node)
			c.runCommand("node backup-keys --config %s --public-key %s --output %s.keys", node.GetConfigPath(), c.getPath("recovery.pub"), c.getPath(name, node.Name))
		} else {
			d.survivors = append(d.survivors, node)
		}
	}
	return d
}

func (d *disaster) getBackupPath(node local.Node) string {
	return d.getPath(d.name, fmt.Sprintf("%s-%d", node.ID.Role(), node.ID.Cluster().Shard))
}

// backUpTiers backs up one node of each tier that will be lost, with checkpoints between the roles and after them.
func (d *disaster) backUpTiers(roles ...ledger.Role) {
	for _, role := range roles {
		for _, node := range d.lost {
			if node.ID.Role() == role && node.ID.Index() == 1 {
				const command = "node backup --config %s --output %s"
				d.killCommand(40*time.Millisecond, command, node.GetConfigPath(), d.getBackupPath(node))
				d.runCommand(command, node.GetConfigPath(), d.getBackupPath(node))
				d.killCommand(30*time.Millisecond, command, node.GetConfigPath(), d.getBackupPath(node))
				d.runCommand("backup verify %s", d.getBackupPath(node))
			}
		}
		d.WaitForCheckpoints(d.lost[0], 2)
	}
}

// destroyMachines kills every node under load, and returns the command that plans the restore.
func (d *disaster) destroyMachines() (command string) {
	d.KillNodes(d.ListCompanyNodes("maker")...)
	for _, node := range d.lost {
		harness.EraseDisk(d.t, node.GetDataDirectory())
		require.NoError(d.t, os.Remove(node.GetConfigPath()))
	}
	for _, node := range d.survivors {
		if node.ID.Role() != ledger.RoleFilter {
			d.runCommand("node report --config %s --output %s.json", node.GetConfigPath(), d.getPath(d.name, node.Name))
		}
	}
	inputs := strings.Join(require.Value(filepath.Glob(d.getPath(d.name, "*"))), " ")
	return fmt.Sprintf("company restore --secret-key %s --output %s %s", d.getPath("recovery.key"), d.getPath(d.name, "updates"), inputs)
}

// restoreWithLoss returns the last recovered position of the private collection.
func (d *disaster) restoreWithLoss() uint64 {
	command := d.destroyMachines()
	refused := harness.StartCommand(d.t, nil, append(strings.Fields(command), "--dir", d.GetCompanyDirectory("maker"))...)
	err := refused.WaitForExit()
	match := regexp.MustCompile(`--accept-loss-after \S*\bmaker:(\d+)\S*`).FindStringSubmatch(refused.GetStandardError())
	if err == nil || match == nil {
		d.t.Fatalf("the restore ended with %v and %q, expected a request to accept the loss", err, refused.GetStandardError())
	}
	// The operator loses the first output, and repeats the command.
	d.runAs("maker", "%s %s", command, match[0])
	require.NoError(d.t, os.RemoveAll(d.getPath(d.name, "updates")))
	d.plan = d.runAs("maker", "%s %s", command, match[0])
	d.t.Log(d.plan)
	d.restoreNodes()
	position := require.Value(strconv.ParseUint(match[1], 10, 64))
	if backedUp := d.findBackedUpPosition(); position < backedUp {
		d.t.Errorf("the restore reached position %d, expected at least the %d of the orderers' backups", position, backedUp)
	}
	return position
}

func (d *disaster) findBackedUpPosition() uint64 {
	var positions []uint64
	for _, path := range require.Value(filepath.Glob(d.getPath(d.name, "orderer-*", "report.json"))) {
		for _, collection := range require.Value(config.LoadStoreReport(path)).Collections {
			if collection.Name == "maker" {
				positions = append(positions, collection.Position)
			}
		}
	}
	return slices.Min(positions)
}

// installUpdates restores the lost machines, and gives every node its part of the plan.
func (d *disaster) installUpdates() {
	for index, node := range d.lost {
		require.NoError(d.t, os.Rename(d.getPath(d.name, "updates", node.Name, "config.json"), node.GetConfigPath()))
		if node.ID.Role() != ledger.RoleFilter {
			const command = "node restore --config %s %s"
			d.killCommand(time.Duration(10+2*index)*time.Millisecond, command, node.GetConfigPath(), d.getBackupPath(node))
			if len(require.Value(os.ReadDir(node.GetDataDirectory()))) == 0 {
				d.runCommand(command, node.GetConfigPath(), d.getBackupPath(node))
			}
		}
	}
	for _, node := range d.ListCompanyNodes("maker") {
		d.runCommand("node apply --config %s %s", node.GetConfigPath(), d.getPath(d.name, "updates", node.Name))
	}
}

func (d *disaster) restoreNodes() {
	startedAt, nodes := time.Now(), d.ListCompanyNodes("maker")
	if d.installUpdates(); d.beforeStart != nil {
		d.beforeStart()
	}
	// Some nodes are killed while they apply their plans.
	d.LaunchNodes(nodes...)
	d.KillNodes(nodes...)
	d.StartNodes(nodes...)
	d.t.Logf("%s: the nodes were restored and ready in %s", d.name, time.Since(startedAt).Round(time.Millisecond))
	if d.load != nil {
		d.load.WaitForReceipts()
	}
}

// checkRecoveryPoint requires that position can be read, and that the next one fails in every kind of request.
func (d *disaster) checkRecoveryPoint(profile string, position uint64) {
	kept, lost := strconv.FormatUint(position, 10), strconv.FormatUint(position+1, 10)
	d.expectOutput(`"key"`, "scan", "maker", "--at", kept, "--limit", "1", profile)
	d.expectOutput(`"id"`, "watch", "maker", "--after", kept, "--limit", "1", profile)
	expectFailure(d.t, "position_lost", "scan", "maker", "--at", lost, profile)
	expectFailure(d.t, "position_lost", "watch", "maker", "--after", lost, profile)
	ledgerClient := harness.OpenClient(d.t, strings.TrimPrefix(profile, "--profile="))
	for checked, expected := range map[uint64]client.Reason{position: "", position + 1: client.ReasonPositionLost} {
		operations := []client.Operation{client.RequireUnchangedSince("unwritten", checked), client.Put("note", []byte(d.name))}
		receipt := require.Value(ledgerClient.Submit(d.t.Context(), client.Transaction{Collection: "maker", Operations: operations}))
		if receipt.Reason != expected {
			d.t.Errorf("a condition on position %d has the reason %q, expected %q", checked, receipt.Reason, expected)
		}
	}
}

// checkExport compares the records in the backups with those that the running nodes have at the same position.
func (d *disaster) checkExport(profile string) {
	output := d.runCommand("backup export maker %s %s %s", d.getPath("offline.jsonl"), d.getPath(d.name, "executor-0"), d.getPath(d.name, "executor-1"))
	d.runCommand("export maker %s --at %s %s", d.getPath("online.jsonl"), regexp.MustCompile(`maker:(\d+)`).FindStringSubmatch(output)[1], profile)
	readLines := func(name string) []string {
		return slices.Sorted(strings.Lines(string(require.Value(os.ReadFile(d.getPath(name))))))
	}
	if offline, online := readLines("offline.jsonl"), readLines("online.jsonl"); len(online) == 0 || !slices.Equal(offline, online) {
		d.t.Errorf("the %d records in the backups differ from the %d of the running nodes", len(offline), len(online))
	}
	expectFailure(d.t, "each of the 2 shards", "backup", "export", "maker", d.getPath("partial.jsonl"), d.getPath(d.name, "executor-0"))
}

func (d *disaster) readRestarts() ledger.Restarts {
	return require.Value(config.ReadNodeConfig(d.lost[0].GetConfigPath())).Directory.Restarts
}

// checkSurvivingHistory requires a passing history without exactly the receipts whose loss was accepted, and that no position has two receipts.
func (d *disaster) checkSurvivingHistory() {
	d.load.Stop()
	var surviving []byte
	restarts, isUsed, lostCount := d.readRestarts(), map[uint64]bool{}, 0
	for line := range bytes.Lines(require.Value(os.ReadFile(d.load.HistoryPath))) {
		var entry history.Entry
		require.NoError(d.t, json.Unmarshal(line, &entry))
		if entry.Collection == "maker" {
			if isUsed[entry.Position] {
				d.t.Errorf("position %d has two receipts", entry.Position)
			}
			if isUsed[entry.Position] = true; restarts.IsLost(entry.Position) {
				lostCount++
				continue
			}
		}
		surviving = append(surviving, line...)
	}
	if len(restarts) != 2 || lostCount == 0 {
		d.t.Errorf("%d restarts lost %d transactions, expected 2 restarts and some transactions", len(restarts), lostCount)
	}
	require.Value(bench.CheckFile(d.t.Context(), d.Workload, d.writeFile("surviving.jsonl", string(surviving)), check.Options{}))
}

// No partner orders a closed collection, so it needs a restart too.
func TestSiteRestoreRecoversClosedCollection(t *testing.T) {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoCompanies)), t: t}
	profile := c.issueClient("maker", "clerk")
	c.expectOutput("applied", "put", "maker+supplier", "order", "shipped", profile)
	c.runAs("maker", "collection close --collection maker+supplier --without supplier")
	c.updateNodes("maker")
	c.KillNodes(c.ListCompanyNodes("supplier")...)
	c.expectOutput("shipped", "get", "maker+supplier", "order", profile)

	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	d := c.newDisaster("site", func(local.Node) bool { return true })
	c.expectOutput("applied", "put", "maker", "note", "last write", profile)
	for _, node := range []local.Node{c.FindNode("maker-s0-executor1"), c.FindNode("maker-s0-orderer1")} {
		c.runCommand("node backup --config %s --output %s", node.GetConfigPath(), d.getBackupPath(node))
	}
	d.restoreWithLoss()
	c.expectOutput("last write", "get", "maker", "note", profile)
	c.expectOutput("shipped", "get", "maker+supplier", "order", profile)
}
