package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// c withholds its approval of d's addition until a and b have approved the first of the two removals that omit c and d.
// With isLeaderFaulty, c's voters also keep the earlier offers of a and b, and one of them leads.
func checkLateApprovalOfAddition(t *testing.T, format ledger.Format, isLeaderFaulty bool) {
	topology := sim.NewTopology(1, 1, 0, 0, "a+b+c", "d")
	topology.Format = format
	s := newScenario(t, 0, topology)
	collection := s.FindCollection("a+b+c")
	s.startNodes()
	s.awaitReceipt(s.submitAdd(3, collection, 0))
	first := s.GetOperator(1)
	getCollection := func() *ledger.Collection { return first.Member.Directory.FindCollection(collection.ID) }
	approveRemoval := func(omitted ledger.CompanyID) {
		removal := require.Value(first.Member.BuildMembershipChange(getCollection(), []ledger.CompanyID{omitted}, false))
		secret := require.Value(provision.GenerateKeySecret(first.Environment, getCollection()))
		for _, o := range []*sim.Operator{first, s.GetOperator(2)} {
			o.Member = require.Value(o.Member.ApproveRemoval(o.Environment, removal, secret))
			o.UpdateNodes(func(*sim.Node) bool { return true })
			s.requireNoError(s.RunUntil(5*time.Minute, "the updates", o.IsIdle))
		}
	}
	isWithheld, isIgnoringOffers := true, false
	s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if message.GetApprovals() == nil {
			return true
		}
		if from.GetID().Cluster().Company == 3 {
			return !isWithheld
		}
		return !isIgnoringOffers || to.GetID().Cluster().Company != 3
	}
	require.Value(s.ApproveAddition(collection, 4))
	s.runFor(30 * time.Second)
	isIgnoringOffers = isLeaderFaulty
	approveRemoval(4)
	proposals := s.recordProposals(collection)
	getLeader := func() ledger.NodeID {
		return s.getLeader(collection, s.getStatus(firstCluster.Orderer(0), collection).Term)
	}
	for isLeaderFaulty && getLeader().Cluster().Company != 3 {
		s.GetNode(getLeader()).Crash(sim.KillProcess)
		s.awaitReceipt(s.submitAdd(3, collection, 0))
		s.restartNodes()
		s.runFor(5 * time.Second)
	}
	isWithheld = false
	s.runFor(30 * time.Second)
	hasProposal := false
	for _, header := range *proposals {
		hasProposal = hasProposal || header.Change.GetAddition() != nil
	}
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.stopCompany(3)
	approveRemoval(3)
	s.requireNoError(s.checkReceipt(s.submitAdd(2, collection, 0)))
	s.requireTrue(hasProposal == isLeaderFaulty, "a leader has proposed the addition: %t, expected %t", hasProposal, isLeaderFaulty)
	s.requireTrue(len(s.getTip(collection).ListMembers()) == 2, "the members are %v, expected a and b", s.getTip(collection).ListMembers())
	s.requireNoPendingChange(1, 2)
}

func TestLateApprovalOfWithdrawnAdditionPreventsNoRemoval(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		checkLateApprovalOfAddition(t, format, false)
		checkLateApprovalOfAddition(t, format, true)
	})
}
