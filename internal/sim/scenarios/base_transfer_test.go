package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// rewriteForRetentions rewrites the record that submitCopy reads, while collection certifies several bases.
func (s *scenario) rewriteForRetentions(collection *ledger.Collection) {
	for range 6 {
		s.commitBlocks(collection, 1)
		s.passCheckpoints(collection, 1)
		s.runFor(time.Second)
	}
}

// No executor of a has got the block with the read. Two of them then fall behind the certified base, one after the other.
func TestTransferSkipsNoVersionThatADependentStillReads(t *testing.T) {
	for name, test := range map[string]struct{ hasEarlierBase, erasesDisk bool }{
		"restart": {}, "restart with a base": {hasEarlierBase: true}, "empty disk": {erasesDisk: true}, "empty disk with a base": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
			all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
			s.startNodes()
			s.retainVersionsOf(all)
			if test.hasEarlierBase {
				s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
			}
			s.commitBlocks(all, 1)
			s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to.Role() == ledger.RoleExecutor && to.Cluster() == firstCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
			}
			s.requireApplied(s.submitCopy(2, dependent, all))
			for index := range 2 {
				n := s.GetNode(firstCluster.Executor(index))
				n.Crash(sim.KillProcess)
				s.rewriteForRetentions(all)
				if test.erasesDisk && index == 0 {
					s.requireTrue(n.EraseDisk(), "%s exceeds the fault bound", n.ID)
				}
				n.Restart()
				height := s.getTip(all).Height
				s.runUntil("the transfer", func() bool { return s.getStatus(n.ID, all).Height >= height })
			}
			s.isDropped = nil
			s.requireApplied(s.submitAdd(1, dependent, 0))
		})
	}
}

// The dependent orders no read until its third member has joined, and so passes no further base.
func TestRebuiltExecutorBecomesReadyWhileADependentPassesNoBase(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	s.startNodes()
	s.retainVersionsOf(all)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	require.Value(s.ApproveAddition(dependent, 3))
	s.waitUntilJoinBlock(dependent)
	s.rewriteForRetentions(all)
	s.eraseDisksInTurn(firstCluster.Executor(0))
}
