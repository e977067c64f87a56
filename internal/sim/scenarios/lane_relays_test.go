package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// A lane fetches neither a batch of over 256 KiB, nor one that the leader lacks. A partial relay omits one peer and its own reports.
func TestRelayIsReplacedIfOnlyVotersFetchItsBatches(t *testing.T) {
	for _, test := range []struct {
		documentBytes                int
		isInLeadersMember, isPartial bool
	}{{ledger.MaxValueBytes, false, false}, {ledger.MaxValueBytes, true, false}, {laneDocumentBytes, true, true}, {laneDocumentBytes, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			topology := newLaneTopology("a+b")
			topology.CheckpointBytes = ledger.DefaultCheckpointBytes
			runSeed(t, 0, topology, func(s *scenario) {
				collection := s.FindCollection("a+b")
				originCompany := s.getLeader(collection, 1).Cluster().Company
				relayCompany := s.findOtherMember(collection, originCompany)
				if test.isInLeadersMember {
					originCompany, relayCompany = relayCompany, originCompany
				}
				lane := s.getLaneCluster(collection, relayCompany)
				relay := s.makeFaulty(lane.Orderer(0))
				s.startNodes()
				s.AvoidedOrderers = s.Parameters.ListOrderers(ledger.ClusterID{Company: originCompany, Shard: lane.Shard})[1:]
				relay.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
					return relay.DropIf(message.GetLane().GetReport() != nil || message.GetBatches() != nil && (!test.isPartial || to == lane.Orderer(1)))
				}
				runPuts := func() (transactions []*sim.Transaction) {
					for range 10 {
						arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(lane.Shard)))
						arrival.Document = make([]byte, test.documentBytes)
						transactions = append(transactions, s.getClient(originCompany).Submit(arrival)[0])
						s.runFor(100 * time.Millisecond)
					}
					return transactions
				}
				s.requireLaneLatency(runPuts(), time.Second)
				s.requireTrue(s.countActs(ledger.RoleOrderer) > 0, "the faulty orderer was no relay")
				copyCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
					return to == relay.ID && message.GetBatches().GetFanout() == wire.Fanout_FANOUT_TO_RELAY
				})
				s.requireLaneLatency(runPuts(), maxLaneLatency)
				s.requireTrue(*copyCount == 0, "the origin has sent the faulty relay %d further batches", *copyCount)
			})
		})
	}
}

// No lane fetches a batch of this size, so the leader must send the relay's batches itself.
func TestRelayThatNamesOtherOriginsOfLargeBatchesIsDistrusted(t *testing.T) {
	for shard := range 2 {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			topology := newLaneTopology("a+b+c+d")
			topology.CheckpointBytes = ledger.DefaultCheckpointBytes
			runSeed(t, 0, topology, func(s *scenario) {
				collection := s.FindCollection("a+b+c+d")
				leader := s.getLeader(collection, 1)
				lane := ledger.ClusterID{Company: leader.Cluster().Company, Shard: shard}
				relay := s.makeFaulty(lane.Orderer((leader.Index() + 1) % s.Parameters.OrdererCount()))
				s.startNodes()
				s.AvoidedOrderers = []ledger.NodeID{relay.ID}
				partner := ledger.ClusterID{Company: s.findOtherMember(collection, lane.Company), Shard: shard}
				peers := slices.DeleteFunc(slices.Clone(s.Parameters.ListOrderers(lane)), func(id ledger.NodeID) bool { return id == relay.ID })
				var transactions []*sim.Transaction
				for index := range 16 {
					envelope := &wire.Envelope{Collection: uint64(collection.ID), Company: uint32(partner.Company), Shard: uint32(shard), TransactionCount: 1}
					batch := &wire.Batch{
						Origin: uint32(partner.Orderer(index % s.Parameters.OrdererCount())), BaseHeight: relay.GetDeliveredHeight(collection),
						Submissions: [][]byte{ledgertest.BuildSubmission(relay.Directory.Suite, envelope, uint64(index), make([]byte, 300<<10))},
					}
					relayed := &wire.Batches{Batches: [][]byte{wire.Encode(batch)}, Fanout: wire.Fanout_FANOUT_FROM_RELAY, InLane: true}
					relay.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: relayed}}, peers...)
					s.runFor(10 * time.Millisecond)
					transactions = append(transactions, s.submitAdd(partner.Company, collection, 0))
					s.runFor(110 * time.Millisecond)
				}
				s.requireLaneLatency(transactions[4:], maxLaneLatency/2)
				s.requireTrue(s.getTip(collection).GetLastPosition() >= 32, "the relay's batches were not ordered")
				s.requireTerm(collection, 1)
			})
		})
	}
}
