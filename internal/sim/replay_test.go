package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The log has cross-shard transactions, reads of a dependency, and blocks that a retired key attested.
func TestClusterComputesLostStateAgainFromTheLog(t *testing.T) {
	require.SkipIfShort(t)
	w := startWorld(t, NewTopology(2, 1, 1, 1, "a+b", "a"))
	require.NoError(t, w.runLoad(MinTransactionCount))
	if !w.GetOperator(1).ReplaceOrderer(w.GetNode(firstCluster.Orderer(0))) {
		t.Fatal("the fault budget refused one replaced orderer")
	}
	require.NoError(t, w.RunUntil(time.Minute, "the replacement", w.GetOperator(1).IsIdle))
	require.NoError(t, w.runLoad(MinTransactionCount))
	require.NoError(t, w.AwaitConvergence())
	restartCluster := func(rewoundRoles ...ledger.Role) {
		for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Cluster() == firstCluster }) {
			if n.Crash(KillProcess); slices.Contains(rewoundRoles, n.ID.Role()) {
				require.NoError(t, daemon.RewindStore(n.Store, n.ID.Role(), n.Directory))
			}
		}
		w.restartNodes()
	}

	restartCluster(ledger.RoleExecutor)
	executors := w.ListNodes(func(n *Node) bool { return n.ID.Cluster() == firstCluster && n.ID.Role() == ledger.RoleExecutor })
	for _, n := range executors {
		for _, name := range require.Value(n.Store.GetFiles().List("salvaged")) {
			require.NoError(t, n.Store.GetFiles().Remove(name))
		}
	}
	if require.NoError(t, w.RunFor(time.Minute)); executors[0].GetStatus().Ready {
		t.Fatal("an executor is ready, although no disk has the executed blocks")
	}

	restartCluster(ledger.RoleExecutor, ledger.RoleOrderer)
	require.NoError(t, w.AwaitConvergence())
	require.NoError(t, w.runLoad(MinTransactionCount))
	require.NoError(t, w.Finish())
}

func TestReplayingClusterIsNotReadyBeforeItsEarlierHeight(t *testing.T) {
	require.SkipIfShort(t)
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	require.NoError(t, w.runLoad(4*MinTransactionCount))
	require.NoError(t, w.AwaitConvergence())
	getHeight := func(n *Node) uint64 {
		if n.ID.Role() == ledger.RoleOrderer {
			return n.GetStatus().Collections[0].CheckpointHeight
		}
		return n.GetStatus().Collections[0].Height
	}
	nodes := w.ListNodes(func(n *Node) bool { return n.ID.Role() != ledger.RoleFilter })
	earlierHeights := map[*Node]uint64{}
	for _, n := range nodes {
		earlierHeights[n] = getHeight(n)
	}
	for _, n := range w.Nodes {
		n.Crash(KillProcess)
	}
	for _, n := range slices.Repeat(nodes, 2) {
		require.NoError(t, daemon.RewindStore(n.Store, n.ID.Role(), n.Directory))
	}
	w.restartNodes()
	require.NoError(t, w.RunUntil(time.Minute, "readiness", func() bool {
		nodes = slices.DeleteFunc(nodes, func(n *Node) bool {
			if n.GetStatus().Ready && getHeight(n) < earlierHeights[n] {
				t.Errorf("%s is ready at height %d of %d", n.ID, getHeight(n), earlierHeights[n])
			}
			return n.GetStatus().Ready
		})
		return len(nodes) == 0
	}))
	require.NoError(t, w.Finish())
}

func TestSingleExecutorRecoversDiscardedBlocks(t *testing.T) {
	require.SkipIfShort(t)
	for name, hasSalvage := range map[string]bool{"from its salvage": true, "by a replay": false} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t, NewTopology(2, 0, 0, 0, "a+b", "a"))
			require.NoError(t, w.runLoad(4*MinTransactionCount))
			require.NoError(t, w.AwaitConvergence())
			executor := w.GetNode(firstCluster.Executor(0))
			executor.Crash(KillProcess)
			require.NoError(t, daemon.RewindStore(executor.Store, ledger.RoleExecutor, executor.Directory))
			if !hasSalvage {
				require.NoError(t, executor.Store.GetFiles().Remove(require.Value(executor.Store.GetFiles().List("salvaged"))[0]))
				w.restartNodes()
				if require.NoError(t, w.RunFor(time.Minute)); executor.GetStatus().Ready {
					t.Fatal("the executor is ready, although no disk has its first segment")
				}
				for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Cluster() == firstCluster }) {
					if n.Crash(KillProcess); n.ID.Role() != ledger.RoleFilter {
						require.NoError(t, daemon.RewindStore(n.Store, n.ID.Role(), n.Directory))
					}
				}
			}
			w.restartNodes()
			require.NoError(t, w.AwaitConvergence())
			require.NoError(t, w.runLoad(MinTransactionCount))
			require.NoError(t, w.Finish())
		})
	}
}

func TestExecutorStopsIfReplayGivesAnotherState(t *testing.T) {
	require.SkipIfShort(t)
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	require.NoError(t, w.runLoad(MinTransactionCount))
	require.NoError(t, w.AwaitConvergence())
	for _, n := range w.Nodes {
		n.Crash(KillProcess)
	}
	executor := w.GetNode(firstCluster.Executor(0))
	store, collection := records.NewStore(executor.Store), uint64(executor.Directory.Collections[0].ID)
	var progress wire.ExecutorProgress
	encoded, _, err := store.GetProgress(collection)
	require.NoError(t, errors.Join(err, progress.UnmarshalVT(encoded)))
	progress.Digest[0] ^= 1
	require.NoError(t, store.Update(collection, func(batch *records.Batch) { batch.PutProgress(wire.Encode(&progress)) }))
	for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() != ledger.RoleFilter }) {
		require.NoError(t, daemon.RewindStore(n.Store, n.ID.Role(), n.Directory))
	}
	w.restartNodes()
	require.ErrorIs(t, w.RunFor(time.Minute), ledger.ErrReplayDiverged)
	encoded, _, err = records.NewStore(executor.Store).GetProgress(collection)
	var reached wire.ExecutorProgress
	if require.NoError(t, errors.Join(err, reached.UnmarshalVT(encoded))); reached.Height >= progress.Height {
		t.Errorf("the executor has stored block %d, so a restart would skip the comparison at block %d", reached.Height, progress.Height)
	}
}
