package disk

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/test/harness"
)

// TestNodesSurviveDamageToEveryKindOfFile damages one kind of file of an orderer and of an executor
// after another. Both must become ready without an operator, and then be needed for right receipts.
func TestNodesSurviveDamageToEveryKindOfFile(t *testing.T) {
	t.Parallel()
	for _, damage := range []damagetest.Damage{damagetest.NewBitFlip(30), damagetest.NewTruncation(30), damagetest.Deletion} {
		t.Run(damage.Name, func(t *testing.T) {
			d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}), harness.UseFrequentCheckpoints)
			cluster := ledger.ClusterID{Company: 1}
			targets := []local.Node{d.GetNode(cluster.Orderer(0)), d.GetNode(cluster.Executor(0))}
			damagedKinds := []map[string]bool{{}, {}}
			load := d.StartLoad()
			for isDamaged := true; isDamaged; {
				// A restart moves the write-ahead log into tables.
				load.WaitForReceipts()
				d.KillNodes(targets...)
				d.StartNodes(targets...)
				d.WaitForCheckpoints(targets[1], 1)
				d.KillNodes(targets...)
				isDamaged = false
				for index, target := range targets {
					// A node stops once it has kept eight corrupt stores.
					for _, path := range require.Value(filepath.Glob(target.GetDataDirectory() + ".corrupt-*")) {
						require.NoError(t, os.RemoveAll(path))
					}
					isDamaged = damageNextKind(t, target, damage, damagedKinds[index]) || isDamaged
				}
				d.LaunchNodes(targets...)
				d.WaitUntilReady(targets...)
				load.WaitForReceipts()
				d.WaitUntilReady(targets...)
				peers := listRedundantPeers(d, targets)
				d.KillNodes(peers...)
				load.WaitForReceipts()
				d.StartNodes(peers...)
			}
			load.FinishAndCheck(targets...)
		})
	}
}

// damageNextKind damages the last file of a kind that is not in damagedKinds, and reports whether there was one.
func damageNextKind(t *testing.T, node local.Node, damage damagetest.Damage, damagedKinds map[string]bool) bool {
	for _, name := range slices.Backward(require.Value(damagetest.ListFiles(node.GetDataDirectory()))) {
		kind, path := damagetest.GetFileKind(name), filepath.Join(node.GetDataDirectory(), name)
		if !damagedKinds[kind] && (damage.Name == damagetest.Deletion.Name || require.Value(os.Stat(path)).Size() > 0) {
			t.Logf("%s: %s is %s", node.Name, name, damage.Name)
			require.NoError(t, damage.Apply(path))
			damagedKinds[kind] = true
			return true
		}
	}
	return false
}
