package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// The faulty member a has b's approval of their closure of the dependency. It never commits that closure, but offers it as a split.
func TestKnownBugSplitWithoutItsChangeBlocksErasure(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 0, 0, "a+b+c+d+e", "a+b+c+d"))
	all, dependent := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
	sender := s.makeFaulty(firstCluster.Orderer(0))
	s.startNodes()
	s.retainVersions(2*time.Second, 1, 2, 3, 4, 5)
	evidence := &wire.SignedChange{Change: wire.Encode(newClosure(1, 2).EncodeChange(all.ID, nil))}
	for _, company := range []ledger.CompanyID{1, 2} {
		member := s.GetOperator(company).Member
		authority := require.Value(member.Directory.Suite.NewSigner(member.AuthoritySeed))
		evidence.Signatures = append(evidence.Signatures, authority.Sign(all.FrameChange(evidence.Change)))
	}
	offer := &wire.ChangeApprovals{Approvals: []*wire.ChangeApproval{{Change: wire.Encode(ledger.NewSplitChange(dependent.ID, evidence)), Company: 1}}}
	for _, seat := range dependent.Committee[1:] {
		s.GetNode(sender.ID).Host.GetEnv().Send(&wire.Message{Collection: uint64(dependent.ID), Body: &wire.Message_Approvals{Approvals: offer}}, s.Parameters.ListOrderers(seat)...)
	}
	s.waitUntilSplit(dependent, all)
	s.commitBlocks(all, 1)
	s.runFor(2 * time.Minute)
	var violation error
	if status := s.getStatus(ledger.ClusterID{Company: 4}.Executor(0), all); status.ErasedPosition == 0 {
		violation = fmt.Errorf("d has erased nothing, because of %q", status.RetentionBlockers)
	}
	require.ExpectFailure(t, violation, "a checkpoint of")
}
