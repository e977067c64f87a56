package sim

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// startWorldWithOneHolder returns a cluster with g=2 whose stable checkpoint only
// executors 0 to 2 hold. Executor 0 has just been emptied, executor 1 is
// Byzantine and reports height 0, and the filters have forgotten everything.
func startWorldWithOneHolder(t *testing.T, isHolderDelayed func() bool) (w *World, emptied *Node, checkpointHeight uint64) {
	w = startWorld(t, NewTopology(1, 1, 2, 1, "a"))
	executors := listTiers(w, 3, 3)
	emptied, faultyPeer, holder := executors[0], executors[1], executors[2]
	faultyPeer.MakeByzantine(faultyPeer.Factory)
	for _, lagging := range executors[3:] {
		lagging.Crash(KillProcess)
	}
	require.NoError(t, w.runLoad(100))
	require.NoError(t, w.RunFor(time.Second))
	w.Isolate(listTiers(w, 0, 0), simnet.PartitionNoticed)
	for _, n := range listTiers(w, 1, 2) {
		n.Crash(KillProcess)
		n.Restart()
	}
	w.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if report := message.GetExecutor().GetHeightReport(); report != nil && from == faultyPeer.Host {
			report.Reset()
		}
		return from != holder.Host || !isHolderDelayed()
	}
	require.NoError(t, w.RunUntil(time.Second, "the fault budget", emptied.EraseDisk))
	w.restartNodes()
	return w, emptied, holder.GetStatus().Collections[0].CheckpointHeight
}

func TestEmptyExecutorCopiesCheckpointOfOnlyHonestHolder(t *testing.T) {
	for _, holderDelay := range []time.Duration{0, 20 * time.Second} {
		isDelayed := true
		w, emptied, checkpointHeight := startWorldWithOneHolder(t, func() bool { return isDelayed })
		w.Network.Schedule(holderDelay, func() { isDelayed = false })
		require.NoError(t, w.RunUntil(time.Minute, "readiness", func() bool { return emptied.GetStatus().Ready }))
		if height := emptied.GetStatus().Collections[0].Height; height < checkpointHeight || checkpointHeight == 0 {
			t.Fatalf("with a delay of %v, the executor is ready at height %d, expected %d", holderDelay, height, checkpointHeight)
		}
		require.NoError(t, w.Finish())
	}
}

// A follower catches up from the seat, so it needs neither its peers nor its filters for that.
func TestCheckpointSurvivesReplacedDisksOfPartitionedFollowers(t *testing.T) {
	w := startWorld(t, NewTopology(2, 1, 0, 1, "a"))
	cluster := ledger.ClusterID{Company: 1, Shard: 1 - w.Collections[0].Committee[0].Shard}
	require.NoError(t, w.runLoad(2*MinTransactionCount))
	require.NoError(t, w.RunFor(time.Second))
	w.Network.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool {
		return to.GetID().Role() != ledger.RoleOrderer || to.GetID().Cluster() != cluster || from.GetID().Cluster() != cluster
	}
	for _, id := range w.Parameters.ListOrderers(cluster) {
		if n := w.GetNode(id); n.EraseDisk() {
			n.Restart()
			require.NoError(t, w.RunFor(5*time.Second))
		}
	}
	for _, n := range w.ListNodes(func(n *Node) bool { return slices.Contains(w.Parameters.ListTier(cluster, 1), n.ID) }) {
		n.Crash(LosePower)
	}
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

// Restarted filters announce height 0, so only its peers can tell an executor that its disk is old.
func TestExecutorWithOldDiskIsNotReadyBehindRestartedFilters(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	executor := w.GetNode(firstCluster.Executor(0))
	require.NoError(t, w.runLoad(20))
	require.NoError(t, w.RunFor(time.Second))
	backup := executor.CopyDisk()
	require.NoError(t, w.runLoad(200))
	require.NoError(t, w.AwaitConvergence())
	expectedHeight := executor.GetStatus().Collections[0].Height

	w.Isolate(listTiers(w, 0, 0), simnet.PartitionNoticed)
	for _, filter := range listTiers(w, 1, 2) {
		filter.Crash(KillProcess)
		filter.Restart()
	}
	if !executor.RestoreDisk(backup) {
		t.Fatal("the fault budget refused one old disk")
	}
	executor.Restart()
	require.NoError(t, w.RunFor(10*time.Second))
	if status := executor.GetStatus(); status.Ready && status.Collections[0].Height < expectedHeight {
		t.Fatalf("ready at height %d, while its peers are at %d", status.Collections[0].Height, expectedHeight)
	}
	require.NoError(t, w.Finish())
}

// An operator replaces the next disk once an orderer is ready, so two would then be recovering.
func TestPowerLossDoesNotUndoRecoveryOfReadyOrderer(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 0, 0, "a"))
	require.NoError(t, w.runLoad(20))
	require.NoError(t, w.AwaitConvergence())
	first, second := w.GetNode(firstCluster.Orderer(0)), w.GetNode(firstCluster.Orderer(1))
	if !first.EraseDisk() {
		t.Fatal("the fault budget refused one empty disk")
	}
	first.Restart()
	for deadline := w.Network.GetElapsed() + time.Minute; !first.GetStatus().Ready; {
		if require.NoError(t, w.RunFor(10*time.Microsecond)); w.Network.GetElapsed() > deadline {
			t.Fatal("the orderer did not become ready")
		}
	}
	first.Host.Crash()
	first.Store.Crash(0)
	first.diskLoss = diskIntact
	if !second.EraseDisk() {
		t.Fatal("the fault budget refused the next disk")
	}
	first.Restart()
	second.Restart()
	require.NoError(t, w.runLoad(20))
	require.NoError(t, w.Finish())
}

