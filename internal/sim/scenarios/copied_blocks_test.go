package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const copiedBlockCounter = "event/recent block copied"

// slowExecutorCPU executes about 33 transactions a second, and copies ten times as many.
var slowExecutorCPU = simnet.CPU{CoreCount: 2, WorkFactor: 1000}

// startWithSlowExecutor runs a load of three times what the first executor can execute. No checkpoint covers it.
func startWithSlowExecutor(t *testing.T, prepare func(*scenario)) (s *scenario, collection *ledger.Collection) {
	topology := newTopology(1, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s = newScenario(t, 0, topology)
	prepare(s)
	s.startNodes()
	collection = s.FindCollection("a")
	s.GetNode(firstCluster.Executor(0)).Host.SetCPU(slowExecutorCPU)
	s.runOpenLoad(collection, 100, 3*time.Second)
	return s, collection
}

func TestSlowExecutorReplacesCrashedPeerWithinOneSecond(t *testing.T) {
	t.Parallel()
	s, collection := startWithSlowExecutor(t, func(*scenario) {})
	s.GetNode(firstCluster.Executor(1)).Crash(sim.KillProcess)
	latency := s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.requireTrue(latency < time.Second, "the receipt took %v after the crash", latency)
	s.requireNoError(s.Finish())
}

// The second executor needs help to decrypt the blocks again, and the filters need a second share of each release.
func TestCopiedBlocksServeRestartedPeerAndFilters(t *testing.T) {
	t.Parallel()
	s, collection := startWithSlowExecutor(t, func(*scenario) {})
	s.requireTrue(s.Counters[copiedBlockCounter] > 0, "no block was copied")
	s.GetNode(firstCluster.Executor(1)).Crash(sim.KillProcess)
	restarted := s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleFilter || n.ID == firstCluster.Executor(2) })
	for _, n := range restarted {
		if n.Host.Crash(); n.Store != nil {
			n.Store.Crash(0)
		}
		n.Restart()
	}
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.requireNoError(s.Finish())
}

func TestSlowExecutorCopiesNoForgedBlock(t *testing.T) {
	t.Parallel()
	t.Run("with the true digests", func(t *testing.T) {
		t.Parallel()
		// The slow executor asks the next one first.
		var faulty *faultyNode
		s, _ := startWithSlowExecutor(t, func(s *scenario) {
			faulty = s.makeFaulty(firstCluster.Executor(1))
			faulty.variant = s.findVariant(ledger.RoleExecutor, "corrupt-transfer")
		})
		s.requireTrue(s.isReported(firstCluster.Executor(1)) && s.Counters[copiedBlockCounter] > 0, "the faulty peer was not reported")
		s.requireNoError(s.Finish())
	})
	t.Run("with the digests of one peer", func(t *testing.T) {
		t.Parallel()
		s, _ := startWithSlowExecutor(t, func(s *scenario) {
			s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to == firstCluster.Executor(2) && message.GetExecutor().GetRecentBlocksRequest() != nil
			}
		})
		s.requireTrue(s.Counters[copiedBlockCounter] == 0, "%d blocks were copied", s.Counters[copiedBlockCounter])
	})
}

func TestCopiedBlocksRaceWithBasesAndStateTransfers(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(2, "a", "a+b"), func(s *scenario) {
		s.Network.Schedule(0, func() {
			for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor && n.ID.Index() == 0 }) {
				n.Host.SetCPU(simnet.CPU{CoreCount: 4, WorkFactor: 1000})
			}
		})
		raceBases(s)
		s.requireTrue(s.Counters[copiedBlockCounter] > 0, "no block was copied")
	})
}

// The faulty peer withholds its shares, so every receipt needs the executor that has just copied a page.
func TestExecutorDoesNotWaitForLateDigests(t *testing.T) {
	t.Parallel()
	var faulty *faultyNode
	s, collection := startWithSlowExecutor(t, func(s *scenario) { faulty = s.makeFaulty(firstCluster.Executor(1)) })
	copier, copiedCount := s.GetNode(firstCluster.Executor(0)), s.Counters[copiedBlockCounter]
	for s.Counters[copiedBlockCounter] == copiedCount {
		s.runOpenLoad(collection, 100, time.Nanosecond)
	}
	faulty.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
		return message.GetRelease() == nil && len(message.GetExecutor().GetRecentBlocks().GetDigests()) == 0
	}
	copier.Host.SetCPU(simnet.CPU{})
	report := s.MeasureLatency(s.runOpenLoad(collection, 100, time.Second))
	s.requireTrue(report.Max < 250*time.Millisecond, "%v", report)
}
