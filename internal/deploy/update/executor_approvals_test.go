package update

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// An executor finds the supersets of a collection through its removals, and would not execute the adoption of one without them.
func TestExecutorKeepsOnlySignedChangesOfFormatsAndMembers(t *testing.T) {
	rotation := &wire.Change{Collection: 1, KeyEpoch: 1, PublicKey: []byte("key")}
	removal := wire.Encode((&ledger.MembershipChange{Approvers: []ledger.CompanyID{1, 2}}).EncodeChange(1, rotation))
	expected := []*wire.ChangeApproval{
		{Change: wire.Encode(ledger.NewFormatChange(1, ledger.Format4)), Signature: []byte("signature")}, {Change: removal, Signature: []byte("signature")},
	}
	directory := &wire.Directory{Approvals: append(slices.Clone(expected), &wire.ChangeApproval{Change: removal}, &wire.ChangeApproval{Change: wire.Encode(rotation)})}
	extractExecutorApprovals(&wire.NodeUpdate{Config: &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: 1}.Executor(0)), Directory: directory}})
	if !slices.Equal(directory.Approvals, expected) {
		t.Errorf("the configuration keeps %d approvals, expected the %d signed ones", len(directory.Approvals), len(expected))
	}
}
