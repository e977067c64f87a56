package operations

import (
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/test/harness"
)

func TestOperationsRollingUpgrade(t *testing.T) {
	u := startPreviousRelease(t, harness.GetDefaultRate()/2)
	checkOldData := u.writeOldData()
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
	stopPrivateClient()
	stopSharedClient()
	checkOldData()
	u.load.FinishAndCheck()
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
