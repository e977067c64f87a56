package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// runLongLog runs steps once collection a has blockCount blocks in two epochs. The first ends with a closing block.
func runLongLog(t *testing.T, blockCount uint64, steps func(*scenario, *ledger.Collection)) {
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = 1 << 20
	runSeed(t, 0, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.extendLog(collection, 10)
		s.dropFirstEpochEndFinalization(collection)
		s.GetOperator(1).MoveSeat(collection, getFollowingCluster(collection).Shard)
		s.awaitEpoch(collection, 1)
		s.isDropped, s.SendObservers = nil, s.SendObservers[:len(s.SendObservers)-1]
		s.extendLog(collection, blockCount)
		steps(s, collection)
	})
}

// extendLog commits blocks through height, in every section of two shards.
func (s *scenario) extendLog(collection *ledger.Collection, height uint64) {
	for index := 0; s.getTip(collection).Height < height; index++ {
		s.awaitReceipt(s.submitAdd(1, collection, [][]int{{0}, {1}, {0, 1}}[index%3]...))
	}
}

// replaceDiskUntilVote empties an orderer, and returns the blocks that it is sent until its first vote of any kind.
func (s *scenario) replaceDiskUntilVote(collection *ledger.Collection, id ledger.NodeID) (sentBlockCount int) {
	hasVoted := false
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		hasVoted = hasVoted || from == id && (message.GetVotes() != nil || message.GetAvailability() != nil)
		if to == id && !hasVoted {
			sentBlockCount += len(message.GetBlocks().GetBlocks())
			if message.GetDelivery() != nil && from.Index() == id.Index() {
				sentBlockCount++
			}
		}
	})
	s.requireTrue(s.GetNode(id).EraseDisk(), "%s exceeds the fault bound", id)
	s.GetNode(id).Restart()
	start := s.Network.GetElapsed()
	for !hasVoted && s.Network.GetElapsed() < start+20*time.Second {
		s.submitAdd(1, collection, id.Cluster().Shard)
		s.runFor(50 * time.Millisecond)
	}
	s.requireTrue(hasVoted, "%s has not voted: %+v", id, s.getStatus(id, collection))
	s.t.Logf("%s voted after %v and %d of %d blocks", id, s.Network.GetElapsed()-start, sentBlockCount, s.getTip(collection).Height)
	return sentBlockCount
}

func isHistoryPage(_ ledger.NodeID, message *wire.Message) bool {
	return message.GetHistoryPage() != nil
}

func TestEmptiedOrdererVotesWithoutTheHistory(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runLongLog(t, 3*ledger.BatchLifetimeBlocks, func(s *scenario, collection *ledger.Collection) {
		for _, cluster := range []ledger.ClusterID{getFollowingCluster(collection), collection.Committee[0]} {
			s.isDropped = isHistoryPage
			emptied := s.GetNode(cluster.Orderer(3))
			blockCount := s.replaceDiskUntilVote(collection, emptied.ID)
			s.requireTrue(blockCount < 2*ledger.BatchLifetimeBlocks, "%s was sent %d blocks before it voted", emptied.ID, blockCount)
			s.isDropped = nil
			s.runUntil("readiness", func() bool { return emptied.GetStatus().Ready })
		}
	})
}

// Every disk is replaced, and loses power during its backfill and at its readiness. The old blocks then exist only as backfilled copies.
func TestBackfillRestoresEveryBlockBeforeReadiness(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runLongLog(t, ledger.BatchLifetimeBlocks+300, func(s *scenario, collection *ledger.Collection) {
		pageCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool { return isHistoryPage(to, message) })
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
			s.isDropped = isHistoryPage
			s.replaceDiskUntilVote(collection, n.ID)
			s.runFor(time.Second)
			_, err := orderer.ReadCertifiedHeaders(n.Store, s.Parameters, collection, 1, 1)
			s.requireTrue(!n.GetStatus().Ready && err != nil, "%s is ready, or answers an audit, without block 1", n.ID)
			s.isDropped, *pageCount = nil, 0
			for _, condition := range []func() bool{func() bool { return *pageCount == 2 }, func() bool { return n.GetStatus().Ready }} {
				s.runUntil("a step of the backfill", condition)
				n.Host.CrashSilently()
				n.Store.Crash(0)
				n.Restart()
			}
			s.isDropped = isHistoryPage
			s.runUntil("readiness without a further page", func() bool { return n.GetStatus().Ready })
		}
		s.auditLog(collection)
	})
}

// The emptied orderer votes in a collection whose dependency has an anchor, and serves no block below that anchor.
func TestOrdererWithGapVotesInDependentCollectionAndIgnoresOldRequests(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	topology := sim.NewTopology(2, 1, 0, 0, "a", "a+b")
	topology.CheckpointBytes = 1 << 20
	runSeed(t, 0, topology, func(s *scenario) {
		private, shared := s.FindCollection("a"), s.FindCollection("a+b")
		s.startNodes()
		s.extendLog(shared, 5)
		s.extendLog(private, 5)
		s.extendLog(shared, ledger.BatchLifetimeBlocks+50)
		for _, collection := range []*ledger.Collection{private, shared} {
			s.isDropped = isHistoryPage
			cluster := collection.Committee[0]
			emptied, follower := s.GetNode(cluster.Orderer(3)), s.getRemoteCluster(collection).Orderer(3)
			s.replaceDiskUntilVote(collection, emptied.ID)
			inject := func(from ledger.NodeID, message *wire.Message) {
				message.Collection = uint64(shared.ID)
				emptied.Host.GetMachine().HandleMessage(from, message)
				s.runFor(100 * time.Millisecond)
			}
			for _, request := range []*wire.Message{
				{Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: 1}}},
				{Body: &wire.Message_Attestations{Attestations: &wire.Attestations{FirstHeight: 1, Request: true}}},
				{Body: &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{Blocks: []*wire.BlockDigests{{Height: 1}}}}},
				{Body: &wire.Message_HistoryRequest{HistoryRequest: &wire.HistoryRequest{LastHeight: 1}}},
				{Body: &wire.Message_AnchorRequest{AnchorRequest: &wire.AnchorRequest{}}},
			} {
				if request.GetBlockRequest() == nil || cluster == shared.Committee[0] {
					inject(cluster.Orderer(0), fetchtest.MarkQuery(request))
				}
			}
			emptied.Host.GetMachine().HandleLinkUp(follower)
			inject(follower, &wire.Message{Body: &wire.Message_Ack{Ack: &wire.Ack{Next: 1, Rewind: true}}})
			s.isDropped = nil
			s.runUntil("readiness", func() bool { return emptied.GetStatus().Ready })
		}
	})
}
