package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// A reply needs two of three executors, so the orderers do not notice that the third falls behind.
func TestLaggingExecutorAnswersSoonAfterPeerCrash(t *testing.T) {
	t.Parallel()
	const eventCost, maxLatency = 3 * time.Millisecond, 2 * time.Second
	measureLatencyAfterCrash := func(loadDuration time.Duration) time.Duration {
		topology := newTopology(1, "a")
		topology.CheckpointBytes = ledger.DefaultCheckpointBytes
		s := newScenario(t, 0, topology)
		collection := s.FindCollection("a")
		s.startNodes()
		s.GetNode(firstCluster.Executor(0)).Host.SetCPU(simnet.CPU{EventCost: eventCost})
		for _, transaction := range s.runDenseLoad(collection, loadDuration) {
			s.awaitReceipt(transaction)
		}
		s.GetNode(firstCluster.Executor(1)).Crash(sim.KillProcess)
		transaction := s.submitAdd(1, collection, 0)
		s.requireNoError(s.RunUntil(5*time.Minute, "a receipt", func() bool { return transaction.Receipt != nil }))
		return s.awaitReceipt(transaction)
	}
	// Without a backlog, the slow executor answers in time.
	if latency := measureLatencyAfterCrash(0); latency > maxLatency/2 {
		t.Fatalf("the latency without an earlier load is %v, expected at most %v", latency, maxLatency/2)
	}
	if latency := measureLatencyAfterCrash(10 * time.Second); latency > maxLatency {
		t.Fatalf("the receipt took %v after the crash, expected at most %v", latency, maxLatency)
	}
}

func TestLaggingExecutorIsNotReady(t *testing.T) {
	t.Parallel()
	topology := newTopology(1, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	collection, slow, peer := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1))
	s.startNodes()
	slow.Host.SetCPU(simnet.CPU{EventCost: 6 * time.Millisecond})
	// checkpointHeights holds the stable checkpoint that the executor knew after each second.
	const maxLagSeconds = 11
	var checkpointHeights []uint64
	wasUnready := false
	for second := range 17 {
		s.runDenseLoad(collection, time.Second)
		status, isReady := s.getStatus(slow.ID, collection), slow.GetStatus().Ready
		checkpointHeights, wasUnready = append(checkpointHeights, status.CheckpointHeight), wasUnready || !isReady
		isLagging := second >= maxLagSeconds && status.Height < checkpointHeights[second-maxLagSeconds]
		s.requireTrue(!isLagging || !isReady && status.WaitingFor != "", "the executor is ready at block %d of %d", status.Height, s.getTip(collection).Height)
		s.requireTrue(peer.GetStatus().Ready, "its peer is not ready")
	}
	s.requireTrue(wasUnready, "the executor has always been ready")
	status := s.getStatus(slow.ID, collection)
	s.runDenseLoad(collection, 20*time.Second)
	height := s.getStatus(slow.ID, collection).Height
	s.requireTrue(height >= status.CheckpointHeight, "the executor is at block %d, 20 s after the checkpoint at %d", height, status.CheckpointHeight)
	peer.Crash(sim.KillProcess)
	transaction := s.submitAdd(1, collection, 0)
	s.requireNoError(s.RunUntil(5*time.Minute, "a receipt and readiness", func() bool { return transaction.Receipt != nil && slow.GetStatus().Ready }))
}
