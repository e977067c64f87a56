package ledger

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// MembershipChange is a well-formed wire.MembershipChange. See docs/protocol.md, "Changes of membership".
type MembershipChange struct {
	// Approvers is ascending, and not empty.
	Approvers []CompanyID
	Closes    bool
}

// EncodeChange returns the change that closes collection or, with the key rotation in rotation, removes its other members.
func (m *MembershipChange) EncodeChange(collection CollectionID, rotation *wire.Change) *wire.Change {
	membership := &wire.MembershipChange{Closes: m.Closes}
	for _, company := range m.Approvers {
		membership.Approvers = append(membership.Approvers, uint32(company))
	}
	change := NewFormatChange(collection, Format3)
	change.KeyEpoch, change.PublicKey = rotation.GetKeyEpoch(), rotation.GetPublicKey()
	change.ProtoReflect().SetUnknown(wire.Encode(&wire.ChangeExtension{Membership: membership}))
	return change
}

// HasApprover reports whether company is one of Approvers.
func (m *MembershipChange) HasApprover(company CompanyID) bool {
	return slices.Contains(m.Approvers, company)
}

// IsEqual accepts nil on either side.
func (m *MembershipChange) IsEqual(other *MembershipChange) bool {
	if m == nil || other == nil {
		return m == other
	}
	return m.Closes == other.Closes && slices.Equal(m.Approvers, other.Approvers)
}

// GetMembership returns nil unless c, which may be nil, changes the membership.
func (c *Change) GetMembership() *MembershipChange {
	if c == nil {
		return nil
	}
	return c.membership
}

func (c *Change) parseMembership() error {
	var extension wire.ChangeExtension
	if !c.GetFormat().GetRules().HasMembershipChanges {
		return nil
	}
	if err := extension.UnmarshalVT(c.Encoded); err != nil || extension.Membership == nil {
		return err
	}
	c.membership = &MembershipChange{Closes: extension.Membership.Closes}
	var previous uint32
	for _, company := range extension.Membership.Approvers {
		if company <= previous || company > MaxCompanyID {
			return errors.New("approvers are not ascending company IDs")
		}
		previous, c.membership.Approvers = company, append(c.membership.Approvers, CompanyID(company))
	}
	if previous == 0 || c.membership.Closes == (c.KeyEpoch != 0) {
		return errors.New("change of membership must have an approver, and must rotate the key unless it closes the collection")
	}
	return nil
}

// isApplicable requires a majority for a removal, so that no two sets of members can both continue the collection.
func (m *MembershipChange) isApplicable(parent *Header) bool {
	memberCount := len(parent.collection.Committee) - len(parent.Membership.GetRemovedMembers())
	if parent.IsClosed() || slices.ContainsFunc(m.Approvers, func(company CompanyID) bool { return !parent.HasMember(company) }) {
		return false
	}
	return m.Closes || len(m.Approvers) < memberCount && 2*len(m.Approvers) > memberCount
}

// deriveMembership returns the Membership of a child of parent. change may be nil.
func deriveMembership(parent *Header, change *Change) *wire.Membership {
	switch m := change.GetMembership(); {
	case m == nil:
		return parent.Membership
	case m.Closes:
		return &wire.Membership{RemovedMembers: parent.Membership.GetRemovedMembers(), Closed: true}
	default:
		derived := &wire.Membership{}
		for _, seat := range parent.collection.Committee {
			if !m.HasApprover(seat.Company) {
				derived.RemovedMembers = append(derived.RemovedMembers, uint32(seat.Company))
			}
		}
		return derived
	}
}

// IsClosed reports whether this block or an ancestor has closed the collection.
func (h *Header) IsClosed() bool { return h.Membership.GetClosed() }

// HasRemoved reports whether this block or an ancestor has removed company.
func (h *Header) HasRemoved(company CompanyID) bool {
	return slices.Contains(h.Membership.GetRemovedMembers(), uint32(company))
}

// HasMember reports whether company is in the descriptor, and is not removed.
func (h *Header) HasMember(company CompanyID) bool {
	return h.collection.HasMember(company) && !h.HasRemoved(company)
}

// IsSharedWith reports whether the blocks that follow h in the log of the member owner are also those of other.
func (h *Header) IsSharedWith(owner, other CompanyID) bool {
	return owner == other || !h.IsClosed() && h.HasMember(other)
}

// ListOrderingMembers returns the companies that order the blocks which follow h in the log of the member owner, ascending.
func (h *Header) ListOrderingMembers(owner CompanyID) (members []CompanyID) {
	for _, seat := range h.collection.Committee {
		if h.IsSharedWith(owner, seat.Company) {
			members = append(members, seat.Company)
		}
	}
	return members
}

// IsReadableBy reports whether a dependent collection that members order may name this block.
func (h *Header) IsReadableBy(members []CompanyID) bool {
	return !h.IsClosed() && !slices.ContainsFunc(members, h.HasRemoved)
}

// ListMembershipChanges returns those that the directory's company has approved, whether or not the log has them.
func (c *Collection) ListMembershipChanges() (changes []*MembershipChange) {
	for _, approval := range c.Approvals {
		if approval.membership != nil {
			changes = append(changes, approval.membership)
		}
	}
	return changes
}
