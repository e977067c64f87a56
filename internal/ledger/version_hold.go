package ledger

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// A member that has not started a dependent yet must later execute its reads, and its executors do not know that. With
// Rules.HasVersionHolds, the dependency's log therefore holds its earliest position for all members until then.
// See docs/internals/membership.md, "Late members".

// HoldsVersions reports whether the block keeps the earliest position from moving.
func (h *Header) HoldsVersions() bool { return h.VersionHoldCount%2 == 1 }

// ToggleVersionHold returns a copy of header, which is a new child of parent, that starts or ends a hold.
func ToggleVersionHold(header, parent *Header) *Header {
	encoded := wire.AppendEncoded(slices.Clip(header.Encoded), &wire.Header{VersionHoldCount: parent.VersionHoldCount + 1})
	toggled, err := decodeHeader(header.collection, encoded)
	if err == nil {
		err = toggled.ResolveVector(parent)
	}
	if err != nil {
		panic(fmt.Sprintf("decode a header just encoded: %v", err))
	}
	return toggled
}

func checkVersionHold(header, parent *Header) error {
	if header.VersionHoldCount-parent.VersionHoldCount > 1 {
		return fmt.Errorf("block %d has the hold count %d, and its parent %d", header.Height, header.VersionHoldCount, parent.VersionHoldCount)
	}
	return nil
}

// MayLackVersionHold reports whether other members can read the collection in a dependent that the company has yet to join, with no
// hold in its log. A closure or a removal silences their requests. Fewer than MinOmittingQuorum of them commit no read without the company.
func (c *Collection) MayLackVersionHold() bool {
	return len(c.ListMembershipChanges()) > 0 && len(c.ListMembers()) > MinOmittingQuorum
}
