package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// One faulty orderer of the company sends the replaced approval to the faulty leader, which counts it for each orderer of that cluster.
// See journal/bugs/directory-state/replaced-retention-still-applies.md.
func TestFaultyLeaderCannotCommitReplacedRetention(t *testing.T) {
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
	s.requireApplied(s.submitAdd(1, collection, 0))
	retention := s.getCommittedTip(collection).VersionRetention
	s.requireTrue(retention == nil, "the log has revision %d of the retention, which company %d has replaced", retention.GetRevision(), replacingCluster.Company)
	s.requireTrue(s.getStatus(sender.ID, collection).Term > 2, "the faulty leader has kept its term, so it may not have proposed the retention")
}

// The last approver's update makes its voters forget the offers of the stopped member, so they would refuse each proposal of the retention.
func TestRetentionWaitsForStoppedApproverUnderOneLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d"))
	collection := s.FindCollection("a+b+c+d")
	s.startNodes()
	for _, company := range collection.ListMembers() {
		if company == 4 {
			s.stopCompany(1)
		}
		o := s.GetOperator(company)
		o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 3600}))
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the updates", o.IsIdle)
	}
	s.requireApplied(s.submitAdd(2, collection, 0))
	s.runFor(time.Minute)
	voter := collection.Committee[1].Orderer(0)
	term := s.getStatus(voter, collection).Term
	s.runFor(time.Minute)
	s.requireTrue(s.getStatus(voter, collection).Term == term, "the leader keeps changing while an approver is stopped")
	for _, n := range s.listCompanyNodes(1) {
		n.Restart()
	}
	s.runUntil("the retention", func() bool { return s.getCommittedTip(collection).VersionRetention != nil })
}

// Company a replaces more revisions than one offer holds, all before its update. Company b approves the first, and then the last.
func TestReplacedRetentionDoesNotCommit(t *testing.T) {
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		const lastRevision = 20
		s := startSingleNodeTiers(t, format, "a+b")
		collection := s.FindCollection("a+b")
		approveRevisions := func(company ledger.CompanyID, first, last uint32) {
			o := s.GetOperator(company)
			for revision := first; revision <= last; revision++ {
				o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: revision, Seconds: 3600 * uint64(revision)}))
			}
			o.UpdateNodes(func(*sim.Node) bool { return true })
			s.runUntil("the updates", o.IsIdle)
		}
		approveRevisions(1, 1, lastRevision)
		approveRevisions(2, 1, 1)
		s.runFor(time.Minute)
		s.requireApplied(s.submitAdd(1, collection, 0))
		retention := s.getCommittedTip(collection).VersionRetention
		s.requireTrue(retention == nil, "the log has the retention %v, which a has replaced", retention)

		approveRevisions(2, lastRevision, lastRevision)
		s.runUntil("the last revision", func() bool { return s.getCommittedTip(collection).VersionRetention.GetRevision() == lastRevision })
		s.runFor(time.Second)
		s.requireNoPendingChange(1, 2)
	})
}
