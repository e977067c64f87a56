package sim

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// requireUnreadyNode runs for a minute, during which an operator must never find all of nodes ready.
func requireUnreadyNode(t *testing.T, w *World, nodes []*Node) {
	t.Helper()
	for range 600 {
		require.NoError(t, w.RunFor(100*time.Millisecond))
		if !slices.ContainsFunc(nodes, func(n *Node) bool { return !n.IsByzantine() && !n.GetStatus().Ready }) {
			t.Fatal("every node is ready, although only one honest disk has the checkpoint")
		}
	}
}

// Executor 1 restarts on an old disk and reaches only executor 0, which has missed the checkpoint.
func TestLastExecutorWithCheckpointIsNotReady(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	executors := listTiers(w, 3, 3)
	backup := executors[1].CopyDisk()
	minority := []*Node{listTiers(w, 0, 0)[0], listTiers(w, 1, 1)[0], listTiers(w, 2, 2)[0], executors[0]}
	w.Isolate(minority, simnet.PartitionSilent)
	require.NoError(t, w.runLoad(200))
	require.NoError(t, w.RunUntil(time.Second, "the fault budget", func() bool { return executors[1].RestoreDisk(backup) }))
	require.NoError(t, w.RunFor(10*time.Millisecond))
	w.Network.Heal()
	w.Isolate(append(minority, executors[1]), simnet.PartitionSilent)
	executors[1].Restart()
	requireUnreadyNode(t, w, executors)
	// A restart makes the holder forget the checkpoint's proof.
	executors[2].Crash(KillProcess)
	executors[2].Restart()
	requireUnreadyNode(t, w, executors)
	require.NoError(t, w.Finish())
}

// At g=2 the emptied executor gets g+1 answers, one of them a lie, without that of the only honest holder.
func TestOnlyHonestHolderIsNotReadyWhileUnreachable(t *testing.T) {
	w, _, _ := startWorldWithOneHolder(t, func() bool { return true })
	requireUnreadyNode(t, w, listTiers(w, 3, 3))
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

// One of the two holders restarts on an old disk, and gets the answers of the other 2f orderers.
func TestLastOrdererWithCheckpointIsNotReady(t *testing.T) {
	w, orderers := startWorldWithHolders(t, 1, 2)
	restored, holder := orderers[0], orderers[1]
	backup := restored.CopyDisk()
	runUntilCheckpointVote(t, w, holder)
	require.NoError(t, w.RunFor(time.Second))
	w.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		return from != holder.Host && message.GetRelease() == nil
	}
	for _, filter := range listTiers(w, 1, 2) {
		filter.Crash(KillProcess)
	}
	require.NoError(t, w.RunUntil(time.Second, "the fault budget", func() bool { return restored.RestoreDisk(backup) }))
	require.NoError(t, w.RunFor(time.Second))
	w.restartNodes()
	requireUnreadyNode(t, w, orderers)
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}
