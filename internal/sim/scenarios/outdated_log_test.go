package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func (s *scenario) extendLogOnShard0(collection *ledger.Collection, height uint64) {
	for s.getTip(collection).Height < height {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	}
}

// pruneWithout stops lagging at stopHeight, and extends the log until the cluster's first orderer has deleted the next block.
func (s *scenario) pruneWithout(collection *ledger.Collection, lagging *sim.Node, stopHeight uint64) {
	s.retainLogs(1)
	s.extendLogOnShard0(collection, stopHeight)
	s.runFor(2 * time.Second)
	lagging.Crash(sim.KillProcess)
	s.extendLogOnShard0(collection, stopHeight+prunableHeight)
	s.runFor(2 * time.Second)
	s.commitBlocks(collection, 1)
	s.runUntil("pruning", func() bool {
		return s.getStatus(lagging.ID.Cluster().Orderer(0), collection).FirstHeight > stopHeight+50
	})
	s.runFor(2 * time.Second)
}

// countHeadersThrough counts the committed headers of collection that n stores at or below height.
func countHeadersThrough(n *sim.Node, collection *ledger.Collection, height uint64) (count int, err error) {
	err = n.Store.Scan([]byte{'c'}, []byte{'d'}, func(entry kv.Entry) bool {
		var header wire.Header
		if header.UnmarshalVT(entry.Value) == nil && header.Collection == uint64(collection.ID) && header.Height <= height {
			count++
		}
		return true
	})
	return count, err
}

func TestOutdatedOrdererContinuesAtAnAnchor(t *testing.T) {
	for shard := range 2 {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a", "a+b"), func(s *scenario) {
				collection, other := s.FindCollection("a"), s.FindCollection("a+b")
				lagging := s.GetNode(ledger.ClusterID{Company: 1, Shard: shard}.Orderer(3))
				s.startNodes()
				s.commitBlocks(other, 3)
				s.pruneWithout(collection, lagging, 20)
				lagging.Restart()
				s.awaitReadiness(1)
				outdatedCount, otherCount := require.Value(countHeadersThrough(lagging, collection, 20)), require.Value(countHeadersThrough(lagging, other, 3))
				s.requireTrue(outdatedCount == 0 && otherCount == 3, "the store has %d outdated headers and %d of the other log, expected 0 and 3", outdatedCount, otherCount)
			})
		})
	}
}

// The voter keeps committing with b, but gets no attestation, and so delivers nothing.
func TestVoterThatWasCutOffFromItsClusterContinuesAtAnAnchor(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b"), func(s *scenario) {
		collection, isolated := s.FindCollection("a+b"), s.GetNode(firstCluster.Orderer(3))
		s.startNodes()
		s.retainLogs(1, 2)
		s.commitBlocks(collection, 5)
		s.AvoidedOrderers = []ledger.NodeID{isolated.ID}
		var peers []*simnet.Host
		for index := range 3 {
			peers = append(peers, s.GetNode(firstCluster.Orderer(index)).Host)
		}
		s.Network.Partition([]*simnet.Host{isolated.Host}, peers, simnet.PartitionNoticed)
		s.extendLogOnShard0(collection, prunableHeight)
		s.runFor(2 * time.Second)
		s.commitBlocks(collection, 1)
		s.runUntil("pruning", func() bool { return s.getStatus(firstCluster.Orderer(0), collection).FirstHeight > 50 })
		s.runFor(2 * time.Second)
		committedCount, deliveredHeight := require.Value(countHeadersThrough(isolated, collection, math.MaxUint64)), s.getStatus(isolated.ID, collection).Height
		s.requireTrue(committedCount >= prunableHeight && deliveredHeight < 50, "the voter has committed %d blocks and delivered %d", committedCount, deliveredHeight)
		s.Network.Heal()
		s.runUntil("the delivery", func() bool { return s.getStatus(isolated.ID, collection).Height >= prunableHeight })
		s.awaitReadiness(1)
	})
}

// Two orderers lose their disks, and first hear only from one whose log ends below the horizon.
func TestEmptiedOrderersRecoverFromAnOutdatedAnchor(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		t.Run(fmt.Sprint(shardCount, " shards"), func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, sim.NewTopology(shardCount, 1, 0, 0, "a"), func(s *scenario) {
				collection, cluster := s.FindCollection("a"), s.FindCollection("a").Committee[0]
				current, lagging := s.GetNode(cluster.Orderer(0)), s.GetNode(cluster.Orderer(3))
				s.startNodes()
				s.pruneWithout(collection, lagging, 100)
				current.Crash(sim.KillProcess)
				for _, index := range []int{1, 2} {
					n := s.GetNode(cluster.Orderer(index))
					n.Crash(sim.KillProcess)
					n.Store = memorykv.New()
					n.Restart()
				}
				lagging.Restart()
				s.runFor(10 * time.Second)
				current.Restart()
				s.requireApplied(s.submitAdd(1, collection, 0))
				s.awaitReadiness(1)
			})
		})
	}
}

// A faulty orderer states a high horizon to a peer that lags by more than the age of an anchor.
func TestFalseHorizonMakesNoOrdererSkipBlocks(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, sim.NewTopology(1, 1, 0, 0, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		faulty, lagging := s.GetNode(firstCluster.Orderer(0)), s.GetNode(firstCluster.Orderer(3))
		s.makeFaulty(faulty.ID)
		s.startNodes()
		s.GetOperator(1).RetainLogs(time.Hour)
		s.runUntil("the updates", s.GetOperator(1).IsIdle)
		s.extendLogOnShard0(collection, 20)
		lagging.Crash(sim.KillProcess)
		s.extendLogOnShard0(collection, ledger.BatchLifetimeBlocks+100)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == lagging.ID && message.GetBlocks() != nil
		}
		lagging.Restart()
		for range 5 {
			s.runFor(time.Second)
			status := &wire.Message_RetentionStatus{RetentionStatus: &wire.RetentionStatus{Horizon: 90}}
			faulty.Host.GetEnv().Send(&wire.Message{Collection: uint64(collection.ID), Body: status}, lagging.ID)
		}
		s.requireTrue(s.getStatus(lagging.ID, collection).Height <= 20, "the orderer has skipped blocks: %+v", s.getStatus(lagging.ID, collection))
	})
}

