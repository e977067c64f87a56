package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// These tests assert that admitted work completes, and that service returns. See journal/bugs/overload/service-returns-after-overload.md.

// Every executor needs 8 ms for each event. For 3 s, the members write 32,000 bytes on two shards 40 times per second.
func TestLargeCrossShardTransactionsCompleteAfterOverload(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const transactionCount, keyCount, period = 120, 8, 25 * time.Millisecond
	runSeed(t, 0, newSpeedTopology(2, "a+b"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		s.startOnVirtualMachines()
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor }) {
			n.Host.SetCPU(simnet.CPU{EventCost: 8 * time.Millisecond})
		}
		idleLatency := s.awaitReceipt(s.submitAdd(1, shared, 0, 1))
		var transactions []*sim.Transaction
		for index := range transactionCount {
			arrival := s.newArrival(workload.Put, shared)
			for record := range uint64(keyCount) {
				arrival.Keys = append(arrival.Keys, workload.NewDocumentKey(record))
			}
			arrival.Document = make([]byte, 4000)
			transactions = append(transactions, s.getClient(ledger.CompanyID(1+index%2)).Submit(arrival)...)
			s.runFor(period)
		}
		s.requireBacklogDrains(transactions, time.Minute)
		s.runFor(5 * time.Second)
		latency := s.awaitReceipt(s.submitAdd(1, shared, 0, 1))
		s.requireTrue(latency < 2*idleLatency, "a transaction takes %v after the overload, and took %v before it", latency, idleLatency)
	})
}

// An orderer, a filter and an executor of every cluster are killed at once. The orderer is a leader if the cluster has one.
func TestKillingOneNodeOfEachTierCausesNoGapInDependencyReads(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	topology := newTopology(2, "a+b+c+d", "a+b", "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	runSeed(t, 0, topology, func(s *scenario) {
		all := s.FindCollection("a+b+c+d")
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID == n.ID.Cluster().Orderer(0) }) {
			killed := n.ID
			for _, collection := range s.Collections {
				if leader := s.getLeader(collection, 1); leader.Cluster() == n.ID.Cluster() {
					killed = leader
				}
			}
			s.AvoidedOrderers = append(s.AvoidedOrderers, killed)
		}
		var transactions []*sim.Transaction
		runLoad := func() {
			for step := range 20 {
				transactions = append(transactions, s.submitAdd(ledger.CompanyID(1+step%4), all, 0, 1),
					s.submitShardRead(2, s.FindCollection("a+b"), all, step%2), s.submitShardRead(1, s.FindCollection("a"), all, step%2))
				s.runFor(100 * time.Millisecond)
			}
		}
		s.startOnVirtualMachines()
		runLoad()
		for _, orderer := range s.AvoidedOrderers {
			for _, id := range []ledger.NodeID{orderer, orderer.Cluster().Executor(0), orderer.Cluster().Filter(0, 0)} {
				s.GetNode(id).Crash(sim.KillProcess)
			}
		}
		runLoad()
		s.restartNodes()
		runLoad()
		latency := s.awaitMaxLatency(transactions)
		s.requireTrue(latency < time.Second, "a transaction took %v", latency)
		s.requireTrue(s.countLeaderChanges() > 0, "no leader was killed")
	})
}

// The emptied node has less CPU time than the load takes. It must catch up once that has ended.
func TestSlowEmptiedNodeCatchesUpAfterLoad(t *testing.T) {
	require.SkipIfShort(t)
	for name, id := range map[string]ledger.NodeID{"orderer": firstCluster.Orderer(3), "executor": firstCluster.Executor(0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, newTopology(1, "a"), func(s *scenario) {
				collection, emptied := s.FindCollection("a"), s.GetNode(id)
				s.AvoidedOrderers = []ledger.NodeID{firstCluster.Orderer(3)}
				s.startNodes()
				s.awaitMaxLatency(s.runDenseLoad(collection, 3*time.Second))
				emptied.Crash(sim.KillProcess)
				s.runUntil("the fault budget", emptied.EraseDisk)
				emptied.Restart()
				emptied.Host.SetCPU(simnet.CPU{EventCost: 5 * time.Millisecond})
				latency := s.awaitMaxLatency(s.runDenseLoad(collection, 5*time.Second))
				s.requireTrue(latency < time.Second, "a transaction took %v", latency)
				height, startedAt := s.getTip(collection).Height, s.Network.GetElapsed()
				hasCaughtUp := func() bool { return emptied.GetStatus().Ready && s.getStatus(id, collection).Height >= height }
				s.requireTrue(!hasCaughtUp(), "the node has kept up with the load")
				s.requireNoError(s.RunUntil(time.Minute, "the end of the catch-up", hasCaughtUp))
				s.t.Logf("the catch-up ended %v after the load", s.Network.GetElapsed()-startedAt)
			})
		})
	}
}
