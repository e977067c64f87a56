package scenarios

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// Voter Z sends followers no attestation. Those that rely on it ask once, and then hear their backup voter.
func TestFollowersKeepUpWithoutOneVotersAttestations(t *testing.T) {
	withholdAttestationsFromFollowers(t, ledger.Format2, 2)
}

func TestFollowersNeedNoAttestationsOfFinalizedBlocks(t *testing.T) {
	withholdAttestationsFromFollowers(t, ledger.Format3, 0)
}

func withholdAttestationsFromFollowers(t *testing.T, format ledger.Format, expectedRequestCount int) {
	topology := newTopology(2, "a")
	topology.Format = format
	runScenario(t, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		z, cluster := s.makeFaulty(s.getFollowingOrderer(s.getLeader(collection, 1))), s.getRemoteCluster(collection)
		s.startNodes()
		requestCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to == z.ID && message.GetAttestations().GetRequest()
		})
		commitBlocks := func() {
			for range 20 {
				s.awaitReceipt(s.submitAdd(1, collection, cluster.Shard))
				s.runFor(20 * time.Millisecond)
				for _, id := range s.Parameters.ListOrderers(cluster) {
					s.requireTrue(s.getStatus(id, collection).Height == s.getTip(collection).Height, "%s lags", id)
				}
			}
		}
		commitBlocks()
		s.requireTrue(*requestCount == 0, "%d requests for attestations without a fault", *requestCount)
		z.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			return z.DropIf(to.Cluster() == cluster && message.GetAttestations() != nil)
		}
		commitBlocks()
		s.requireTrue(*requestCount == expectedRequestCount, "%d requests for attestations, expected %d", *requestCount, expectedRequestCount)
	})
}

func TestReturningFollowersTakeTurnsInSmallSteps(t *testing.T) {
	const missedBlockCount, maxBlocksPerEvent = 200, 80
	topology := sim.NewTopology(3, 1, 0, 0, "a")
	topology.CheckpointBytes = 1 << 20
	runScenario(t, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		voting := collection.Committee[0]
		s.startNodes()
		var returning []ledger.NodeID
		for offset := range 2 {
			id := ledger.ClusterID{Company: 1, Shard: (voting.Shard + 1 + offset) % 3}.Orderer(3)
			s.GetNode(id).Crash(sim.KillProcess)
			returning = append(returning, id)
		}
		for range missedBlockCount {
			s.awaitReceipt(s.submitAdd(1, collection, voting.Shard))
		}
		blockCountByEvent, sentCounts := map[uint64]int{}, map[ledger.NodeID]int{}
		s.SendObservers = append(s.SendObservers, func(_, to ledger.NodeID, message *wire.Message) {
			if message.GetDelivery() != nil && slices.Contains(returning, to) {
				blockCountByEvent[s.Network.CountEvents()]++
				sentCounts[to]++
			}
		})
		s.restartNodes()
		s.runUntil("one follower to be sent every block", func() bool {
			return max(sentCounts[returning[0]], sentCounts[returning[1]]) >= missedBlockCount
		})
		s.requireTrue(min(sentCounts[returning[0]], sentCounts[returning[1]]) >= missedBlockCount/2, "blocks sent: %v", sentCounts)
		s.requireNoError(s.AwaitConvergence())
		highest := slices.Max(slices.Collect(maps.Values(blockCountByEvent)))
		s.requireTrue(highest <= maxBlocksPerEvent, "a voter sent %d blocks in one event", highest)
	})
}
