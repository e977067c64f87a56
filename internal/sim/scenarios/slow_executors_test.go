package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Both executors need longer for their buffered blocks than the filters' timeout.
func TestSlowExecutorsDoNotGetBufferedBlocksAgain(t *testing.T) {
	t.Parallel()
	topology := newTopology(1, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	collection, filter := s.FindCollection("a"), s.Parameters.ListOuterNeighbors(firstCluster.Executor(0))[0]
	s.startNodes()
	for index := range 2 {
		s.GetNode(firstCluster.Executor(index)).Host.SetCPU(simnet.CPU{EventCost: 3 * time.Millisecond})
	}
	deliveryCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
		return from == filter && to == firstCluster.Executor(0) && message.GetDelivery() != nil
	})
	transactions := s.runDenseLoad(collection, 2*time.Second)
	s.runFor(10 * time.Second)
	blockCount := int(s.getTip(collection).Height)
	s.requireTrue(*deliveryCount <= 2*blockCount, "a filter has sent %d deliveries for %d blocks", *deliveryCount, blockCount)
	for _, transaction := range transactions {
		s.awaitReceipt(transaction)
	}
}

// A tenth of the load spans both shards, so the fast shard waits for the slow one's values. Every transaction still gets its receipt.
func TestKnownBugTwoSlowExecutorsDelayOtherShard(t *testing.T) {
	t.Parallel()
	const eventCost, maxLatency = 3 * time.Millisecond, 500 * time.Millisecond
	measureFastShardLatency := func(slowCount int) time.Duration {
		topology := newTopology(2, "a")
		topology.CheckpointBytes = ledger.DefaultCheckpointBytes
		s := newScenario(t, 0, topology)
		collection := s.FindCollection("a")
		s.startNodes()
		for index := range slowCount {
			s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(index)).Host.SetCPU(simnet.CPU{EventCost: eventCost})
		}
		transactions := s.runDenseLoad(collection, 2*time.Second)
		latency := s.awaitReceipt(s.submitAdd(1, collection, 0))
		for _, transaction := range transactions {
			s.awaitReceipt(transaction)
		}
		return latency
	}
	if latency := measureFastShardLatency(1); latency > maxLatency/2 {
		t.Fatalf("the latency with one slow executor is %v, expected at most %v", latency, maxLatency/2)
	}
	var violation error
	if latency := measureFastShardLatency(2); latency > maxLatency {
		violation = fmt.Errorf("a write to the fast shard took %v, expected at most %v", latency, maxLatency)
	}
	require.ExpectFailure(t, violation, "a write to the fast shard took")
}