// Only orderers 0 and 1 hold the stable checkpoint, so the answers of the other 2f do not restore it.
func TestEmptyOrdererIsNotReadyWithoutAnswerOfCheckpointHolder(t *testing.T) {
	w := startWorld(t, NewTopology(2, 1, 0, 1, "a"))
	cluster := ledger.ClusterID{Company: 1, Shard: 1 - w.Collections[0].Committee[0].Shard}
	emptied, holder := w.GetNode(cluster.Orderer(0)), w.GetNode(cluster.Orderer(1))
	w.GetNode(cluster.Orderer(2)).Crash(KillProcess)
	w.GetNode(cluster.Orderer(3)).Crash(KillProcess)
	for holder.GetStatus().Collections[0].CheckpointHeight == 0 {
		w.Clients[0].Submit(w.DrawArrival(w.Clients[0]))
		if require.NoError(t, w.RunFor(200*time.Millisecond)); w.Network.GetElapsed() > 5*time.Minute {
			t.Fatal("no checkpoint became stable")
		}
	}
	expectedHeight := holder.GetStatus().Collections[0].CheckpointHeight
	// Without releases, the other orderers cannot form a new checkpoint.
	w.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		return from != holder.Host && message.GetRelease() == nil
	}
	for _, filter := range listTiers(w, 1, 2) {
		filter.Crash(KillProcess)
	}
	require.NoError(t, w.RunUntil(time.Second, "the fault budget", emptied.EraseDisk))
	for range 2 { // A restart must not end the recovery.
		emptied.Crash(KillProcess)
		w.restartNodes()
		require.NoError(t, w.RunFor(10*time.Second))
		if status := emptied.GetStatus(); status.Ready {
			t.Fatalf("the orderer is ready with checkpoint height %d, without an answer from the holder of height %d",
				status.Collections[0].CheckpointHeight, expectedHeight)
		}
	}
	w.Network.OnDeliver = nil
	require.NoError(t, w.RunUntil(time.Minute, "readiness", func() bool { return emptied.GetStatus().Ready }))
	if height := emptied.GetStatus().Collections[0].CheckpointHeight; height < expectedHeight {
		t.Fatalf("the orderer is ready with checkpoint height %d, expected at least %d", height, expectedHeight)
	}
	require.NoError(t, w.Finish())
}

// If a power loss undid the change, one orderer would lack its key and the next its voting record.
func TestPowerLossDoesNotUndoKeyChangeOfReadyOrderer(t *testing.T) {
	for seed := range uint64(12) { // The replaced orderer keeps its disk in a third of the seeds.
		w, err := NewWorld(seed, NewTopology(1, 1, 0, 0, "a"), Options{})
		require.NoError(t, err)
		w.Start()
		require.NoError(t, w.AwaitConvergence())
		replaced, emptied := w.GetNode(firstCluster.Orderer(3)), w.GetNode(firstCluster.Orderer(1))
		if !w.GetOperator(1).ReplaceOrderer(replaced) {
			t.Fatal("the fault budget refused one replaced orderer")
		}
		require.NoError(t, w.RunUntil(time.Minute, "the fault budget", emptied.EraseDisk))
		for _, orderer := range listTiers(w, 0, 0) {
			orderer.Host.Crash()
			orderer.Store.Crash(0)
		}
		w.restartNodes()
		require.NoError(t, w.runLoad(20))
		require.NoError(t, w.Finish())
	}
}
