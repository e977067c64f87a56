package disk

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// First the leaders, and then all orderers at once, are killed under load and started on copies of their files.
func TestOrderersRecoverOnCopiedFiles(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(twoSeats), harness.UseFrequentCheckpoints)
	load := d.StartLoad()
	orderers := d.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer })
	copyCounts := map[string]int{}
	for _, targets := range [][]local.Node{d.FindClusterLeaders(), orderers} {
		load.WaitForReceipts()
		d.KillNodes(targets...)
		for _, target := range targets {
			directory := target.GetDataDirectory()
			require.NoError(t, os.CopyFS(directory+oldCopySuffix, os.DirFS(directory)))
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(directory+oldCopySuffix, directory))
			copyCounts[target.Name]++
		}
		d.StartNodes(targets...)
	}
	load.WaitForReceipts()
	for _, node := range orderers {
		if count := strings.Count(d.ReadLog(node), daemon.CopiedStoreWarning); count != copyCounts[node.Name] {
			t.Errorf("%s detected %d copies, expected %d", node.Name, count, copyCounts[node.Name])
		}
	}
	load.FinishAndCheck()
}
