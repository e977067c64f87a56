package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// A kill between an update and its state leaves the update's directory without either.
func TestDevApplyFinishesAfterKillBeforeNodeStates(t *testing.T) {
	c := startIdleConsortium(t)
	directory, updates := "--dir="+c.GetCompanyDirectory("maker"), filepath.Join(t.TempDir(), "updates")
	harness.RunCommand(t, "collection", "rotate-keys", directory, "--collection=maker")
	harness.RunCommand(t, "company", "update", directory, "--output", updates)
	nodes := c.ListCompanyNodes("maker")
	for _, node := range slices.Backward(nodes) {
		harness.RunCommand(t, "node", "apply", "--config", node.GetConfigPath(), filepath.Join(updates, node.Name))
		if node.ID.Role() == ledger.RoleOrderer {
			require.NoError(t, os.Remove(filepath.Join(updates, node.Name, nodestate.FileName)))
		}
	}
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, updates)
	orderer := nodes[slices.IndexFunc(nodes, func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer })]
	if revision := require.Value(c.FetchStatus(orderer)).Revision; revision != 2 {
		t.Errorf("%s is at revision %d, expected the second update, which approves the key", orderer.Name, revision)
	}
}

func TestDevRemovalFailsUnlessTheLogHasIt(t *testing.T) {
	d := harness.Prepare(t, harness.NewWorkload(harness.Topology{Companies: []string{"a", "b", "c"}, ShardCount: 1, SharedCollections: [][]string{{"a", "b", "c"}}}))
	expectFailure(t, "has not ordered the removal", "dev", "change-members", "--dir", d.Directory, "--collection=a+b+c", "--remove=c", "--timeout=1ms")
}
