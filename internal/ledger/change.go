package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/wire"
)

const maxChangeBytes = 2 << 10

// Change is a well-formed configuration change. See docs/internals/epochs.md.
type Change struct {
	wire.Change
	Encoded       []byte
	membership    *MembershipChange
	retention     *wire.VersionRetention
	addition      *Addition
	splitEvidence *SplitEvidence
	authority     *wire.AuthorityChange
	// isInRestart is set in the change of a restart's block.
	isInRestart bool
}

// ParseChange decodes a copy of a change.
func ParseChange(encoded []byte) (*Change, error) {
	if len(encoded) > maxChangeBytes {
		return nil, fmt.Errorf("change of %d bytes exceeds %d", len(encoded), maxChangeBytes)
	}
	change := &Change{Encoded: bytes.Clone(encoded)}
	if err := change.UnmarshalVTUnsafe(change.Encoded); err != nil {
		return nil, fmt.Errorf("decode change: %w", err)
	}
	if err := cmp.Or(checkFormatVersion(change.FormatVersion), change.parseExtension(), change.parseVersionRetention(), change.parseSplitEvidence(),
		change.parseAuthorityChange()); err != nil {
		return nil, fmt.Errorf("change: %w", err)
	}
	isRotation, kindCount := change.KeyEpoch != 0, 0
	for _, isKind := range []bool{
		isRotation || change.membership != nil, change.AddedDependency != 0, change.Seat != nil, change.IsFormatChange(), change.retention != nil,
		change.splitEvidence != nil, change.authority != nil,
	} {
		if isKind {
			kindCount++
		}
	}
	if kindCount != 1 || isRotation != (len(change.PublicKey) > 0) {
		return nil, errors.New("change must have one of a dependency, a key epoch with a public key, a seat, and a format")
	}
	if change.FormatVersion != 0 && !isRotation && change.GetFormat() <= Format2 {
		return nil, errors.New("change to format 2 is not a key rotation")
	}
	// A removal or a closure raises the format to the one that it names, without the approval of every member.
	if change.GetFormat() > Format3 && !change.IsFormatChange() && change.splitEvidence == nil && change.authority == nil {
		return nil, fmt.Errorf("only a format change may name format %d", change.GetFormat())
	}
	return change, nil
}

// parseCarriedChange returns the change in header, or nil.
func parseCarriedChange(header *wire.Header) (*Change, error) {
	if header.SignedChange == nil {
		return nil, nil
	}
	return ParseChange(header.SignedChange.Change)
}

// FrameChange returns the message that an authority signs to approve a change of the collection.
func (c *Collection) FrameChange(encodedChange []byte) []byte {
	// v0.1.0 ignores a change's format version, and would commit it as a plain key rotation.
	// Under another domain, it finds the signature invalid.
	domain, change := "change", wire.Change{}
	if change.UnmarshalVTUnsafe(encodedChange) == nil && change.FormatVersion != 0 {
		domain = "versioned-change"
	}
	return FrameMessage(domain, slices.Concat(c.GenesisHash[:], encodedChange))
}

// ListApprovers returns the companies that must approve the change in a log that members order, ascending.
func (c *Change) ListApprovers(members []CompanyID) []CompanyID {
	switch {
	case c.Seat != nil:
		return []CompanyID{CompanyID(c.Seat.Company)}
	case c.membership != nil:
		return c.membership.Approvers
	case c.addition != nil:
		return c.addition.Approvers
	case c.authority.GetIsRetirement():
		return []CompanyID{CompanyID(c.authority.Epochs[0].Company)}
	case c.splitEvidence != nil:
		return nil // Voters verify the evidence instead.
	default:
		return members
	}
}

