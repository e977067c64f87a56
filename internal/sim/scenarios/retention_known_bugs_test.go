package scenarios

import (
	"fmt"
	"slices"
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
// executors then execute the dependent's pending read.
func checkReadAfterTransferFromFaultyPeer(t *testing.T, reportsPruned bool) error {
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, dependent := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	restarted, honestPeer, faultyPeer := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(1)), s.makeFaulty(firstCluster.Executor(2))
	s.startNodes()
	s.retainVersionsOf(all)
	s.commitBlocks(all, 1)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleExecutor && to.Cluster() == firstCluster && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.requireApplied(s.submitCopy(2, dependent, all))
	storedHeight := s.getStatus(restarted.ID, all).Height
	restarted.Crash(sim.KillProcess)
	s.rewriteForRetentions(all)

	honestPeer.Crash(sim.KillProcess)
	faultyPeer.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if page := message.GetExecutor().GetRecordPage(); reportsPruned && page != nil && page.Request.LowestHeight <= storedHeight+1 {
				page.Pruned, page.Fragments, page.Truncated = true, nil, false
			}
			return message.Collection != uint64(dependent.ID)
		}
	}})
	restarted.Restart()
	height := s.getTip(all).Height
	s.runUntil("the transfer", func() bool { return s.getStatus(restarted.ID, all).Height >= height })
	honestPeer.Restart()
	return s.checkDependentResumes(dependent, restarted, honestPeer)
}

// checkDependentResumes ends all losses of messages, and returns an error unless dependent then answers a write.
func (s *scenario) checkDependentResumes(dependent *ledger.Collection, restarted, honestPeer *sim.Node) error {
	s.isDropped = nil
	write := s.submitAdd(1, dependent, 0)
	s.runFor(time.Minute)
	if write.Receipt == nil {
		return fmt.Errorf("the dependent has no receipt after 1 minute; its heights are %d at the restarted executor and %d at the honest peer",
			s.getStatus(restarted.ID, dependent).Height, s.getStatus(honestPeer.ID, dependent).Height)
	}
	return nil
}

// See journal/bugs/irreplaceable-base/transfer-skips-needed-versions.md.
func TestKnownBugFaultyPeerMakesTransferSkipNeededVersions(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadAfterTransferFromFaultyPeer(t, false))
	require.ExpectFailure(t, checkReadAfterTransferFromFaultyPeer(t, true), "the dependent has no receipt")
}

// One faulty orderer of the company sends the replaced approval to the faulty leader, which counts it for each orderer of that cluster.
// See journal/bugs/directory-state/replaced-retention-still-applies.md.
func TestKnownBugFaultyLeaderCommitsReplacedRetention(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d"))
	collection := s.FindCollection("a+b+c+d")
	leaderID := s.getLeader(collection, 2) // The updates restart the leader of term 1.
	replacingCluster := ledger.ClusterID{Company: leaderID.Cluster().Company%4 + 1}
	leader, sender := s.makeFaulty(leaderID), s.makeFaulty(replacingCluster.Orderer(0))
	s.startNodes()
	for _, company := range collection.ListMembers() {
		o := s.GetOperator(company)
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 3600}))
		if company == replacingCluster.Company {
			o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 2}))
		}
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the updates", o.IsIdle)
	}
	approvals := s.GetNode(sender.ID).Directory.FindCollection(collection.ID).Approvals
	replaced := approvals[slices.IndexFunc(approvals, func(approval *ledger.Approval) bool { return approval.GetVersionRetention().GetRevision() == 1 })]
	sender.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if offer := message.GetApprovals(); offer != nil {
				offer.Approvals = []*wire.ChangeApproval{replaced.Encode()}
			}
			return true
		}
	}})
	s.requireApplied(s.submitAdd(1, collection, 0))
	s.runFor(20 * time.Second)
	s.requireTrue(s.getCommittedTip(collection).VersionRetention == nil, "an honest leader has committed the replaced retention")
	term := s.getStatus(leaderID, collection).Term
	s.requireTrue(term == 2, "the term is %d after the updates, expected 2", term)

	leader.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
		n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
			if message.GetApprovals() == nil || from.Cluster() != replacingCluster {
				return true
			}
			if from == sender.ID {
				for _, orderer := range s.Parameters.ListOrderers(replacingCluster) {
					n.Honest.HandleMessage(orderer, message)
				}
			}
			return false
		}
	}})
	s.runFor(20 * time.Second)
	var violation error
	if retention := s.getCommittedTip(collection).VersionRetention; retention != nil {
		violation = fmt.Errorf("the log has revision %d of the retention, which company %d has replaced", retention.Revision, replacingCluster.Company)
	}
	require.ExpectFailure(t, violation, "has revision 1 of the retention")
}
