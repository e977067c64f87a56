package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Company 4 misses 40 MiB on two shards. Its seat fetches the first blocks itself, and learns from them that the link is fast.
func TestLanesFetchTheirOwnBacklog(t *testing.T) {
	require.SkipIfShort(t)
	const putCount, laneBytes = 160, 80 * ledger.MaxValueBytes
	for name, test := range map[string]struct {
		injectFault  func(s *scenario, lane ledger.ClusterID)
		maxSeatBytes int
		timeout      time.Duration
	}{
		"killed follower": {func(s *scenario, lane ledger.ClusterID) {
			s.GetNode(lane.Orderer(0)).Crash(sim.KillProcess)
		}, laneBytes / 2, 5 * time.Second},
		"emptied follower": {func(s *scenario, lane ledger.ClusterID) { s.restartOnStore(lane.Orderer(0), memorykv.New()) }, laneBytes / 2, 5 * time.Second},
		"lane without partners": {func(s *scenario, lane ledger.ClusterID) {
			_, partners := s.splitOrderers(lane.Company)
			s.Network.Partition(s.listOrdererHosts(lane), partners, simnet.PartitionNoticed)
		}, 2 * laneBytes, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			topology := newBandwidthTopology("a+b+c+d")
			topology.ShardCount = 2
			runSeed(t, 0, topology, func(s *scenario) {
				s.startNodes()
				collection := s.FindCollection("a+b+c+d")
				lane, seat := s.getLaneCluster(collection, 4), collection.Committee[3]
				member, others := s.splitOrderers(4)
				s.Network.Partition(member, others, simnet.PartitionNoticed)
				load := s.newLargeValueLoad(collection)
				load.sendPuts(putCount, 100)
				load.awaitAnswers()
				seatBytes := 0
				s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
					// A voter delivers the bodies that it has fetched.
					if from.Cluster() == seat && to == lane.Orderer(1) {
						seatBytes += message.SizeVT()
					}
				})
				s.Network.Heal()
				startedAt := s.Network.GetElapsed()
				test.injectFault(s, lane)
				s.runUntil("the catch-up", func() bool { return s.getStatus(lane.Orderer(1), collection).Height >= s.getTip(collection).Height })
				elapsed := s.Network.GetElapsed() - startedAt
				s.requireTrue(seatBytes <= test.maxSeatBytes && elapsed < test.timeout,
					"the seat has sent a follower %d bytes, and the catch-up took %v", seatBytes, elapsed)
				s.Network.Heal()
			})
		})
	}
}
