package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Only a has approved the removal of c, and every quorum needs c.
func TestOrdererRecoversWhileARemovalIsPending(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c"))
	collection, o := s.FindCollection("a+b+c"), s.GetOperator(1)
	s.startNodes()
	s.commitBlocks(collection, 2)
	o.Member = require.Value(o.Member.ApproveRemoval(o.Environment, newRemoval(1, 2), require.Value(provision.GenerateKeySecret(o.Environment, collection))))
	o.UpdateNodes(func(*sim.Node) bool { return true })
	s.awaitReadiness(1)
	s.eraseDisksInTurn(s.Parameters.ListOrderers(firstCluster)...)
	s.requireApplied(s.submitAdd(2, collection, 0))
}

// a returns to a backup from before c's addition and b's removal. Only b has the blocks between it and the join block.
func TestRestoredOrderersFetchFromARemovedMember(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b", "c"))
	collection, backups := s.FindCollection("a+b"), map[ledger.NodeID]*memorykv.Store{}
	s.startNodes()
	s.commitBlocks(collection, 2)
	s.runFor(2 * time.Second)
	for _, id := range s.Parameters.ListOrderers(firstCluster) {
		backups[id] = s.GetNode(id).CopyDisk()
	}
	s.commitBlocks(collection, 2)
	s.addMember(collection, 3)
	s.removeAllBut(collection, 1, 3)
	s.commitBlocks(collection, 2)
	s.runFor(2 * time.Second)
	s.stopCompany(1)
	for id, backup := range backups {
		s.GetNode(id).Store = backup
		s.requireNoError(orderer.DiscardVotes(backup))
	}
	s.restartNodes()
	s.requireApplied(s.submitAdd(1, collection, 0))
	s.requireTrue(s.readIncrementCount(1, collection) == 7, "an increment is lost")
}

// The emptied orderer gets no block, and so stays in the epoch before c's removal. It is offered a later batch, for which c asks.
func TestRecoveringOrdererSendsARemovedMemberNoBatch(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c"))
	collection, emptied := s.FindCollection("a+b+c"), s.GetNode(firstCluster.Orderer(0))
	peer, removed := s.GetNode(ledger.ClusterID{Company: 2}.Orderer(1)), s.GetNode(collection.Committee[2].Orderer(0))
	s.makeFaulty(peer.ID)
	s.makeFaulty(removed.ID)
	s.startNodes()
	s.removeAllBut(collection, 1, 2)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to == emptied.ID && message.GetBlocks() != nil
	}
	s.requireTrue(emptied.EraseDisk(), "%s exceeds the fault bound", emptied.ID)
	emptied.Restart()
	s.runFor(2 * time.Second)
	batch := require.Value(s.Parameters.ParseBatch(collection, s.encodeUnauthorizedBatch(collection, peer.ID)))
	var fields wire.Batch
	s.requireNoError(fields.UnmarshalVT(batch.Encoded))
	fields.BaseHeight = 0
	encoded := wire.Encode(&fields)
	digest, answerCounts := ledger.ComputeBatchDigest(encoded), map[ledger.CompanyID]int{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from == emptied.ID && len(message.GetBatches().GetBatches()) > 0 {
			answerCounts[to.Cluster().Company]++
		}
	})
	peer.Host.GetEnv().Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{encoded}}}}, emptied.ID)
	s.runFor(time.Second)
	for _, sender := range []*sim.Node{peer, removed} {
		query := &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{OfferedDigests: digest[:]}}
		sender.Host.GetEnv().Send(fetchtest.MarkQuery(&wire.Message{Collection: uint64(collection.ID), Body: query}), emptied.ID)
	}
	s.runFor(5 * time.Second)
	s.requireTrue(answerCounts[2] > 0 && answerCounts[3] == 0, "b got %d messages with batches and c %d, expected some and none", answerCounts[2], answerCounts[3])
}

func TestFormerMemberGetsOnlyTheBatchesOfItsEpochs(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c"))
	collection, removed := s.FindCollection("a+b+c"), s.GetNode(ledger.ClusterID{Company: 3}.Orderer(0))
	s.makeFaulty(removed.ID)
	var digests []byte
	var servedBaseHeights []uint64
	isRemoved := false
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		for _, encoded := range message.GetBatches().GetBatches() {
			batch := require.Value(s.Parameters.ParseBatch(collection, encoded))
			if digests = append(digests, batch.Digest[:]...); isRemoved && to == removed.ID && from.Cluster().Company != 3 {
				servedBaseHeights = append(servedBaseHeights, batch.BaseHeight)
			}
		}
	})
	s.startNodes()
	s.commitBlocks(collection, 3)
	s.removeAllBut(collection, 1, 2)
	removalHeight := s.getCommittedTip(collection).Height
	isRemoved = true
	s.commitBlocks(collection, 3)
	s.stopCompany(2)
	s.submitAdd(1, collection, 0)
	s.runFor(time.Second)
	for height := range removalHeight + 6 {
		request := &wire.BatchFetch{OfferedDigests: digests, Blocks: []*wire.BlockDigests{{Height: height, Digests: digests}}}
		removed.Host.GetEnv().Send(&wire.Message{
			Collection: uint64(collection.ID), Body: &wire.Message_BatchFetch{BatchFetch: request},
			Fetch: &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: height + 1},
		}, s.Parameters.ListOrderers(firstCluster)...)
		s.runFor(100 * time.Millisecond)
	}
	s.requireTrue(len(servedBaseHeights) > 0 && slices.Max(servedBaseHeights) < removalHeight,
		"c got batches with the base heights %v, expected some, and all below %d", servedBaseHeights, removalHeight)
}
