package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// passClosedRetentions causes checkpoints in the copy of a closed collection at company, for several retentions.
func (s *scenario) passClosedRetentions(company ledger.CompanyID, collection *ledger.Collection) {
	executor := ledger.ClusterID{Company: company}.Executor(0)
	for range 8 {
		for height := s.getStatus(executor, collection).CheckpointHeight; s.getStatus(executor, collection).CheckpointHeight == height; {
			s.awaitReceipt(s.getClient(company).Submit(s.newArrival(workload.Get, collection, workload.NewBalanceKey(s.findRecord(0))))[0])
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(time.Second)
	}
}

// all closes after orders has read it, and before d has joined orders. No other member can then ask d for a hold.
func TestClosedCopyKeepsItsHoldForTheJoinWindow(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format4, "a+b+c+d+e", "a+b+c")
	s.SendObservers = nil
	all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
	s.retainVersionsOf(all)
	joinCollection := require.Value(s.ApproveAddition(orders, 4))
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(all, 1)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.passRetentions(all)
	s.ChangeMembership(all, newClosure(1, 2, 3, 4, 5))
	s.runUntil("the closure", func() bool { return s.getCommittedTip(all).IsClosed() })
	s.runFor(5 * time.Second)
	s.passClosedRetentions(4, all)

	s.requireNoError(joinCollection())
	s.runFor(5 * time.Second)
	s.requireNoError(s.GetOperator(4).ReissueProfiles())
	s.requireApplied(s.submitAdd(4, orders, 0))

	isHeld := func(n *sim.Node) bool {
		return n.ID.Role() == ledger.RoleOrderer && !s.getStatus(n.ID, all).HoldEnd.IsZero()
	}
	s.requireTrue(len(s.ListNodes(isHeld)) == 5, "not every closed copy reports its hold")
	for _, n := range s.Nodes {
		n.Host.SetClockOffset(ledger.JoinWindow)
	}
	s.runFor(time.Hour + time.Minute)
	s.requireTrue(!slices.ContainsFunc(s.Nodes, isHeld), "a hold has outlasted ledger.JoinWindow")
}

// The new seat has never heard from d. The hold is needless, but only delays the deletion in a collection of d until d returns.
func TestSeatMoveDuringAnOutageHoldsVersionsUntilItEnds(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 0, 0, "a+b+c+d+e", "a+b+c+d"))
	all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
	s.startNodes()
	s.retainVersionsOf(all)
	s.commitBlocks(orders, 1)
	s.stopCompany(4)
	s.GetOperator(1).MoveSeat(orders, 1-s.GetCommittee(orders).GetCluster(1).Shard)
	s.runUntil("the hold", func() bool { return s.getCommittedTip(all).HoldsVersions() })
	s.requireApplied(s.submitCopy(1, orders, all))
	s.restartNodes()
	s.requireNoError(s.RunUntil(time.Minute, "the end of the hold", func() bool { return !s.getCommittedTip(all).HoldsVersions() }))
}
