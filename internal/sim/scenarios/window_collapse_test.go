package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// The load exceeds one checkpoint window per round trip, and each shard's blocks wait for the other's window.
func TestFullWindowsDoNotDrainTheTimingBudget(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const period = 20 * time.Second
	topology := newTopology(2, "a+b", "a")
	topology.CheckpointBytes = 1 << 10
	s := newScenario(t, 0, topology)
	s.Network.DefaultConditions.MaxDelay = 15 * time.Millisecond
	s.startNodes()
	s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(1)).Crash(sim.KillProcess)
	s.StartLoad(200 * time.Millisecond)
	var receiptCounts []int
	for range 6 {
		previousCount := s.CountReceipts()
		s.runFor(period)
		receiptCounts = append(receiptCounts, s.CountReceipts()-previousCount)
	}
	if slices.Min(receiptCounts) < receiptCounts[0]/10 {
		t.Errorf("the receipts in each %v fell: %v", period, receiptCounts)
	}
}
