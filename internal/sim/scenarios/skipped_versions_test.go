package scenarios

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// checkReadAfterTransferFromFaultyPeer restarts an executor below the certified base, while its only running peer is faulty.
// If reportsPruned is set, that peer reports the missing records as deleted. It returns an error unless the two honest
// executors then execute the dependent's read, which is pending on the last shard.
func checkReadAfterTransferFromFaultyPeer(t *testing.T, shardCount int, reportsPruned bool) error {
	s := newScenario(t, 0, sim.NewTopology(shardCount, 0, 1, 0, "a+b+c", "a+b"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	restarted, honestPeer, faultyPeer := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1)), s.makeFaulty(firstCluster.Executor(2))
	s.startNodes()
	s.retainVersionsOf(all)
	s.commitBlocks(all, 1)
	laggingCluster := ledger.ClusterID{Company: 1, Shard: shardCount - 1}
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleExecutor && to.Cluster() == laggingCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.requireApplied(s.submitCopy(2, dependent, all))
	storedHeight := s.getStatus(restarted.ID, all).Height
	restarted.Crash(sim.KillProcess)
	s.rewriteForRetentions(all)
	if shardCount > 1 {
		s.runFor(time.Minute) // The probes let the first shard of the dependent pass the base.
	}

	honestPeer.Crash(sim.KillProcess)
	faultyPeer.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if page := message.GetExecutor().GetRecordPage(); reportsPruned && page != nil && page.Request.LowestHeight <= storedHeight+1 {
				page.Pruned, page.Fragments, page.Truncated = true, nil, false
			}
			return message.Collection != uint64(dependent.ID) || message.GetExecutor().GetRecordPage() != nil
		}
	}})
	restarted.Restart()
	height := s.getTip(all).Height
	isTransferred := func() bool { return s.getStatus(restarted.ID, all).Height >= height }
	if reportsPruned {
		s.runFor(time.Minute)
		s.requireTrue(!isTransferred(), "%s has fetched a base that shard %d of the dependent has not passed", restarted.ID, laggingCluster.Shard)
	} else {
		s.runUntil("the transfer", isTransferred)
	}
	honestPeer.Restart()
	s.runUntil("the transfer beside the honest peer", isTransferred)
	return s.checkDependentResumes(dependent, restarted, honestPeer)
}

// checkDependentResumes ends all losses of messages, and returns an error unless dependent then answers a write.
func (s *scenario) checkDependentResumes(dependent *ledger.Collection, restarted, honestPeer *sim.Node) error {
	s.isDropped = nil
	write := s.submitAdd(1, dependent, s.Parameters.ShardCount-1)
	s.runFor(time.Minute)
	if write.Receipt == nil {
		return fmt.Errorf("the dependent has no receipt after 1 minute; its heights are %d at the restarted executor and %d at the honest peer",
			s.getStatus(restarted.ID, dependent).Height, s.getStatus(honestPeer.ID, dependent).Height)
	}
	return nil
}

func TestFaultyPeerMakesTransferSkipNoNeededVersion(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadAfterTransferFromFaultyPeer(t, 1, false))
	require.NoError(t, checkReadAfterTransferFromFaultyPeer(t, 1, true))
	require.NoError(t, checkReadAfterTransferFromFaultyPeer(t, 2, true))
}

