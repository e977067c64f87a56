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
