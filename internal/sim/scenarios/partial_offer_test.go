package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Origin Z claims to have sent a large batch to every voter, and gives it only to the leader and to one slow voter. It
// gives the other voters and its filters other bytes. In the shared collection, the leader is its cluster's relay.
func TestBatchGivenToTwoVotersReachesEveryMember(t *testing.T) {
	fanouts := map[string]wire.Fanout{"a": wire.Fanout_FANOUT_TO_ALL, "a+b": wire.Fanout_FANOUT_TO_RELAY}
	for name, fanout := range fanouts {
		t.Run(fmt.Sprint("collection ", name), func(t *testing.T) {
			topology := newTopology(1, name)
			topology.CheckpointBytes = 1 << 20
			runScenario(t, topology, func(s *scenario) { s.offerBatchToTwoVoters(s.FindCollection(name), fanout) })
		})
	}
}

func (s *scenario) offerBatchToTwoVoters(collection *ledger.Collection, fanout wire.Fanout) {
	leader := s.getLeader(collection, 1)
	slow := s.getFollowingOrderer(leader)
	z := s.makeFaulty(s.getFollowingOrderer(slow))
	s.startNodes()
	for _, host := range s.Network.ListHosts() {
		s.Network.SetConditions(s.GetNode(slow).Host, host, simnet.Conditions{MinDelay: 150 * time.Millisecond})
	}
	ordered := wire.Encode(z.BuildJunkBatch(collection, 64<<10))
	unorderable := wire.Encode(z.BuildJunkBatch(collection, 64<<10, &wire.MinimumPosition{Collection: 1, Position: 1}))
	z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		if streamed := message.GetStreamedBatch(); streamed != nil {
			streamed.Batch = unorderable
		}
		if delivery := message.GetDelivery(); delivery != nil {
			delivery.ShardBatches, delivery.OmittedDigests = [][]byte{unorderable}, nil
		}
		return true
	}
	for _, voter := range z.ListOtherVoters(collection) {
		offer := &wire.Batches{Batches: [][]byte{unorderable}, Fanout: fanout}
		if voter == leader || voter == slow {
			offer.Batches[0] = ordered
		}
		z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: offer}}, voter)
	}
	s.runFor(time.Second)
	for _, n := range s.Nodes {
		status := s.getStatus(n.ID, collection)
		s.requireTrue(n.ID == z.ID || status.Height == 1 && status.Term <= 1, "%s has %+v, expected one block in term 1", n.ID, status)
	}
	s.awaitReceipt(s.submitAdd(1, collection, 0))
}