// IsPending reports whether a descendant of parent may carry the change. Once false, it stays false,
// except for a split, which is offered again once the log has its format and its dependency, and for the authority key of an added member.
func (c *Change) IsPending(parent *Header) bool {
	if c.authority != nil {
		return c.isAuthorityPending(parent)
	}
	if c.retention != nil {
		return c.retention.Revision > parent.VersionRetention.GetRevision()
	}
	if c.AddedDependency != 0 {
		return !slices.Contains(parent.Dependencies, CollectionID(c.AddedDependency))
	}
	if c.addition != nil {
		return c.KeyEpoch > parent.KeyEpoch && !parent.IsClosed() && parent.findSeatIndex(c.addition.GetCompany()) < 0
	}
	return c.IsApplicable(parent) || c.IsFormatChange() && c.GetFormat() > parent.GetFormat() ||
		c.membership != nil && parent.GetFormat() < Format2
}

// IsApplicable reports whether a child of parent may carry the change.
func (c *Change) IsApplicable(parent *Header) bool {
	if c.authority != nil {
		return c.isAuthorityApplicable(parent)
	}
	if c.splitEvidence != nil {
		return c.splitEvidence.isApplicable(parent)
	}
	if c.membership != nil {
		return c.membership.isApplicable(parent) && parent.GetFormat() >= Format2
	}
	if c.retention != nil {
		return c.IsPending(parent) && parent.GetRules().HasVersionRetention
	}
	if c.addition != nil {
		return c.KeyEpoch > parent.KeyEpoch && c.addition.isApplicable(parent)
	}
	if c.IsFormatChange() {
		return c.GetFormat() == parent.GetFormat()+1
	}
	if c.KeyEpoch != 0 {
		return c.KeyEpoch > parent.KeyEpoch && c.GetFormat() >= min(parent.GetFormat(), Format2)
	}
	if c.Seat != nil {
		seat := parent.findSeatIndex(CompanyID(c.Seat.Company))
		return seat >= 0 && c.Seat.Revision > parent.getSeatVersion(seat).Revision && c.Seat.Generation >= parent.getSeatVersion(seat).Generation
	}
	hasRoom := len(parent.AddedDependencies) < MaxFormat2AddedDependencies ||
		parent.GetRules().HasLongVectors && len(parent.Dependencies) < MaxVectorLength
	return hasRoom && c.IsPending(parent)
}

// GetNewSeat returns the seat that the change replaces or adds, or nil.
func (c *Change) GetNewSeat() *wire.Seat {
	if c.addition != nil {
		return c.addition.Seat
	}
	return c.Seat
}

// RequiresEmptyBlock reports whether the block that carries c, which may be nil, holds no batch.
func (c *Change) RequiresEmptyBlock() bool {
	return c.IsFormatChange() || c.GetMembership() != nil || c.GetAddition() != nil
}

// setConfiguration sets the fields of a child of parent that follow from change, which may be nil.
func setConfiguration(fields *wire.Header, parent *Header, change *Change) {
	fields.AddedDependencies, fields.KeyEpoch, fields.SeatVersions = parent.AddedDependencies, parent.KeyEpoch, parent.SeatVersions
	fields.FormatVersion, fields.AuthorityEpochs = parent.FormatVersion, deriveAuthorityEpochs(parent, change)
	switch {
	case change == nil, change.retention != nil, change.splitEvidence != nil, change.authority != nil:
	case change.IsFormatChange():
		fields.FormatVersion = change.FormatVersion
	case change.addition != nil:
		fields.KeyEpoch = change.KeyEpoch
		fields.SeatVersions = append(parent.listSeatVersions(), &wire.SeatVersion{Generation: change.addition.Seat.Generation})
	case change.KeyEpoch != 0 || change.membership != nil:
		// A later rotation may overtake a removal. The removed members never got that key either.
		fields.KeyEpoch, fields.FormatVersion = max(change.KeyEpoch, parent.KeyEpoch), max(change.FormatVersion, parent.FormatVersion)
	case change.Seat != nil:
		if change.isInRestart {
			// Only a header of format 3 or later lists restarts.
			fields.FormatVersion = max(parent.FormatVersion, Format3.Encode())
		}
		fields.SeatVersions = parent.listSeatVersions()
		if index := parent.findSeatIndex(CompanyID(change.Seat.Company)); index >= 0 {
			fields.SeatVersions[index] = &wire.SeatVersion{Revision: change.Seat.Revision, Generation: change.Seat.Generation}
		}
	default:
		fields.AddedDependencies = append(slices.Clip(parent.AddedDependencies), change.AddedDependency)
	}
}

