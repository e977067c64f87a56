package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// passLogRetention makes the first 100 blocks of collection older than the retention of retainLogs.
func (s *scenario) passLogRetention(collection *ledger.Collection) {
	s.t.Helper()
	s.commitBlocks(collection, prunableHeight)
	s.runFor(2 * time.Second)
	s.commitBlocks(collection, 1)
	s.runFor(8 * time.Second)
}

func (s *scenario) requireLogHeldFor(collection *ledger.Collection, companyName string) {
	s.t.Helper()
	status := s.getStatus(firstCluster.Orderer(0), collection)
	s.requireTrue(status.FirstHeight == 1 && slices.Equal(status.RetentionBlockers, []string{companyName}),
		"the status is %+v, expected a whole log that waits for %s", status, companyName)
}

func (s *scenario) waitForPruningAt(collection *ledger.Collection, company ledger.CompanyID) {
	s.t.Helper()
	s.runUntil("pruning", func() bool {
		return s.getStatus(ledger.ClusterID{Company: company}.Orderer(0), collection).FirstHeight > 50
	})
}

// startWithMissedRead stops d, and lets partners read a block of all that d lacks.
func startWithMissedRead(t *testing.T, format ledger.Format) (s *scenario, all, partners *ledger.Collection) {
	s = startSingleNodeTiers(t, format, "a+b+c+d+e", "a+b+c+d")
	s.SendObservers = nil
	all, partners = s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
	s.stopCompany(4)
	s.commitBlocks(all, 3)
	s.requireApplied(s.submitCopy(1, partners, all))
	return s, all, partners
}

// With an early retention, the other members have already released the blocks when the removal commits.
func TestLogRetentionKeepsBlocksThatARemovedMemberNeeds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		format           ledger.Format
		isRetentionEarly bool
	}{
		"retention after the removal": {ledger.CurrentFormat, false}, "retention after the removal in format 4": {ledger.Format4, false},
		"retention before the removal in format 3": {ledger.Format3, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, all, partners := startWithMissedRead(t, test.format)
			if !test.isRetentionEarly {
				s.removeAllBut(all, 1, 2, 3, 5)
			}
			s.retainLogs(1, 2, 3, 5)
			s.passLogRetention(all)
			if test.isRetentionEarly {
				s.removeAllBut(all, 1, 2, 3, 5)
				s.runFor(5 * time.Second)
			}
			status := s.getStatus(firstCluster.Orderer(0), all)
			s.restartNodes()
			s.requireNoError(s.checkReceipt(s.submitAdd(4, partners, 0)))
			s.requireTrue(slices.Equal(status.RetentionBlockers, []string{"d"}), "the status during the outage was %+v, expected one that names d", status)
			s.waitForPruningAt(all, 1)
			s.waitForPruningAt(all, 5)
		})
	}
}

func TestRemovalFromTheDependentEndsTheWaitForARemovedMember(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s, all, partners := startWithMissedRead(t, format)
		s.removeAllBut(all, 1, 2, 3, 5)
		s.retainLogs(1, 2, 3, 5)
		s.passLogRetention(all)
		s.requireLogHeldFor(all, "d")
		s.removeAllBut(partners, 1, 2, 3)
		s.waitForPruningAt(all, 1)
	})
}

// A closed copy has a horizon of its own.
func TestClosedCopyKeepsBlocksThatAnOmittedMemberNeeds(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s, all, partners := startWithMissedRead(t, format)
		s.ChangeMembership(all, newClosure(1, 2, 3, 5))
		s.runUntil("the closure", func() bool { return s.getCommittedTip(all).IsClosed() })
		s.retainLogs(1)
		s.passLogRetention(all)
		s.requireLogHeldFor(all, "d")
		s.restartNodes()
		s.requireApplied(s.submitAdd(4, partners, 0))
		s.waitForPruningAt(all, 1)
	})
}

// Every quorum of pair includes d, which therefore has each block that pair names.
func TestRemovedMemberOfASmallDependentHoldsBackNoBlock(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d", "a+d")
		all := s.FindCollection("a+b+c+d")
		s.requireApplied(s.submitCopy(1, s.FindCollection("a+d"), all))
		s.stopCompany(4)
		s.removeAllBut(all, 1, 2, 3)
		s.retainLogs(1, 2, 3)
		s.passLogRetention(all)
		s.waitForPruningAt(all, 1)
	})
}

// One voter of d's seat never answers, and the other three suffice.
func TestOneSilentVoterOfARemovedMemberHoldsBackNoBlock(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d+e", "a+b+c+d"))
	all := s.FindCollection("a+b+c+d+e")
	s.startNodes()
	s.commitBlocks(all, 3)
	s.GetNode(ledger.ClusterID{Company: 4}.Orderer(0)).Crash(sim.KillProcess)
	s.removeAllBut(all, 1, 2, 3, 5)
	s.retainLogs(1, 2, 3, 5)
	s.passLogRetention(all)
	s.waitForPruningAt(all, 1)
}

// d does not restart, so it asks for nothing, and it is two epochs behind the removal.
func TestPartitionedMemberLearnsOfEpochsBeforeItsRemoval(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e+f", "a+b+c+d")
		all, partners := s.FindCollection("a+b+c+d+e+f"), s.FindCollection("a+b+c+d")
		s.commitBlocks(all, 1)
		s.runFor(2 * time.Second)
		s.Isolate(s.listCompanyNodes(4), simnet.PartitionSilent)
		seat := ledger.BuildSeat(s.GetOperator(5).Member.Manifest, 0)
		seat.Revision = 1
		s.GetOperator(5).ApproveChanges(&wire.Change{Collection: uint64(all.ID), Seat: seat})
		s.GetOperator(5).UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the next epoch", func() bool { return s.GetCommittee(all).Epoch == 1 })
		s.commitBlocks(all, 3)
		s.requireApplied(s.submitCopy(1, partners, all))
		s.removeAllBut(all, 1, 2, 3, 5, 6)
		s.runFor(30 * time.Second)
		s.Network.Heal()
		s.requireApplied(s.submitAdd(4, partners, 0))
	})
}

// Both halves close all without the other. The second half has no finalization of the last block, and never fetches one.
func TestMembersThatOmitEachOtherAwaitNoBlock(t *testing.T) {
	runFromFormat(t, ledger.Format4, func(t *testing.T, format ledger.Format) {
		s := startSingleNodeTiers(t, format, "a+b+c+d+e+f", "a+b+c+d")
		s.SendObservers = nil
		all := s.FindCollection("a+b+c+d+e+f")
		s.commitBlocks(all, 3)
		s.runFor(time.Second)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company > 3 && message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE
		}
		height := s.getCommittedTip(all).Height
		s.submitAdd(1, all, 0)
		s.runUntil("the block at a", func() bool { return s.getStatus(firstCluster.Orderer(0), all).Height > height })
		s.Isolate(s.listCompanyNodes(4, 5, 6), simnet.PartitionSilent)
		s.isDropped = nil
		s.ChangeMembership(all, newClosure(4, 5, 6))
		s.ChangeMembership(all, newClosure(1, 2, 3))
		s.runUntil("both closures", func() bool {
			return s.getStatus(firstCluster.Orderer(0), all).IsClosed && s.getStatus(ledger.ClusterID{Company: 4}.Orderer(0), all).IsClosed
		})
		s.Network.Heal()
		s.retainLogs(1)
		s.passLogRetention(all)
		s.waitForPruningAt(all, 1)
	})
}
