package scenarios

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// c withholds its approval of d's addition until a and b have approved the first of the two removals that omit c and d.
func TestKnownBugLateApprovalOfAdditionPreventsRemoval(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c", "d"))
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
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetApprovals() != nil }
	require.Value(s.ApproveAddition(collection, 4))
	approveRemoval(4)
	s.isDropped = nil
	s.runFor(30 * time.Second)
	s.stopCompany(3)
	approveRemoval(3)
	write := s.submitAdd(2, collection, 0)
	var violation error
	if s.runFor(time.Minute); write.Receipt == nil {
		violation = errors.New("a and b have approved the removals of c and d, but a write has no receipt after a minute")
	}
	s.requireTrue(s.getTip(collection).HasMember(4), "the addition has not committed")
	require.ExpectFailure(t, violation, "has no receipt")
}
