package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// In these tests the world reports any field that version 0.2.0 does not know on a link of wire.Version2.

func (s *scenario) reconnectInVersion2(hosts ...*simnet.Host) {
	for _, host := range hosts {
		host.SetWireVersion(wire.Version2)
		for _, other := range s.Network.ListHosts() {
			if other != host && other.GetID().Role() == ledger.RoleOrderer {
				s.Network.ResetConnection(host, other)
			}
		}
	}
}

func TestMemberCatchesUpBesidePreviousVersion(t *testing.T) {
	for name, prepare := range map[string]func(*memberBacklog){
		"its sources":       func(b *memberBacklog) { b.reconnectInVersion2(b.others...) },
		"two of its voters": func(b *memberBacklog) { b.reconnectInVersion2(b.member[:2]...) },
		"all sources but one, which could withhold batches": func(b *memberBacklog) {
			b.reconnectInVersion2(b.others[1:]...)
			b.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to == b.others[0].GetID() && message.GetBatchFetch() != nil
			}
		},
		"f sources of each member, and f more withhold batches": func(b *memberBacklog) {
			b.reconnectInVersion2(b.others[0], b.others[4], b.others[8])
			b.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to.Index() == 1 && to.Cluster().Company != 4 && message.GetBatchFetch() != nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMemberBacklogScenario(t, 50, func(b *memberBacklog) {
				b.sendPuts(8, 10)
				prepare(b)
			}, func(b *memberBacklog) {
				b.runFor(5 * time.Second)
				require.NoError(t, b.checkLag(b.member, 0))
			})
		})
	}
}

func TestEmptiedOrdererRecoversFromPeersOfPreviousVersion(t *testing.T) {
	require.SkipIfShort(t)
	runLongLog(t, ledger.BatchLifetimeBlocks+200, func(s *scenario, collection *ledger.Collection) {
		for _, cluster := range []ledger.ClusterID{getFollowingCluster(collection), collection.Committee[0]} {
			pageCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
				return message.GetHistoryPage() != nil && message.Fetch == nil
			})
			s.reconnectInVersion2(s.listOrdererHosts(cluster)[1:]...)
			s.eraseDisksInTurn(cluster.Orderer(0))
			s.requireTrue(*pageCount > 0, "no page was sent in the previous version")
		}
	})
}

func TestFollowerLeavesSilentSourceOfPreviousVersion(t *testing.T) {
	runScenario(t, sim.NewTopology(2, 1, 0, 0, "a"), func(s *scenario) {
		s.startNodes()
		collection, original := s.Collections[0], s.Network.OnDeliver
		voters, follower := s.listOrdererHosts(collection.Committee[0]), s.getRemoteCluster(collection).Orderer(0)
		s.reconnectInVersion2(voters...)
		s.runFor(2 * time.Second)
		activeSources := s.observeActiveSources(follower, collection.Committee[0])
		for range voters {
			s.awaitReceipt(s.submitAdd(1, collection, collection.Committee[0].Shard))
			s.runFor(1500 * time.Millisecond)
			silent := voters[slices.IndexFunc(voters, func(voter *simnet.Host) bool { return activeSources[voter.GetID()] })]
			s.Network.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool { return from != silent || to.GetID() != follower }
			s.awaitReceipt(s.submitAdd(1, collection, collection.Committee[0].Shard))
			s.runFor(100 * time.Millisecond)
			s.requireTrue(s.getStatus(follower, collection).Height == s.getTip(collection).Height, "the follower waits for %s", silent.GetID())
			s.Network.OnDeliver = original
		}
	})
}