// One peer refuses the installed base, as an emptied one does, and the other one loses the requests for it. Both supply the
// later base, which the dependent has not passed.
func TestRefusalOfOnePeerMakesTransferSkipNoNeededVersion(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	restarted, honestPeer, refusingPeer := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1)), s.makeFaulty(firstCluster.Executor(2))
	s.startNodes()
	s.retainVersionsOf(all)
	restarted.Crash(sim.KillProcess)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	s.commitBlocks(all, 1)
	var installedHeight uint64
	losesRequests := true
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		if request := message.GetExecutor().GetPartRequest(); request != nil && message.Collection == uint64(all.ID) {
			installedHeight = cmp.Or(installedHeight, request.Height)
			return losesRequests && to == honestPeer.ID && request.Height == installedHeight
		}
		return to.Role() == ledger.RoleExecutor && to.Cluster() == firstCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.requireApplied(s.submitCopy(2, dependent, all))
	s.rewriteForRetentions(all)
	refusingPeer.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if part := message.GetExecutor().GetStatePart(); part != nil && part.Height == installedHeight {
				part.Data, part.Unavailable = nil, true
			}
			return message.Collection != uint64(dependent.ID) || message.GetExecutor().GetRecordPage() != nil
		}
	}})
	restarted.Restart()
	height := s.getTip(all).Height
	s.runFor(10 * time.Minute)
	losesRequests = false
	s.requireNoError(s.RunUntil(2*time.Minute, "the transfer", func() bool { return s.getStatus(restarted.ID, all).Height >= height }))
	require.NoError(t, s.checkDependentResumes(dependent, restarted, honestPeer))
}

// The dependent reads just before it loses its access. Its last stable checkpoint precedes the step back of the clocks, and so has a
// later timestamp than the base. See journal/bugs/irreplaceable-base/transfer-skips-needed-versions.md.
func TestKnownBugFaultyPeerMakesTransferSkipVersionsAfterStepBack(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadAfterTransferBesideUnreadableDependent(t, 0))
	require.ExpectFailure(t, checkReadAfterTransferBesideUnreadableDependent(t, -100*24*time.Hour), "has not executed the read")
}

// checkReadAfterTransferBesideUnreadableDependent is checkReadAfterTransferFromFaultyPeer for a dependent whose member is
// removed from the collection after the pending read. The orderers' clocks then step by clockOffset. It returns an error
// unless the restarted executor executes that read.
func checkReadAfterTransferBesideUnreadableDependent(t *testing.T, clockOffset time.Duration) error {
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+c"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+c")
	restarted, honestPeer, faultyPeer := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1)), s.makeFaulty(firstCluster.Executor(2))
	s.startNodes()
	s.commitBlocks(all, 1)
	s.passCheckpoints(dependent, 1)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleExecutor && to.Cluster() == firstCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.requireApplied(s.submitCopy(3, dependent, all))
	readHeight := s.getCommittedTip(dependent).Height
	s.commitBlocks(all, 2)
	s.removeAllBut(all, 1, 2)
	s.setOrdererClocks(clockOffset)
	s.retainVersions(2*time.Second, 1, 2)
	storedHeight := s.getStatus(restarted.ID, all).Height
	restarted.Crash(sim.KillProcess)
	// The probes cause the checkpoints that schedule and certify the bases.
	s.requireNoError(s.RunUntil(20*time.Minute, "an overdue base", func() bool { return len(s.getStatus(honestPeer.ID, all).RetentionBlockers) > 0 }))
	s.requireTrue(s.getStatus(honestPeer.ID, all).ErasedPosition == 0, "%s has installed a base", honestPeer.ID)

	honestPeer.Crash(sim.KillProcess)
	faultyPeer.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			page := message.GetExecutor().GetRecordPage()
			if message.Collection == uint64(all.ID) && page != nil && page.Request.LowestHeight <= storedHeight+1 {
				page.Pruned, page.Fragments, page.Truncated = true, nil, false
			}
			return message.Collection != uint64(dependent.ID) || page != nil
		}
	}})
	restarted.Restart()
	height := s.getTip(all).Height
	s.runFor(time.Minute)
	honestPeer.Restart()
	s.runUntil("the transfer beside the honest peer", func() bool { return s.getStatus(restarted.ID, all).Height >= height })
	s.isDropped = nil
	s.runFor(time.Minute)
	s.requireTrue(s.getStatus(honestPeer.ID, dependent).Height >= readHeight, "%s has not executed the read", honestPeer.ID)
	if status := s.getStatus(restarted.ID, dependent); status.Height < readHeight {
		return fmt.Errorf("the restarted executor has not executed the read in block %d; its height is %d", readHeight, status.Height)
	}
	return nil
}