// isSameVersion compares the sizes too. Every later header would repeat unknown fields, and could exceed its size limit.
func isSameVersion(a, b *wire.SeatVersion) bool {
	return a.Revision == b.Revision && a.Generation == b.Generation && a.SizeVT() == b.SizeVT()
}

func checkConfiguration(header, parent *Header) error {
	if header.Change != nil && !header.Change.IsApplicable(parent) {
		return errors.New("its change does not apply to its parent")
	}
	var expected wire.Header
	setConfiguration(&expected, parent, header.Change)
	if header.FormatVersion != expected.FormatVersion || header.FormatStartLogSeconds != deriveFormatStart(&header.Header, parent, header.Change) {
		return errors.New("its format does not follow from its parent's and its change")
	}
	// So every batch has the same rules in its block and in that block's parent.
	if header.Change.RequiresEmptyBlock() && header.CountBytes()+header.CountTransactions() > 0 {
		return errors.New("it changes the format or the membership, but is not empty")
	}
	if membership := deriveMembership(parent, header.Change); membership != header.Membership && !proto.Equal(membership, header.Membership) {
		return errors.New("its membership does not follow from its parent's and its change")
	}
	if retention := deriveVersionRetention(parent, header.Change); retention != header.VersionRetention && !proto.Equal(retention, header.VersionRetention) {
		return errors.New("its version retention does not follow from its parent's and its change")
	}
	if !slices.Equal(header.AddedDependencies, expected.AddedDependencies) || header.KeyEpoch != expected.KeyEpoch ||
		!slices.EqualFunc(header.SeatVersions, expected.SeatVersions, isSameVersion) || !header.GetAuthorityEpochs().IsEqual(expected.AuthorityEpochs) {
		return errors.New("its configuration does not follow from its parent's and its change")
	}
	return nil
}

// VerifyChange checks that every company that must approve header's change, if it has one, has signed it.
// The header is in the log of the member owner.
func (d *Directory) VerifyChange(owner CompanyID, header *Header) error {
	if header.Change == nil {
		return nil
	}
	collection, members := header.collection, header.ListOrderingMembers(owner)
	approvers, signatures := header.Change.ListApprovers(members), header.SignedChange.Signatures
	if (header.Change.Seat != nil || header.Change.authority.GetIsRetirement()) && !slices.Contains(members, approvers[0]) {
		return fmt.Errorf("block %d replaces the seat or retires a key of company %d, which no longer orders the collection", header.Height, approvers[0])
	}
	if len(signatures) != len(approvers) {
		return fmt.Errorf("change in block %d has %d signatures, expected %d", header.Height, len(signatures), len(approvers))
	}
	for index, company := range approvers {
		firstEpoch := header.GetAuthorityEpochs().Find(company).GetEpoch()
		lastEpoch := firstEpoch
		if header.Change.allowsLaterKey() {
			lastEpoch = MaxAuthorityEpoch
		}
		if err := d.verifyApproval(collection, &Approval{header.Change, company, signatures[index]}, firstEpoch, lastEpoch); err != nil {
			return fmt.Errorf("block %d: %w", header.Height, err)
		}
	}
	return nil
}

// Approval is one company's signature on a change.
type Approval struct {
	*Change
	Company   CompanyID
	Signature []byte
}

// ParseApproval decodes a copy of an approval, and does not verify it.
func ParseApproval(encoded *wire.ChangeApproval) (*Approval, error) {
	change, err := ParseChange(encoded.GetChange())
	return &Approval{change, CompanyID(encoded.GetCompany()), bytes.Clone(encoded.GetSignature())}, err
}

