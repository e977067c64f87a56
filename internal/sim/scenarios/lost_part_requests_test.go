package scenarios

import (
	"cmp"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// An executor restarts below the peers' installed base, and the network loses its requests for that base for up to 10 minutes.
// That executor and one peer must then execute the dependent's pending read, which precedes the last certified base.
func TestLostPartRequestsMakeTransferSkipNoNeededVersion(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	restarted, peer := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1))
	s.startNodes()
	s.retainVersionsOf(all)
	restarted.Crash(sim.KillProcess)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	s.commitBlocks(all, 1)
	var firstRequestedHeight uint64
	losesRequests := true
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		if request := message.GetExecutor().GetPartRequest(); request != nil && message.Collection == uint64(all.ID) {
			firstRequestedHeight = cmp.Or(firstRequestedHeight, request.Height)
			return losesRequests && request.Height == firstRequestedHeight
		}
		return to.Role() == ledger.RoleExecutor && to.Cluster() == firstCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.requireApplied(s.submitCopy(2, dependent, all))
	s.rewriteForRetentions(all)
	restarted.Restart()
	height := s.getTip(all).Height
	isTransferred := func() bool { return s.getStatus(restarted.ID, all).Height >= height }
	if s.RunUntil(10*time.Minute, "the transfer during the losses", isTransferred) != nil {
		losesRequests = false
		s.requireNoError(s.RunUntil(time.Minute, "the transfer after the losses", isTransferred))
	}
	s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
	require.NoError(t, s.checkDependentResumes(dependent, restarted, peer))
}
