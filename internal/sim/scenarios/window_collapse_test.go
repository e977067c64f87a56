package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// countReceiptsWithFullWindows returns the receipts in each 20 s of a load that exceeds one checkpoint window per round trip.
// Each shard's blocks then wait for the other's window. prepare precedes the start of the nodes.
func countReceiptsWithFullWindows(t *testing.T, seed uint64, prepare func(*scenario), stopped ...ledger.NodeID) (receiptCounts []int) {
	topology := newTopology(2, "a+b", "a")
	topology.CheckpointBytes = 1 << 10
	s := newScenario(t, seed, topology)
	prepare(s)
	s.startNodes()
	for _, id := range append(stopped, ledger.ClusterID{Company: 1, Shard: 1}.Executor(1)) {
		s.GetNode(id).Crash(sim.KillProcess)
	}
	s.StartLoad(200 * time.Millisecond)
	for range 6 {
		previousCount := s.CountReceipts()
		s.runFor(20 * time.Second)
		receiptCounts = append(receiptCounts, s.CountReceipts()-previousCount)
	}
	return receiptCounts
}

func TestFullWindowsDoNotDrainTheTimingBudget(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	receiptCounts := countReceiptsWithFullWindows(t, 0, func(s *scenario) { s.Network.DefaultConditions.MaxDelay = 15 * time.Millisecond })
	if slices.Min(receiptCounts) < receiptCounts[0]/10 {
		t.Errorf("the receipts in each 20 s fell: %v", receiptCounts)
	}
}

// Version 0.4.0 has over 400 receipts in every period. See journal/bugs/overload/full-windows-drain-the-timing-budget.md.
func TestKnownBugFullWindowsLowerTheThroughput(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	addDelays := func(s *scenario) {
		s.Network.DefaultConditions.MaxDelay, s.Network.MaxJobDelay = 20*time.Millisecond, 10*time.Millisecond
	}
	var violation error
	for seed := uint64(0); seed < 8 && violation == nil; seed++ {
		if receiptCounts := countReceiptsWithFullWindows(t, seed, addDelays, firstCluster.Filter(1, 1)); slices.Min(receiptCounts) < 400 {
			violation = fmt.Errorf("the receipts in each 20 s fell: %v", receiptCounts)
		}
	}
	require.ExpectFailure(t, violation, "the receipts in each 20 s fell")
}
