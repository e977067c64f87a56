package ledger_test

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestHalfOfMembersCannotRemoveTheOthers(t *testing.T) {
	f := getFixture()
	genesis, removal := ledger.NewGenesisHeader(f.shared), &ledger.MembershipChange{Approvers: []ledger.CompanyID{1}}
	change := removal.EncodeChange(f.shared.ID, &wire.Change{KeyEpoch: 1, PublicKey: []byte{1}})
	checkError(t, f.CheckExtends(f.buildEmptyChild(genesis, 0, f.signChange(change, 1)), genesis), "does not apply")
}

func TestClosedLogTakesOnlyItsOwnersChanges(t *testing.T) {
	f := getFixture()
	genesis, closure := ledger.NewGenesisHeader(f.shared), &ledger.MembershipChange{Approvers: []ledger.CompanyID{1, 2}, Closes: true}
	checkError(t, f.VerifyChange(1, f.buildEmptyChild(genesis, 0, f.signChange(closure.EncodeChange(f.shared.ID, nil), 1))), "has 1 signatures")
	closed := f.buildEmptyChild(genesis, 0, f.signChange(closure.EncodeChange(f.shared.ID, nil), 1, 2))
	checkError(t, errors.Join(f.VerifyChange(1, closed), f.CheckExtends(closed, genesis)), "")

	seat := ledger.BuildSeat(f.consortium.GetMember(2).Manifest, 1)
	seat.Revision = 1
	moved := f.buildEmptyChild(closed, 0, f.signChange(&wire.Change{Seat: seat}, 2))
	checkError(t, f.VerifyChange(2, moved), "")
	checkError(t, f.VerifyChange(1, moved), "no longer orders")

	reopened := f.buildEmptyChild(closed, 0, nil)
	reopened.Membership = nil
	checkError(t, f.CheckExtends(reopened, closed), "membership does not follow")
}

// One member signs a seat alone, and v0.2.0 commits it with any unknown field.
func TestChangeOfFormat2HasNoMembership(t *testing.T) {
	f := getFixture()
	change := (&ledger.MembershipChange{Approvers: []ledger.CompanyID{2}, Closes: true}).EncodeChange(f.shared.ID, nil)
	change.FormatVersion, change.Seat = 0, ledger.BuildSeat(f.consortium.GetMember(2).Manifest, 1)
	if require.Value(ledger.ParseChange(wire.Encode(change))).GetMembership() != nil {
		t.Error("the change closes the collection")
	}
}

func TestClosureByHalfSpeaksForCollectionOnlyBeforeFormat5(t *testing.T) {
	f := getFixture()
	for format := ledger.Format3; format <= ledger.CurrentFormat; format++ {
		for _, approvers := range [][]ledger.CompanyID{{1}, {1, 2}} {
			closure, genesis := &ledger.MembershipChange{Approvers: approvers, Closes: true}, ledger.NewGenesisHeader(f.shared)
			genesis.FormatVersion = format.Encode()
			closed := f.buildEmptyChild(genesis, 0, f.signChange(closure.EncodeChange(f.shared.ID, nil), approvers...))
			if closed.Membership.ClosedForAll != (len(approvers) == 2 || format < ledger.Format5) {
				t.Errorf("a closure by %d of 2 members has ClosedForAll %t in format %d", len(approvers), closed.Membership.ClosedForAll, format)
			}
		}
	}
}
