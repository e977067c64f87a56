package sim

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// regressionSeeds have failed; journal/simulation.md has the causes. Any change
// to the machines alters the events of a seed, so the tests below also script
// the causes.
var regressionSeeds = []uint64{
	9, 26, 32, 35, 40, 54, 55, 82, // A repeated batch was dropped as committed.
	1733, 2581, // A batch was repeated after a minute.
	3813, 5887, 10160, 21536, 21829, 22621, 22917, // An executor without state was ready.
	20332, 21466, // A follower never became ready.
	20496,               // A minority complained forever.
	20477, 20800, 21893, // Only an inner row knew the stable checkpoint.
	37164,                                                                  // Orderers skipped the releases of a restarted filter.
	1003410, 1012941, 1017379, 1037065, 1052799, 1069211, 1085512, 1093236, // A power loss undid a recovery.
	91210035, // A submission that the faulty client took for expired executed while all clocks were behind.
	93620905, // After a restart, a forged batch deleted its origin's certified batches.
	93121043, // An emptied orderer was ready without the stable checkpoint.
	94550641, // A replaced orderer was ready before its key change was durable; see journal/epochs.md.
	98009707, // A Byzantine variant panicked at an added member that lacked a dependency.
}

func TestRegressionSeeds(t *testing.T) {
	require.SkipIfShort(t)
	for _, seed := range regressionSeeds {
		runSeedTest(t, seed, Options{})
	}
}

func dropMessages(w *World, isDropped func(to ledger.NodeID, message *wire.Message) bool) {
	w.Network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool { return !isDropped(to.GetID(), message) }
}

func listTiers(w *World, minDepth, maxDepth int) []*Node {
	return w.ListNodes(func(n *Node) bool {
		depth := w.Parameters.GetDepth(n.ID)
		return depth >= minDepth && depth <= maxDepth
	})
}

func TestIdenticalRetryIsAnswered(t *testing.T) {
	w := startWorld(t, NewTopology(1, 0, 0, 0, "a"))
	dropMessages(w, func(_ ledger.NodeID, message *wire.Message) bool { return message.GetReceipts() != nil })
	w.Clients[0].Submit(w.DrawArrival(w.Clients[0]))
	require.NoError(t, w.RunFor(time.Second))
	w.Network.OnDeliver = nil
	require.NoError(t, w.Finish())
}

func TestBatchOfOneVoterReplacesStuckLeader(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 0, 0, "a"))
	c := w.monitor.chains[0]
	leader, holder, origin := w.GetNode(c.committee.GetLeader(1)), c.committee.GetLeader(2), c.committee.GetLeader(3)
	dropMessages(w, func(_ ledger.NodeID, message *wire.Message) bool { return message.GetProposal() != nil })
	batches := &wire.Batches{Batches: [][]byte{wire.Encode(&wire.Batch{Origin: uint32(origin), RecoveryNonce: []byte{1}})}}
	w.GetNode(origin).Host.GetEnv().Send(&wire.Message{Collection: uint64(c.collection.ID), Body: &wire.Message_Batches{Batches: batches}}, leader.ID, holder)
	require.NoError(t, w.RunFor(20*time.Millisecond))
	leader.Crash(LosePower)
	leader.Restart()
	w.Network.OnDeliver = nil
	require.NoError(t, w.AwaitConvergence())
	if c.getTip().Height == 0 {
		t.Error("the batch was not committed")
	}
}

func TestCheckpointSurvivesPowerLossOfOuterTiers(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	inner := w.GetNode(firstCluster.Filter(1, 0))
	for inner.GetStatus().Collections[0].CheckpointHeight == 0 {
		w.Clients[0].Submit(w.DrawArrival(w.Clients[0]))
		require.NoError(t, w.RunFor(200*time.Millisecond))
	}
	for _, n := range listTiers(w, 0, 1) {
		n.Crash(KillProcess)
		if n.Store != nil {
			n.Store.Crash(0)
		}
	}
	require.NoError(t, w.Finish())
}

