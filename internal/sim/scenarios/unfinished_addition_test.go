package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// readBeforeJoining adds d to orders, which reads a version of all that a later block replaces. It returns the step with which d joins.
func (s *scenario) readBeforeJoining(all, orders *ledger.Collection) (joinCollection func() error) {
	s.SendObservers = nil
	joinCollection = require.Value(s.ApproveAddition(orders, 4))
	s.GetOperator(4).Member.AddingCollections = []string{orders.Name}
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(all, 1)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.commitBlocks(all, 1)
	return joinCollection
}

// closeAndRetainVersions closes all without a retention, so the copy of d inherits no hold. It then sets one in that copy.
func (s *scenario) closeAndRetainVersions(all *ledger.Collection) {
	s.ChangeMembership(all, newClosure(all.ListMembers()...))
	s.runUntil("the closure", func() bool { return s.getCommittedTip(all).IsClosed() })
	o := s.GetOperator(4)
	o.ApproveChanges(ledger.NewRetentionChange(all.ID, &wire.VersionRetention{Revision: 1, Seconds: 2}))
	o.UpdateNodes(func(*sim.Node) bool { return true })
	s.runUntil("the updates", o.IsIdle)
}

// requireErasureAfterAddition requires that d erases nothing in all and reports why, until endAddition has updated its nodes.
func (s *scenario) requireErasureAfterAddition(all *ledger.Collection, endAddition func()) {
	executor := ledger.ClusterID{Company: 4}.Executor(0)
	position := s.getStatus(executor, all).Position
	s.passClosedRetentions(4, all)
	s.runFor(2 * time.Minute)
	status := s.getStatus(executor, all)
	endAddition()
	isAddition := func(blocker string) bool { return strings.Contains(blocker, `unfinished addition to ["a+b+c"]`) }
	s.requireTrue(status.ErasedPosition == 0 && slices.ContainsFunc(status.RetentionBlockers, isAddition), "the status during the addition is %+v", status)
	s.requireNoError(s.RunUntil(5*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition >= position }))
	s.requireTrue(!slices.ContainsFunc(s.getStatus(executor, all).RetentionBlockers, isAddition), "the status names an addition that has ended")
}

func (s *scenario) requireWriteAfterJoining(orders *ledger.Collection, joinCollection func() error) {
	o := s.GetOperator(4)
	s.requireNoError(joinCollection())
	s.runUntil("the updates", o.IsIdle)
	s.requireNoError(o.ReissueProfiles())
	s.requireNoError(s.checkReceipt(s.submitAdd(4, orders, 0)))
}

func TestAddedMemberKeepsVersionsInClosedCopyUntilItJoins(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		all, orders := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c")
		joinCollection := s.readBeforeJoining(all, orders)
		s.closeAndRetainVersions(all)
		s.requireErasureAfterAddition(all, func() { s.requireWriteAfterJoining(orders, joinCollection) })
	})
}

func TestAbandonedAdditionDelaysNoErasure(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c")
		all, o := s.FindCollection("a+b+c+d+e"), s.GetOperator(4)
		s.readBeforeJoining(all, s.FindCollection("a+b+c"))
		s.closeAndRetainVersions(all)
		s.requireErasureAfterAddition(all, func() {
			o.Member.AddingCollections = nil
			o.UpdateNodes(func(*sim.Node) bool { return true })
		})
	})
}

// The removal ends the hold that a, b and c have requested.
func TestAddedMemberKeepsVersionsThatRemovedMembersHaveRead(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e+f+g", "a+b+c")
		all, orders := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c")
		s.retainVersionsOf(all)
		joinCollection := s.readBeforeJoining(all, orders)
		s.removeAllBut(all, 4, 5, 6, 7)
		s.passClosedRetentions(4, all)
		s.runFor(2 * time.Minute)
		s.requireTrue(s.getStatus(ledger.ClusterID{Company: 5}.Executor(0), all).ErasedPosition > 0, "e has erased nothing after the removal")
		s.requireWriteAfterJoining(orders, joinCollection)
	})
}
