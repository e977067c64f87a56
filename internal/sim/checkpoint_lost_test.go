package sim

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// The executors have dropped the bundles after the checkpoint of the two orderers that keep their disks.
func TestShardResumesAfterLossOfAllCheckpointHolders(t *testing.T) {
	w := startWorld(t, NewTopology(2, 1, 0, 1, "a+b"))
	cluster := ledger.ClusterID{Company: 1, Shard: 1 - w.Collections[0].Committee[0].Shard}
	orderers := w.ListNodes(func(n *Node) bool { return n.ID.Cluster() == cluster && n.ID.Role() == ledger.RoleOrderer })
	orderers[2].Crash(KillProcess)
	orderers[3].Crash(KillProcess)
	require.NoError(t, w.runLoad(1000))
	lostHeight := getCheckpointHeight(orderers[0])
	for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Cluster() == cluster }) {
		n.Crash(KillProcess)
	}
	orderers[0].Store, orderers[1].Store = memorykv.New(), memorykv.New()
	require.NoError(t, w.RunFor(time.Second))
	w.restartNodes()
	require.NoError(t, w.RunUntil(time.Minute, "the lost checkpoint", func() bool { return getCheckpointHeight(orderers[2]) >= lostHeight }))
	require.NoError(t, w.Finish())
}
