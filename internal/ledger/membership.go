package ledger

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// MinOmittingQuorum is the size of the smallest quorum that omits a member.
const MinOmittingQuorum = 3

// MembershipChange is a well-formed wire.MembershipChange. See docs/internals/membership.md, "Changes of membership".
type MembershipChange struct {
	// Approvers is ascending, and not empty.
	Approvers []CompanyID
	Closes    bool
	// keyEpoch is that of a parsed removal. A company's approvals have increasing key epochs, which order it among the additions.
	keyEpoch uint32
}

// EncodeChange returns the change that closes collection or, with the key rotation in rotation, removes its other members.
func (m *MembershipChange) EncodeChange(collection CollectionID, rotation *wire.Change) *wire.Change {
	membership := &wire.MembershipChange{Approvers: encodeCompanies(m.Approvers), Closes: m.Closes}
	return encodeExtendedChange(collection, rotation, &wire.ChangeExtension{Membership: membership})
}

func encodeExtendedChange(collection CollectionID, rotation *wire.Change, extension *wire.ChangeExtension) *wire.Change {
	change := NewFormatChange(collection, Format3)
	change.KeyEpoch, change.PublicKey = rotation.GetKeyEpoch(), rotation.GetPublicKey()
	change.ProtoReflect().SetUnknown(wire.Encode(extension))
	return change
}

func encodeCompanies(companies []CompanyID) (encoded []uint32) {
	for _, company := range companies {
		encoded = append(encoded, uint32(company))
	}
	return encoded
}

func parseApprovers(encoded []uint32) (approvers []CompanyID, _ error) {
	var previous uint32
	for _, company := range encoded {
		if company <= previous || company > MaxCompanyID {
			return nil, errors.New("approvers are not ascending company IDs")
		}
		previous, approvers = company, append(approvers, CompanyID(company))
	}
	if len(approvers) == 0 {
		return nil, errors.New("change of membership must have an approver")
	}
	return approvers, nil
}

// Omits reports whether the change continues collection without company. A removal does not concern a member that is added after it.
func (m *MembershipChange) Omits(collection *Collection, company CompanyID) bool {
	return !m.HasApprover(company) && (m.Closes || collection.FindLaterMember(company).GetKeyEpoch() <= m.keyEpoch)
}

