package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

// Company a gets the dependency's blocks 8 s late, and no term of the reading collection lasts that long.
func TestLaggingReadKeepsItsBoundsAcrossTerms(t *testing.T) {
	t.Parallel()
	const lag, termDuration, outageDuration = 8 * time.Second, 5 * time.Second, 2 * time.Second
	topology := sim.NewTopology(2, 1, 0, 0, "a+b+c+d", "a+b")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	all, pair := s.FindCollection("a+b+c+d"), s.FindCollection("a+b")
	s.startLagLoad(all, pair, all.Committee[0], lag, all.Committee[1:]...)
	shard := pair.Committee[0].Shard
	reads := []*sim.Transaction{s.submitShardRead(1, pair, all, shard), s.submitShardRead(2, pair, all, shard)}
	for range 3 {
		s.runFor(termDuration)
		leader := s.GetNode(s.getLeader(pair, s.getStatus(pair.Committee[1].Orderer(3), pair).Term))
		leader.Crash(sim.KillProcess)
		s.Network.Schedule(outageDuration, leader.Restart)
		s.awaitReceipt(s.submitAdd(2, pair, shard))
	}
	report := s.MeasureLatency(reads)
	s.requireTrue(report.PendingCount == 0, "reads at a lag of %v: %v", lag, report)
}
