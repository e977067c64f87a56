package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// runLargeBatchScenario runs steps on one cluster with the default checkpoint interval.
func runLargeBatchScenario(t *testing.T, steps func(*scenario, *ledger.Collection)) {
	t.Parallel()
	topology := newTopology(1, "a")
	topology.CheckpointBytes = 16 << 20
	runSeed(t, 0, topology, func(s *scenario) { steps(s, s.FindCollection("a")) })
}

func (s *scenario) runLargePuts(collection *ledger.Collection, putCount int) (transactions []*sim.Transaction) {
	for range putCount {
		transactions = append(transactions, s.submitLanePut(1, collection, 0))
		s.runFor(50 * time.Millisecond)
	}
	return transactions
}

func TestEachNodeOfTheFirewallGetsOneCopyOfALargeBatch(t *testing.T) {
	const putCount = 20
	runLargeBatchScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		copyCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			isLarge := func(batch []byte) bool { return len(batch) > laneDocumentBytes }
			return to.Role() != ledger.RoleOrderer && (isLarge(message.GetStreamedBatch().GetBatch()) || slices.ContainsFunc(message.GetDelivery().GetShardBatches(), isLarge))
		})
		s.awaitMaxLatency(s.runLargePuts(collection, putCount))
		nodeCount := s.Parameters.RowCount()*s.Parameters.RowCount() + s.Parameters.ExecutorCount()
		s.requireTrue(*copyCount == putCount*nodeCount, "%d nodes got %d copies of %d batches", nodeCount, *copyCount, putCount)
	})
}

// Twenty small submissions exceed the size of a large one.
func TestBatchOfSmallSubmissionsComesFromEveryFilter(t *testing.T) {
	runLargeBatchScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		s.AvoidedOrderers = s.Parameters.ListOrderers(firstCluster)[1:]
		copyCounts := map[string]int{}
		s.SendObservers = append(s.SendObservers, func(_, to ledger.NodeID, message *wire.Message) {
			for _, batch := range append(slices.Clone(message.GetDelivery().GetShardBatches()), message.GetStreamedBatch().GetBatch()) {
				if to == firstCluster.Executor(0) && len(batch) > 4<<10 {
					copyCounts[string(batch)]++
				}
			}
		})
		s.awaitMaxLatency(s.runOpenLoad(collection, 10_000, 20*time.Millisecond))
		s.runFor(100 * time.Millisecond)
		counts := slices.Compact(slices.Collect(maps.Values(copyCounts)))
		s.requireTrue(slices.Equal(counts, []int{s.Parameters.RowCount()}), "an executor got %v copies of the batches", counts)
	})
}

// The faulty filter sends no batch, or a delivery with other bytes again and again.
func TestOtherFilterReplacesTheSenderOfLargeBatches(t *testing.T) {
	const putCount = 80
	for _, test := range []struct {
		row, index int
		isForging  bool
	}{{0, 0, false}, {1, 0, false}, {1, 1, false}, {1, 0, true}, {1, 1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runLargeBatchScenario(t, func(s *scenario, collection *ledger.Collection) {
				z := s.makeFaulty(ledger.ClusterID{Company: 1}.Filter(test.row, test.index))
				s.startNodes()
				z.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
					if delivery := message.GetDelivery(); delivery != nil && test.isForging {
						forged := proto.CloneOf(message)
						forged.GetDelivery().ShardBatches, forged.GetDelivery().OmittedDigests = [][]byte{{1}}, nil
						for delay := range 200 {
							s.Network.Schedule(time.Duration(delay)*time.Millisecond, func() { z.Inject(forged, to) })
						}
					}
					return z.DropIf(message.GetStreamedBatch() != nil || message.GetDelivery() != nil)
				}
				requestCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetAck().GetRepeat() })
				s.requireLaneLatency(s.runLargePuts(collection, putCount), maxLaneLatency)
				s.requireTrue(*requestCount > 0 && *requestCount < putCount/4, "%d requests for a repetition, for %d batches", *requestCount, putCount)
			})
		})
	}
}
