package operations

import (
	"os"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestOperationsRollingUpgradeFromV040(t *testing.T) {
	u := startPreviousRelease(t, harness.Version040, harness.GetDefaultRate()/2)
	checkOldData := u.writeOldData()
	restoreOldBackups := u.backUpNodes(u.FindNode("maker-s0-orderer2"), u.FindNode("maker-s0-executor1"))
	stopPrivateClient, stopSharedClient := u.startOldClient("maker", "maker"), u.startOldClient("maker", fullCollection)

	t.Log("maker installs the new program beside partners of the old one")
	u.installProgram(u.newProgram, local.StopNodes, "maker")
	checkOldData()

	t.Log("an orderer and an executor of each program recover an empty disk from peers of the other")
	u.replaceDisks(map[string]string{
		"maker-s0-orderer1": u.oldProgram, "maker-s1-executor1": u.oldProgram,
		"supplier-s1-orderer1": u.newProgram, "supplier-s0-executor1": u.newProgram,
	})

	t.Log("maker rolls back")
	u.installProgram(u.oldProgram, local.KillNodes, "maker")
	checkOldData()

	t.Log("maker and supplier install the new program")
	u.installProgram(u.newProgram, local.KillNodes, "maker", "supplier")
	u.confirmStates("carrier")
	u.expectError("not restarted with the new program", u.newProgram, "collection upgrade --dir %s", u.GetCompanyDirectory("carrier"))

	t.Log("maker and supplier approve the format, and the collection with carrier stays in the old one")
	u.approveFormatWithKills("maker")
	u.approveFormatWithKills("supplier")
	u.waitForFormats(map[string][]string{fullCollection: {"carrier"}}, "maker", "supplier")
	u.checkOldClient("maker")
	checkOldData()

	t.Log("carrier upgrades late")
	u.installProgram(u.newProgram, local.StopNodes, "carrier")
	u.approveFormatWithKills("carrier")
	u.waitForFormats(nil, u.Spec.Companies...)
	u.checkOldClient(fullCollection)

	t.Log("nodes return with empty disks, and with backups of the old program")
	u.replaceDisks(map[string]string{"supplier-s0-orderer2": u.newProgram, "supplier-s1-executor2": u.newProgram})
	restoreOldBackups()
	u.KillNodes(u.FindNode("maker-s0-executor0")) // Every receipt of this shard now needs the restored executor.
	checkOldData()
	u.load.WaitForReceipts()
	stopPrivateClient()
	stopSharedClient()
	u.load.FinishAndCheck()
}

// approveFormatWithKills applies the approval while a node of each tier is down, and then kills the company's leaders.
func (u *upgrade) approveFormatWithKills(company string) {
	u.t.Helper()
	updateDirectory := u.approveFormat(company)
	killed := []local.Node{u.FindNode(company + "-s0-orderer3"), u.FindNode(company + "-s1-row0-filter0"), u.FindNode(company + "-s0-executor2")}
	u.KillNodes(killed...)
	u.runProgram(u.newProgram, "dev apply --dir %s %s", u.Directory, updateDirectory)
	u.StartNodes(killed...)
	leaders := slices.DeleteFunc(u.FindClusterLeaders(), func(node local.Node) bool { return node.Company != company })
	u.KillNodes(leaders...)
	u.StartNodes(leaders...)
	u.load.WaitForReceipts()
}

// checkOldClient takes a collection in the current format. The old client must print the same answers as the current one.
func (u *upgrade) checkOldClient(collection string) {
	u.t.Helper()
	flags, receiptPath := u.getClientFlags("maker"), u.getPath(collection+"-receipt.json")
	u.runProgram(u.oldProgram, "put %s admitted 1 --receipt %s %s", collection, receiptPath, flags)
	u.runProgram(u.oldProgram, "receipt verify %s --keys %s", receiptPath, u.getPath("receipt-keys.json"))
	for _, command := range slices.Concat(oldReads, oldWrites) {
		expected := u.runProgram(u.newProgram, "%s --json %s", command, flags)
		if output := u.runProgram(u.oldProgram, "%s --json %s", command, flags); output != expected {
			u.t.Errorf("cordon %s of %s printed %q, expected %q", command, u.release.Version, output, expected)
		}
	}
}

// backUpNodes uses the old program. The returned function requires that it refuses the current stores, and restores the backups.
func (u *upgrade) backUpNodes(nodes ...local.Node) (restore func()) {
	oldConfigs := map[string][]byte{}
	for _, node := range nodes {
		u.runProgram(u.oldProgram, "node backup --config %s --output %s", node.GetConfigPath(), u.getPath(node.Name+".backup"))
		oldConfigs[node.Name] = require.Value(os.ReadFile(node.GetConfigPath()))
	}
	return func() {
		u.KillNodes(nodes...)
		for _, node := range nodes {
			oldConfigPath := node.GetConfigPath() + ".old"
			require.NoError(u.t, os.WriteFile(oldConfigPath, oldConfigs[node.Name], 0o600))
			u.expectError("unknown storage format: found version", u.oldProgram, "node --config %s", oldConfigPath)
			harness.EraseDisk(u.t, node.GetDataDirectory())
			u.runProgram(u.newProgram, "node restore --config %s %s", node.GetConfigPath(), u.getPath(node.Name+".backup"))
		}
		u.StartNodes(nodes...)
	}
}

// replaceDisks restarts nodes on empty disks. programs holds their programs, by their names.
func (u *upgrade) replaceDisks(programs map[string]string) {
	u.t.Helper()
	nodes := u.SelectNodes(func(node local.Node) bool { return programs[node.Name] != "" })
	u.KillNodes(nodes...)
	for _, node := range nodes {
		harness.EraseDisk(u.t, node.GetDataDirectory())
		u.StartOptions.NodeExecutables[node.Name] = programs[node.Name]
	}
	u.StartNodes(nodes...)
	u.load.WaitForReceipts()
}
