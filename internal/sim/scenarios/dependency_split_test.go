package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

func (s *scenario) countSplits(collection *ledger.Collection) int {
	return len(s.getCommittedTip(collection).Membership.GetDependencySplits())
}

func (s *scenario) waitUntilSplit(dependent, dependency *ledger.Collection) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(time.Minute, "the split", func() bool { return s.getCommittedTip(dependent).IsSplitBy(dependency.ID) }))
	s.runFor(time.Second)
}

// b, c and d are a quorum of the dependent. They know of the split only from its log, since they restart while a is down.
func TestSplitEndsTheReadsOfOmittedMembers(t *testing.T) {
	for name, change := range map[string]*ledger.MembershipChange{"removal": newRemoval(1, 5, 6, 7), "closure": newClosure(1, 5, 6)} {
		t.Run(name, func(t *testing.T) {
			s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c+d+e+f+g", "a+b+c+d")
			all, dependent := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d")
			s.retainVersionsOf(all)
			s.requireApplied(s.submitCopy(2, dependent, all))
			s.ChangeMembership(all, change)
			s.waitUntilSplit(dependent, all)
			s.requireNoPendingChange(1, 2)

			s.stopCompany(1)
			for _, n := range s.listCompanyNodes(2, 3, 4) {
				n.Crash(sim.KillProcess)
				n.Restart()
			}
			s.runFor(5 * time.Second)
			const counter = "client/REJECTION_REASON_DEPENDENCY_CLOSED"
			s.getClient(2).AllowsStaleReads = true
			read := s.submitCopy(2, dependent, all)
			s.runFor(5 * time.Second)
			s.requireTrue(read.Receipt == nil && s.Counters[counter] > 0, "b's read was not rejected")
			s.requireTrue(s.countSplits(dependent) == 1, "the log has %d splits, expected 1", s.countSplits(dependent))
		})
	}
}

// Without a retention of versions, the omitted members are not told.
func TestSplitLastsFromTheRetentionUntilTheOmittedMembersAreRemoved(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c+d+e+f+g+h", "a+b+c+d+e+f+g")
	all, dependent := s.FindCollection("a+b+c+d+e+f+g+h"), s.FindCollection("a+b+c+d+e+f+g")
	s.commitBlocks(all, 1)
	s.removeAllBut(all, 1, 3, 4, 5, 6, 7, 8)
	s.removeAllBut(all, 1, 5, 6, 7, 8)
	s.runFor(20 * time.Second)
	s.requireTrue(s.countSplits(dependent) == 0, "the log has a split without a retention")

	s.retainVersions(time.Hour, 1, 5, 6, 7, 8)
	s.waitUntilSplit(dependent, all)
	s.runFor(5 * time.Second)
	for _, omitted := range []ledger.CompanyID{2, 3, 4} {
		s.requireTrue(s.getCommittedTip(dependent).SeparatesMembers(all.ID, 1, omitted), "no split names company %d", omitted)
	}
	s.requireApplied(s.submitAdd(2, dependent, 0))

	s.removeAllBut(dependent, 1, 5, 6, 7)
	s.requireApplied(s.submitCopy(1, dependent, all))
}

// The dependency tolerates two faulty members, so their closure of it shows no split. Nor does one with a forged third signature.
func TestFaultyMembersCannotCauseASplit(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d+e+f+g", "a+b+c+d"))
	all, dependent := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d")
	sender := s.makeFaulty(firstCluster.Orderer(0))
	s.startNodes()
	offerClosure := func(approvers, signers []ledger.CompanyID) {
		evidence := &wire.SignedChange{Change: wire.Encode(newClosure(approvers...).EncodeChange(all.ID, nil))}
		for _, company := range signers {
			member := s.GetOperator(company).Member
			authority := require.Value(member.Directory.Suite.NewSigner(member.AuthoritySeed))
			evidence.Signatures = append(evidence.Signatures, authority.Sign(all.FrameChange(evidence.Change)))
		}
		offer := &wire.ChangeApprovals{Approvals: []*wire.ChangeApproval{{Change: wire.Encode(ledger.NewSplitChange(dependent.ID, evidence)), Company: 1}}}
		for _, seat := range dependent.Committee[1:] {
			s.GetNode(sender.ID).Host.GetEnv().Send(&wire.Message{Collection: uint64(dependent.ID), Body: &wire.Message_Approvals{Approvals: offer}}, s.Parameters.ListOrderers(seat)...)
		}
		s.runFor(10 * time.Second)
	}
	offerClosure([]ledger.CompanyID{1}, []ledger.CompanyID{1})
	offerClosure([]ledger.CompanyID{1, 5}, []ledger.CompanyID{1, 5})
	offerClosure([]ledger.CompanyID{1, 5, 6}, []ledger.CompanyID{1, 5, 5})
	s.requireTrue(s.countSplits(dependent) == 0, "the log has a split")
	s.requireApplied(s.submitCopy(2, dependent, all))

	offerClosure([]ledger.CompanyID{1, 5, 6}, []ledger.CompanyID{1, 5, 6})
	s.waitUntilSplit(dependent, all)
	s.requireTrue(s.getCommittedTip(dependent).Term == 1, "the offers have changed the leader")
}
