package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// all has no retention at its closure, so the closed copy of d inherits no hold.
func TestKnownBugAddedMemberErasesReadInClosedCopy(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format4, "a+b+c+d+e", "a+b+c")
	s.SendObservers = nil
	all, orders, o := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c"), s.GetOperator(4)
	joinCollection := require.Value(s.ApproveAddition(orders, 4))
	s.waitUntilJoinBlock(orders)
	s.commitBlocks(all, 1)
	s.requireApplied(s.submitCopy(1, orders, all))
	s.commitBlocks(all, 1)
	s.ChangeMembership(all, newClosure(1, 2, 3, 4, 5))
	s.runUntil("the closure", func() bool { return s.getCommittedTip(all).IsClosed() })
	o.ApproveChanges(ledger.NewRetentionChange(all.ID, &wire.VersionRetention{Revision: 1, Seconds: 2}))
	o.UpdateNodes(func(*sim.Node) bool { return true })
	s.runUntil("the updates", o.IsIdle)
	s.passClosedRetentions(4, all)
	s.runFor(2 * time.Minute)

	s.requireNoError(joinCollection())
	s.runUntil("the updates", o.IsIdle)
	s.requireNoError(o.ReissueProfiles())
	require.ExpectFailure(t, s.checkReceipt(s.submitAdd(4, orders, 0)), "has no receipt")
}