// Encode returns the wire form of the approval.
func (a *Approval) Encode() *wire.ChangeApproval {
	return &wire.ChangeApproval{Change: a.Encoded, Company: uint32(a.Company), Signature: a.Signature}
}

// VerifyApproval checks that approval is for collection, and signed with the last authority key of a company that must approve its change.
func (d *Directory) VerifyApproval(collection *Collection, approval *Approval) error {
	var epoch uint32
	if company := d.FindCompany(approval.Company); company != nil {
		epoch = company.GetAuthorityEpoch()
	}
	return d.verifyApproval(collection, approval, epoch, epoch)
}

// VerifyEarlierApproval is VerifyApproval for a signature of any authority epoch, where something else shows that it is not new.
func (d *Directory) VerifyEarlierApproval(collection *Collection, approval *Approval) error {
	return d.verifyApproval(collection, approval, 0, MaxAuthorityEpoch)
}

func (d *Directory) verifyApproval(collection *Collection, approval *Approval, firstEpoch, lastEpoch uint32) error {
	// An added member approves the key of its join block, which no block needs.
	isApprover := slices.Contains(approval.ListApprovers([]CompanyID{approval.Company}), approval.Company) ||
		approval.addition != nil && approval.addition.GetCompany() == approval.Company
	if CollectionID(approval.Collection) != collection.ID || !collection.HasMember(approval.Company) || d.FindCompany(approval.Company) == nil || !isApprover {
		return fmt.Errorf("approval is for another collection, or not one that company %d can give", approval.Company)
	}
	if seat := approval.GetNewSeat(); seat != nil {
		if err := d.CheckSeat(seat); err != nil {
			return err
		}
	}
	if company := d.FindCompany(approval.Company); !company.RevertToEpoch(lastEpoch).VerifyFromEpoch(firstEpoch, collection.FrameChange(approval.Encoded), approval.Signature) {
		return fmt.Errorf("change of %q has an invalid signature of %s", collection.Name, company.Name)
	}
	return nil
}

func (d *Directory) addApprovals(approvals []*wire.ChangeApproval) error {
	for _, encoded := range approvals {
		approval, err := ParseApproval(encoded)
		if err != nil {
			return err
		}
		collection := d.FindCollection(CollectionID(approval.Collection))
		if collection == nil || approval.AddedDependency != 0 && !collection.HasSuperset(CollectionID(approval.AddedDependency)) {
			return errors.New("approval is for an unknown collection, or adds a dependency that is not one of its strict supersets")
		}
		if err := d.VerifyEarlierApproval(collection, approval); err != nil {
			return err
		}
		collection.Approvals = append(collection.Approvals, approval)
	}
	for _, collection := range d.Collections {
		slices.SortFunc(collection.Approvals, func(a, b *Approval) int { return CompareChanges(a.Change, b.Change) })
	}
	return nil
}

// CompareChanges orders changes as a leader applies those that are ready at once. It returns 0 only for equal ones.
func CompareChanges(a, b *Change) int {
	// Other changes wait for an adoption, and so must not displace it from an offer.
	if a.IsAuthorityChange() != b.IsAuthorityChange() {
		return cmp.Compare(len(b.authority.GetEpochs()), len(a.authority.GetEpochs()))
	}
	return cmp.Or(
		// An addition that was approved in format 3 may be of a company that cannot read a join block of a later format.
		cmp.Compare(a.GetFormat().EncodeIfAbove3(), b.GetFormat().EncodeIfAbove3()),
		cmp.Compare(a.AddedDependency, b.AddedDependency), cmp.Compare(a.KeyEpoch, b.KeyEpoch),
		cmp.Compare(a.Seat.GetRevision(), b.Seat.GetRevision()), bytes.Compare(a.Encoded, b.Encoded),
	)
}
