package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// Company a loses a leader and an executor of each cluster, after which it needs nodes that are stalled for 60% of the time.
// They cannot afford the usual number of blocks.
func TestSlowNodesThatEveryQuorumNeedsCostOnlyLatency(t *testing.T) {
	t.Parallel()
	shared := listHubCollections("b", "c", "d")
	for name, test := range map[string]struct {
		// The selected nodes of the private collection's voting and following clusters are slow.
		listSlow  func(voting, following ledger.ClusterID, ordererIndex int) []ledger.NodeID
		eventCost time.Duration
	}{
		"executors of two shards": {func(voting, following ledger.ClusterID, _ int) []ledger.NodeID {
			return []ledger.NodeID{voting.Executor(1), following.Executor(1)}
		}, 100 * time.Microsecond},
		"voter": {func(voting, _ ledger.ClusterID, index int) []ledger.NodeID {
			return []ledger.NodeID{voting.Orderer(index)}
		}, 100 * time.Microsecond},
		"follower": {func(_, following ledger.ClusterID, index int) []ledger.NodeID {
			return []ledger.NodeID{following.Orderer(index)}
		}, 130 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := newSpeedTopology(2, append(slices.Clip(shared), "a")...)
			topology.ExecutorFaults = 1
			s := newScenario(t, 0, topology)
			s.UsesSDKRetries = true
			s.startOnVirtualMachines()
			private := s.FindCollection("a")
			leader := s.getLeader(private, 1)
			follower := ledger.ClusterID{Company: 1, Shard: 1 - leader.Cluster().Shard}
			for _, id := range test.listSlow(leader.Cluster(), follower, (leader.Index()+3)%4) {
				s.AvoidedOrderers = append(s.AvoidedOrderers, id)
				s.GetNode(id).Host.SetCPU(simnet.CPU{CoreCount: 2, EventCost: test.eventCost, SendCost: test.eventCost, WorkFactor: 10})
				s.GetNode(id).Host.StallRandomly(2*time.Millisecond, 40*time.Millisecond, 0.6)
			}
			runLoad := func(duration time.Duration) []*sim.Transaction {
				transactions, err := s.RunOpenLoad(400, duration, func() []*sim.Transaction {
					if s.Random.IntN(3) == 0 {
						return []*sim.Transaction{s.submitAdd(1, s.FindCollection(shared[s.Random.IntN(len(shared))]), s.Random.IntN(2))}
					}
					return []*sim.Transaction{s.submitAdd(1, private, s.Random.Perm(2)[:1+s.Random.IntN(2)]...)}
				})
				s.requireNoError(err)
				return transactions
			}
			runLoad(time.Second)
			for _, cluster := range []ledger.ClusterID{leader.Cluster(), follower} {
				s.GetNode(cluster.Orderer(leader.Index())).Crash(sim.KillProcess)
				s.GetNode(cluster.Executor(0)).Crash(sim.KillProcess)
			}
			transactions := runLoad(5 * time.Second)
			s.runFor(time.Second)
			report := s.MeasureLatency(transactions)
			t.Log(report)
			s.requireTrue(report.PendingCount == 0 && report.P99 <= 750*time.Millisecond && report.LongestGap <= time.Second, "%v", report)
		})
	}
}
