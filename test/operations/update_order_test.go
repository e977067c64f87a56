package operations

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// An orderer cannot see its executors' revisions, so it accepts an update that they lack.
func TestKnownBugUpdateOfOrderersBeforeExecutorsStallsPrivateCollection(t *testing.T) {
	topology := harness.Topology{Companies: []string{"a", "b"}, ShardCount: 1}
	c := &consortium{t: t, Deployment: harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) {
		spec.OrdererFaults, spec.ExecutorFaults, spec.FilterFaults = 0, 0, 0
	})}
	writer := c.openClient("a", "writer", "--current-collections")
	applyTransaction(t, writer, "a", "", client.Put("before", nil))
	const spec = "companies: [a, b]\norderer_faults: 0\nexecutor_faults: 0\nfilter_faults: 0\ncollections: [{name: all, members: [a, b]}]\n"
	c.agreeOnCollections(c.writeFile("next.yaml", spec), "a", "b")
	c.updateNodes("b")
	updates := c.writeUpdates("a")
	applyUpdates := func(role ledger.Role) {
		for _, node := range c.ListCompanyNodes("a") {
			if node.ID.Role() == role {
				harness.RunCommand(t, "node", "apply", "--config", node.GetConfigPath(), filepath.Join(updates, node.Name))
			}
		}
	}

	applyUpdates(ledger.RoleOrderer)
	// The first writes may precede the block that adds the dependency.
	var violation error
	for deadline := time.Now().Add(harness.Timeout); violation == nil && time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, violation = writer.Submit(ctx, client.Transaction{Collection: "a", Operations: []client.Operation{client.Put("during", nil)}})
		cancel()
	}
	require.ExpectFailure(t, violation, "deadline exceeded")

	applyUpdates(ledger.RoleExecutor)
	applyUpdates(ledger.RoleFilter)
	applyTransaction(t, writer, "a", "", client.Put("after", nil))
}
