package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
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
func TestClosedCopyKeepsItsHoldUntilItsCompanyEndsIt(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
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
		// No time ends the hold. The restart makes the orderer evaluate it at once.
		s.setOrdererClocks(2 * ledger.JoinWindow)
		s.stopCompany(4)
		s.restartNodes()
		s.runFor(20 * time.Second)
		s.setOrdererClocks(0)
		s.runFor(20 * time.Second)
		s.passClosedRetentions(4, all)

		s.requireNoError(joinCollection())
		s.runFor(5 * time.Second)
		s.requireNoError(s.GetOperator(4).ReissueProfiles())
		s.requireApplied(s.submitAdd(4, orders, 0))

		o, executor := s.GetOperator(4), ledger.ClusterID{Company: 4}.Executor(0)
		position := s.getStatus(executor, all).Position
		o.ApproveChanges(ledger.NewRetentionChange(all.ID, &wire.VersionRetention{Revision: 2, Seconds: 2, EndsHold: true}))
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.requireNoError(s.RunUntil(5*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition >= position }))
		isHeld := func(n *sim.Node) bool { return s.getStatus(n.ID, all).HasInheritedHold }
		s.requireTrue(len(s.ListNodes(isHeld)) == 4, "the closed copies of the other four members do not all report their holds")
	})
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
