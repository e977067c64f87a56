package compatibility

import (
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// rejoinFromSnapshots empties one executor of every cluster, which must then fetch a snapshot of a converted store.
// It also computes that snapshot again from the fetched history, and would stop at a different root.
func (f fixture) rejoinFromSnapshots(t *testing.T) {
	ctx, maker := openClient(t, f.GetClientProfilePath("maker", 0))
	// Each block costs at least 512, and a snapshot is certified after at most 6 intervals of 4,096.
	for range 64 {
		require.Value(maker.Submit(ctx, newTransaction("all", client.Put("padding", make([]byte, 2<<10)))))
	}
	require.Value(maker.Submit(ctx, newTransaction("all", client.Delete("padding"))))
	f.WaitForConvergence()
	emptied := f.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleExecutor && node.ID.Index() == 0 })
	f.KillNodes(emptied...)
	for _, node := range emptied {
		harness.EraseDisk(t, node.GetDataDirectory())
	}
	f.StartNodes(emptied...)
	for _, node := range emptied {
		if !strings.Contains(f.ReadLog(node), "fetched a snapshot") {
			t.Errorf("%s recovered without a snapshot", node.Name)
		}
	}
}
