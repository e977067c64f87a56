package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// startAddition returns once the members of the collection name have added the last company of topology, which has yet to join.
func startAddition(t *testing.T, topology sim.Topology, name string) (s *scenario, collection *ledger.Collection, joinCollection func()) {
	t.Parallel()
	s = newScenario(t, 0, topology)
	collection, newcomer := s.FindCollection(name), ledger.CompanyID(len(topology.Companies))
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	finishAddition := require.Value(s.ApproveAddition(collection, newcomer))
	s.requireNoError(s.RunUntil(time.Minute, "the join block", func() bool { return s.getTip(collection).HasMember(newcomer) }))
	return s, collection, func() {
		s.requireNoError(finishAddition())
		s.awaitReadiness(newcomer)
		s.requireNoError(s.RunUntil(time.Minute, "the newcomer's seat", func() bool { return !s.getCommittedTip(collection).IsJoining(newcomer) }))
	}
}

func TestCollectionOfThreeMembersWritesDuringAddition(t *testing.T) {
	s, collection, joinCollection := startAddition(t, sim.NewTopology(1, 1, 0, 0, "a+b+c", "d"), "a+b+c")
	s.requireNoError(s.checkWriteLatency(1, collection, 0, 30*time.Second))
	joinCollection()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
}

// Before c joins, b also loses a disk, and a replaces an orderer, which starts another epoch.
func TestCollectionOfTwoMembersWritesDuringAddition(t *testing.T) {
	s, collection, joinCollection := startAddition(t, sim.NewTopology(2, 1, 0, 0, "a+b", "c"), "a+b")
	s.requireNoError(s.checkWriteLatency(1, collection, 0, 30*time.Second))
	s.awaitReadiness(1)
	s.awaitReadiness(2)
	s.eraseDisksInTurn(s.GetCommittee(collection).GetCluster(2).Orderer(1))
	s.replaceFirstOrderers(collection, s.GetCommittee(collection).GetCluster(1), 1)
	s.awaitReceipt(s.submitLargePut(collection))
	s.awaitReceipt(s.submitAdd(2, collection, 0))
	joinCollection()
	s.runFor(5 * time.Second)
	s.requireNoPendingChange(1, 2, 3)
	s.requireAuditPasses(3, collection, s.GetOperator(3).Member.Directory)

	s.stopCompany(3)
	write := s.submitAdd(1, collection, 0)
	s.runFor(10 * time.Second)
	s.requireTrue(write.Receipt == nil, "a and b are still a quorum after c has joined")
	s.restartNodes()
	s.awaitReceipt(write)
	s.requireNoError(s.GetOperator(3).ReissueProfiles())
	s.requireTrue(s.readIncrementCount(3, collection) == 4, "c lacks a write")
}

// Voters of v0.3.0 accept no other quorum.
func TestCollectionOfTwoMembersPausesDuringAdditionInFormat3(t *testing.T) {
	topology := sim.NewTopology(1, 1, 0, 0, "a+b", "c")
	topology.Format = ledger.Format3
	s, collection, joinCollection := startAddition(t, topology, "a+b")
	s.requireTrue(s.checkWriteLatency(1, collection, 0, 30*time.Second) != nil, "a write has committed without c")
	joinCollection()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
}

// c may have left the dependency without telling a and b, and only its own voters would then refuse a read.
func TestReadsWaitForAJoiningMember(t *testing.T) {
	s, pair, joinCollection := startAddition(t, sim.NewTopology(2, 0, 0, 0, "a+b", "a+b+c"), "a+b")
	all := s.FindCollection("a+b+c")
	s.commitBlocks(all, 2)
	read := s.submitCopy(1, pair, all)
	s.runFor(10 * time.Second)
	s.commitBlocks(pair, 2)
	s.requireTrue(read.Receipt == nil, "a read has committed without c")

	// c runs and announces its heights, but its seat is delayed.
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetApprovals() != nil }
	var hasWaited bool
	proposals := s.recordProposals(pair)
	s.Network.Schedule(20*time.Second, func() {
		hasWaited = read.Receipt == nil && !slices.ContainsFunc(*proposals, func(header *ledger.Header) bool { return header.CountTransactions() > 0 })
		s.isDropped = nil
	})
	joinCollection()
	s.requireTrue(hasWaited, "the read or c's seat was proposed too early")
	s.requireApplied(read)
}

func TestMembersRemoveOrCloseWithoutAJoiningMember(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]*ledger.MembershipChange{"removal": newRemoval(1, 2), "closure": newClosure(1, 2), "sole closure": newClosure(1)} {
		t.Run(name, func(t *testing.T) {
			s, collection, _ := startAddition(t, sim.NewTopology(1, 1, 0, 0, "a+b", "c"), "a+b")
			s.awaitReceipt(s.submitAdd(2, collection, 0))
			s.ChangeMembership(collection, change)
			s.requireNoError(s.RunUntil(time.Minute, "the change", func() bool { return s.getCommittedTip(collection).Change.GetMembership() != nil }))
			s.requireTrue(s.readIncrementCount(1, collection) == 2, "a write is lost")
		})
	}
}

func TestOnlyTheEarlierMembersAreAQuorumWhileAMemberJoins(t *testing.T) {
	s, collection, _ := startAddition(t, sim.NewTopology(1, 1, 0, 0, "a+b", "c"), "a+b")
	committee := s.GetCommittee(collection)
	s.requireTrue(committee.CanContinueWithout(newClosure(3)) && !committee.CanContinueWithout(newClosure(1)) && !committee.CanContinueWithout(newClosure(2, 3)),
		"only c's closure must leave a quorum behind")
	for _, absent := range []ledger.CompanyID{1, 2, 3} {
		voters := slices.DeleteFunc(slices.Clone(committee.Voters), func(id ledger.NodeID) bool { return id.Cluster().Company == absent })
		s.requireTrue(committee.ContainsQuorum(voters) == (absent == 3), "the quorum without company %d is wrong", absent)
	}
}

// The seat would pause the collection until c has fetched the blocks since its join block.
func TestJoiningMemberOffersItsSeatOnlyOnceItHasCaughtUp(t *testing.T) {
	s, collection, joinCollection := startAddition(t, sim.NewTopology(1, 1, 0, 0, "a+b", "c"), "a+b")
	s.commitBlocks(collection, 5)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 3 && message.Collection == uint64(collection.ID) && (message.GetBlocks() != nil || message.GetProposal() != nil)
	}
	var wasJoining bool
	s.Network.Schedule(20*time.Second, func() { wasJoining, s.isDropped = s.getCommittedTip(collection).IsJoining(3), nil })
	joinCollection()
	s.requireTrue(wasJoining, "c's seat has committed before c had the earlier blocks")
}