// buildHeightRequests returns every request with which an orderer names a height of a log.
func buildHeightRequests(collection *ledger.Collection, height, otherHeight uint64) (requests []*wire.Message) {
	digests := make([]byte, len(ledger.Hash{}))
	for epoch := range uint32(3) {
		requests = append(requests,
			&wire.Message{Epoch: epoch, Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: height, OmitBatches: otherHeight%2 == 0}}},
			&wire.Message{Epoch: epoch, Body: &wire.Message_Status{Status: &wire.Status{Request: 1, CommittedHeight: height, NotarizedHeight: otherHeight}}})
	}
	requests = append(requests,
		&wire.Message{Body: &wire.Message_AnchorRequest{AnchorRequest: &wire.AnchorRequest{}}},
		&wire.Message{Body: &wire.Message_HistoryRequest{HistoryRequest: &wire.HistoryRequest{LastHeight: height}}},
		&wire.Message{Body: &wire.Message_DeliveryRequest{DeliveryRequest: &wire.DeliveryRequest{FirstHeight: height, LastHeight: otherHeight}}},
		&wire.Message{Body: &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{Blocks: []*wire.BlockDigests{
			{Height: height, Digests: digests}, {Height: otherHeight, Digests: digests},
		}}}},
		&wire.Message{Body: &wire.Message_Renewal{Renewal: &wire.Renewal{Heights: []uint64{height, otherHeight}}}},
		&wire.Message{Body: &wire.Message_Renewal{Renewal: &wire.Renewal{LastHeight: height}}},
		&wire.Message{Body: &wire.Message_Attestations{Attestations: &wire.Attestations{FirstHeight: height, Request: true}}},
		&wire.Message{Body: &wire.Message_Ack{Ack: &wire.Ack{Next: height, Rewind: true}}},
		&wire.Message{Body: &wire.Message_Probe{Probe: &wire.Probe{First: height, End: otherHeight}}},
		&wire.Message{Body: &wire.Message_RetentionStatus{RetentionStatus: &wire.RetentionStatus{ReleasedHeight: otherHeight, CompanyHeight: otherHeight, Horizon: height}}},
		&wire.Message{Body: &wire.Message_AnnouncementRequest{AnnouncementRequest: &wire.AnnouncementRequest{Dependency: uint64(collection.ID), Height: height}}},
		&wire.Message{Body: &wire.Message_Announcements{Announcements: &wire.Announcements{Announcements: []*wire.Announcement{
			{Dependency: uint64(collection.ID), UsableHeight: height, RequiredHeight: otherHeight, ExchangedHeight: otherHeight},
		}}}})
	for _, request := range requests {
		fetchtest.MarkQuery(request).Collection = uint64(collection.ID)
	}
	return requests
}

// The world fails the run if an honest node stops, or logs an absent record.
func TestNoRequestAroundJoinBlockHorizonOrTipStopsAnOrderer(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b", "c"))
	collection := s.FindCollection("a+b")
	senders := s.ListNodes(func(n *sim.Node) bool {
		return n.ID == n.ID.Cluster().Orderer(3) && n.ID.Cluster().Company != 2
	})
	for _, n := range senders {
		s.makeFaulty(n.ID)
	}
	s.startNodes()
	s.extendLog(collection, 10)
	s.addMember(collection, 3)
	joinHeight, requestID := s.getTip(collection).FindJoinHeight(3), uint64(0)
	answerCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
		return s.GetNode(to) != nil && s.GetNode(to).IsByzantine() && len(message.GetHistoryPage().GetBlocks())+len(message.GetDeliveries().GetDeliveries()) > 0
	})
	sendRequests := func() {
		heights := []uint64{0, math.MaxUint64}
		for _, height := range []uint64{1, joinHeight, s.getStatus(firstCluster.Orderer(0), collection).FirstHeight, s.getTip(collection).Height} {
			heights = append(heights, height-1, height, height+1)
		}
		for _, height := range slices.Concat(heights, heights) {
			for _, sender := range senders {
				for _, receiver := range s.ListNodes(func(n *sim.Node) bool { return n.ID == n.ID.Cluster().Orderer(0) }) {
					for _, request := range buildHeightRequests(collection, height, heights[s.Random.IntN(len(heights))]) {
						if requestID++; request.GetStatus() == nil {
							request.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: requestID}
						}
						sender.Host.GetEnv().Send(request, receiver.ID)
					}
				}
			}
			s.runFor(time.Second)
		}
		s.requireTrue(*answerCount > 0, "no request was answered with a block")
		*answerCount = 0
		s.commitBlocks(collection, 1)
	}
	s.extendLog(collection, joinHeight+5)
	sendRequests()
	s.retainLogs(1, 2, 3)
	s.extendLog(collection, prunableHeight)
	s.runFor(2 * time.Second)
	s.commitBlocks(collection, 1)
	s.runUntil("pruning", func() bool { return s.getStatus(firstCluster.Orderer(0), collection).FirstHeight > 50 })
	s.runFor(2 * time.Second)
	sendRequests()
}