// IsSupersededAt reports whether a block through header has added a member whose addition was approved after this removal.
func (m *MembershipChange) IsSupersededAt(header *Header) bool {
	return !m.Closes && header.GetLastAddedMember().GetKeyEpoch() > m.keyEpoch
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

func (c *Change) parseExtension() error {
	var extension wire.ChangeExtension
	if !c.GetFormat().GetRules().HasMembershipChanges {
		return nil
	}
	err := extension.UnmarshalVT(c.Encoded)
	if err == nil && extension.Membership != nil {
		err = c.parseMembership(extension.Membership)
	}
	if err == nil && extension.Addition != nil {
		err = c.parseAddition(extension.Addition)
	}
	return err
}

func (c *Change) parseMembership(encoded *wire.MembershipChange) error {
	approvers, err := parseApprovers(encoded.Approvers)
	if err == nil && encoded.Closes == (c.KeyEpoch != 0) {
		return errors.New("change of membership must rotate the key unless it closes the collection")
	}
	c.membership = &MembershipChange{approvers, encoded.Closes, c.KeyEpoch}
	return err
}

// isApplicable requires a majority for a removal, so that no two sets of members can both continue the collection.
func (m *MembershipChange) isApplicable(parent *Header) bool {
	memberCount := len(parent.ListMembers())
	if parent.IsClosed() || m.IsSupersededAt(parent) || slices.ContainsFunc(m.Approvers, func(company CompanyID) bool { return !parent.HasMember(company) }) {
		return false
	}
	return m.Closes || len(m.Approvers) < memberCount && 2*len(m.Approvers) > memberCount
}

// speaksForCollection reports whether the copies that m closes after parent may still attest messages and verdicts.
func (m *MembershipChange) speaksForCollection(parent *Header) bool {
	return 2*len(m.Approvers) > len(parent.ListMembers()) || m.IsClosureByHalf(parent) && !parent.GetRules().SendsOnlyFromMajority
}

// IsClosureByHalf reports whether m is a closure by exactly half of the members at header. The other half can close another history.
func (m *MembershipChange) IsClosureByHalf(header *Header) bool {
	return m.Closes && 2*len(m.Approvers) == len(header.ListMembers())
}

// deriveMembership returns the Membership of a child of parent. change may be nil.
func deriveMembership(parent *Header, change *Change) *wire.Membership {
	m, addition, evidence := change.GetMembership(), change.GetAddition(), change.GetSplitEvidence()
	endsJoining := change != nil && change.Seat != nil && parent.IsJoining(CompanyID(change.Seat.Company))
	if m == nil && addition == nil && evidence == nil && !endsJoining {
		return parent.Membership
	}
	derived := &wire.Membership{
		RemovedMembers: parent.Membership.GetRemovedMembers(), AddedMembers: parent.Membership.GetAddedMembers(), DependencySplits: parent.Membership.GetDependencySplits(),
	}
	switch {
	case endsJoining:
	case evidence != nil:
		derived.JoiningMember = parent.Membership.GetJoiningMember()
		derived.DependencySplits = append(slices.Clip(derived.DependencySplits), evidence.buildSplit(parent))
	case addition != nil:
		if addition.StartsJoining(parent.GetRules()) {
			derived.JoiningMember = addition.Seat.Company
		}
		derived.AddedMembers = append(slices.Clip(derived.AddedMembers), &wire.AddedMember{
			Company: addition.Seat.Company, KeyEpoch: change.KeyEpoch, Height: parent.Height + 1, Position: parent.GetLastPosition(),
		})
	case m.Closes:
		// A restart may follow a block that the other members' log has passed.
		derived.Closed, derived.ClosedForAll = true, !change.isInRestart && m.speaksForCollection(parent)
	default:
		derived.RemovedMembers = encodeCompanies(slices.DeleteFunc(parent.listSeatOwners(), m.HasApprover))
		slices.Sort(derived.RemovedMembers)
	}
	return derived
}

// listSeatOwners returns the descriptor's members and then the added ones, whether or not they were removed.
func (h *Header) listSeatOwners() []CompanyID {
	owners := make([]CompanyID, 0, h.countSeatOwners())
	for _, seat := range h.collection.Committee {
		owners = append(owners, seat.Company)
	}
	for _, added := range h.Membership.GetAddedMembers() {
		owners = append(owners, CompanyID(added.Company))
	}
	return owners
}

func (h *Header) countSeatOwners() int {
	return len(h.collection.Committee) + len(h.Membership.GetAddedMembers())
}

// findSeatIndex returns the index of company in listSeatOwners, or -1.
func (h *Header) findSeatIndex(company CompanyID) int {
	if index, found := h.collection.FindSeat(company); found {
		return index
	}
	for index, added := range h.Membership.GetAddedMembers() {
		if CompanyID(added.Company) == company {
			return len(h.collection.Committee) + index
		}
	}
	return -1
}

// ListMembers returns the companies for which HasMember holds, ascending.
func (h *Header) ListMembers() []CompanyID {
	members := slices.DeleteFunc(h.listSeatOwners(), h.HasRemoved)
	slices.Sort(members)
	return members
}

// IsClosed reports whether this block or an ancestor has closed the collection.
func (h *Header) IsClosed() bool { return h.Membership.GetClosed() }

// IsClosedByMinority reports whether this copy is closed, while the other members may have continued or closed another history.
func (h *Header) IsClosedByMinority() bool { return h.IsClosed() && !h.Membership.GetClosedForAll() }

// HasRemoved reports whether this block or an ancestor has removed company.
func (h *Header) HasRemoved(company CompanyID) bool {
	return slices.Contains(h.Membership.GetRemovedMembers(), uint32(company))
}

// HasMember reports whether company is in the descriptor or was added through this block, and is not removed.
func (h *Header) HasMember(company CompanyID) bool {
	return h.findSeatIndex(company) >= 0 && !h.HasRemoved(company)
}

// IsSharedWith reports whether the blocks that follow h in the log of the member owner are also those of other.
func (h *Header) IsSharedWith(owner, other CompanyID) bool {
	return owner == other || !h.IsClosed() && h.HasMember(other)
}

// ListOrderingMembers returns the companies that order the blocks which follow h in the log of the member owner, ascending.
func (h *Header) ListOrderingMembers(owner CompanyID) []CompanyID {
	members := slices.DeleteFunc(h.listSeatOwners(), func(company CompanyID) bool { return !h.IsSharedWith(owner, company) })
	slices.Sort(members)
	return members
}

// IsReadableBy reports whether a dependent collection that members order may name this block.
func (h *Header) IsReadableBy(members []CompanyID) bool {
	return !h.IsClosed() && !slices.ContainsFunc(members, h.HasRemoved)
}

// FindSoleClosure returns the closure that the directory's company has approved without any other approver, or nil.
func (c *Collection) FindSoleClosure() *MembershipChange {
	for _, change := range c.ListMembershipChanges() {
		if change.isSoleClosure() {
			return change
		}
	}
	return nil
}

// isSoleClosure accepts a nil change.
func (m *MembershipChange) isSoleClosure() bool { return m != nil && m.Closes && len(m.Approvers) == 1 }

// ListMembershipChanges returns those that the directory's company has approved, whether or not the log has them.
func (c *Collection) ListMembershipChanges() (changes []*MembershipChange) {
	for _, approval := range c.Approvals {
		if approval.membership != nil {
			changes = append(changes, approval.membership)
		}
	}
	return changes
}