func TestCheckpointSurvivesReplacedOrdererDisks(t *testing.T) {
	for _, filterFaults := range []int{0, 1} {
		w := startWorld(t, NewTopology(1, 1, 0, filterFaults, "a"))
		require.NoError(t, w.runLoad(MinTransactionCount))
		// With one row, the orderers learn the checkpoint only from the answers to their catch-up requests.
		dropMessages(w, func(_ ledger.NodeID, message *wire.Message) bool {
			return message.GetAck().GetCheckpoint() != nil || filterFaults == 0 && message.GetCheckpoint() != nil
		})
		for _, n := range listTiers(w, 0, 0) {
			require.NoError(t, w.RunUntil(ReceiptTimeout, "the fault budget", n.EraseDisk))
			n.Restart()
			require.NoError(t, w.RunFor(5*time.Second))
		}
		for _, n := range listTiers(w, 1, 1) {
			n.Crash(LosePower)
		}
		w.Network.OnDeliver = nil
		require.NoError(t, w.Finish())
	}
}

func TestCheckpointThatReachesOneOrdererBecomesStable(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	dropMessages(w, func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleOrderer && to.Index() != 0 && message.GetRelease() != nil
	})
	require.NoError(t, w.runLoad(100))
	require.NoError(t, w.RunUntil(5*time.Second, "a stable checkpoint", func() bool {
		return w.GetNode(firstCluster.Orderer(1)).GetStatus().Collections[0].CheckpointHeight > 0
	}))
}

func TestEmptyExecutorIsNotReadyBehindRestartedFilters(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 1, "a"))
	require.NoError(t, w.runLoad(100))
	w.Isolate(listTiers(w, 0, 0), simnet.PartitionNoticed)
	for _, n := range listTiers(w, 1, 2) {
		n.Crash(KillProcess)
		n.Restart()
	}
	executor := w.GetNode(firstCluster.Executor(0))
	executor.EraseDisk()
	for range 2 { // A restart must not end the recovery.
		executor.Restart()
		require.NoError(t, w.RunFor(10*time.Second))
		if status := executor.GetStatus(); status.Ready {
			t.Fatalf("executor is ready at height %d", status.Collections[0].Height)
		}
		executor.Crash(ResetMachine)
	}
	require.NoError(t, w.Finish())
}

func TestFollowerBecomesReadyAfterProbeWithEndZero(t *testing.T) {
	w := startWorld(t, NewTopology(2, 1, 0, 0, "a"))
	follower := w.GetNode(ledger.ClusterID{Company: 1, Shard: 1 - w.Collections[0].Committee[0].Shard}.Orderer(0))
	dropMessages(w, func(to ledger.NodeID, message *wire.Message) bool {
		if probe := message.GetProbe(); probe != nil && to == follower.ID {
			probe.End = 0
		}
		return false
	})
	follower.Crash(KillProcess)
	follower.Restart()
	require.NoError(t, w.AwaitConvergence())
}

func TestReadbackOfLargestDocumentsIsNotRefused(t *testing.T) {
	w := startWorld(t, NewTopology(1, 0, 0, 0, "a"))
	w.MaxDocumentBytes = ledger.MaxValueBytes
	for index := range uint64(RecordCount) {
		w.Clients[0].Submit(&workload.Arrival{
			Operation: workload.Put, Collection: &w.Workload.Collections[0],
			Keys: []workload.Key{workload.NewDocumentKey(index)}, Document: make([]byte, ledger.MaxValueBytes),
		})
	}
	require.NoError(t, w.Finish())
}

func TestTimedCheckpointFollowsCorrectedClocks(t *testing.T) {
	topology := NewTopology(1, 1, 0, 0, "a")
	topology.CheckpointBytes = 1 << 20
	w := startWorld(t, topology)
	setOffsets := func(offset time.Duration) {
		for _, n := range listTiers(w, 0, 0) {
			n.Host.SetClockOffset(offset)
		}
	}
	setOffsets(ledger.MinClockStepBack - time.Second)
	w.Clients[0].Submit(&workload.Arrival{
		Operation: workload.Put, Collection: &w.Workload.Collections[0],
		Keys: []workload.Key{workload.NewDocumentKey(0)}, Document: make([]byte, ledger.MinPinnedBytes),
	})
	require.NoError(t, w.AwaitReceipts())
	setOffsets(0)
	require.NoError(t, w.AwaitConvergence())
	if !w.monitor.chains[0].getTip().IsTimedCheckpoint {
		t.Error("the last block is no timed checkpoint")
	}
}
