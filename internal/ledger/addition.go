package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// A member is added by an empty block, its join block, which rotates the key and ends the epoch. For the new member,
// that block is the collection's genesis. See docs/internals/membership.md, "Adding a member".

// MaxAddedMemberCount bounds the size of a header.
const MaxAddedMemberCount = 256

// JoinWindow is how long after its join block a new member can get the export.
const JoinWindow = 30 * 24 * time.Hour

// Addition is a well-formed wire.Addition.
type Addition struct {
	// Approvers is ascending, and not empty.
	Approvers []CompanyID
	Seat      *wire.Seat
	// AuthorityEpoch is that of the new member's authority key. The log never trusts an earlier one.
	AuthorityEpoch uint32
}

// GetCompany returns the new member.
func (a *Addition) GetCompany() CompanyID { return CompanyID(a.Seat.Company) }

// StartsJoining reports whether the approvers remain a quorum without the new member under rules. Every quorum of three members
// would otherwise include it, and nothing could commit until it has installed the export.
func (a *Addition) StartsJoining(rules *Rules) bool {
	return rules.HasJoiningMembers && len(a.Approvers) == 2
}

// IsJoining reports whether company was added through this block, and counts for no quorum yet.
func (h *Header) IsJoining(company CompanyID) bool {
	return company != 0 && CompanyID(h.Membership.GetJoiningMember()) == company
}

// EncodeChange returns the change that adds the member to collection, with the key of rotation.
func (a *Addition) EncodeChange(collection CollectionID, rotation *wire.Change) *wire.Change {
	addition := &wire.Addition{Approvers: encodeCompanies(a.Approvers), Seat: a.Seat, AuthorityEpoch: a.AuthorityEpoch}
	return encodeExtendedChange(collection, rotation, &wire.ChangeExtension{Addition: addition})
}

// GetAddition returns nil unless c, which may be nil, adds a member.
func (c *Change) GetAddition() *Addition {
	if c == nil {
		return nil
	}
	return c.addition
}

func (c *Change) parseAddition(encoded *wire.Addition) error {
	approvers, err := parseApprovers(encoded.Approvers)
	if company := encoded.Seat.GetCompany(); err == nil && (company == 0 || company > MaxCompanyID || c.KeyEpoch == 0 || c.membership != nil) {
		return errors.New("addition must have the seat of a company, must rotate the key, and must remove no member")
	}
	if encoded.AuthorityEpoch > MaxAuthorityEpoch {
		return fmt.Errorf("addition has authority epoch %d, which exceeds %d", encoded.AuthorityEpoch, MaxAuthorityEpoch)
	}
	c.addition = &Addition{approvers, encoded.Seat, encoded.AuthorityEpoch}
	return err
}

// isApplicable requires the approval of exactly the current members, so a member cannot overtake its own removal.
// Execution in a collection of format 1 reads old block records, which the new member would lack.
func (a *Addition) isApplicable(parent *Header) bool {
	return !parent.HasOneSeat() && parent.GetRules().HasMembershipChanges && parent.collection.Format != Format1 &&
		len(parent.Membership.GetAddedMembers()) < MaxAddedMemberCount && (a.AuthorityEpoch == 0 || parent.GetRules().RotatesAuthorities) &&
		parent.findSeatIndex(a.GetCompany()) < 0 && slices.Equal(a.Approvers, parent.ListMembers())
}

// IsWithdrawn reports whether change, which may be nil, adds a member whose removal the directory's company has approved since,
// or sets a version retention or this company's seat, and this company has replaced it with a later revision.
func (c *Collection) IsWithdrawn(change *Change) bool {
	if retention := change.GetVersionRetention(); retention != nil {
		return retention.Revision < c.FindApprovedRetention().GetRevision()
	}
	if change != nil && change.Seat != nil {
		return slices.ContainsFunc(c.Approvals, func(later *Approval) bool {
			return later.Seat.GetCompany() == change.Seat.Company && later.Seat.GetRevision() > change.Seat.Revision
		})
	}
	addition := change.GetAddition()
	return addition != nil && slices.ContainsFunc(c.ListMembershipChanges(), func(removal *MembershipChange) bool {
		return !removal.Closes && removal.keyEpoch > change.KeyEpoch && !removal.HasApprover(addition.GetCompany())
	})
}

// AppendSeats returns a copy of header, which adds a member, that also has the seats of its epoch.
func AppendSeats(header *Header, seats []*Seat) *Header {
	extended, err := decodeHeader(header.collection, wire.AppendEncoded(slices.Clip(header.Encoded), &wire.Header{EncodedSeats: encodeSeats(seats)}))
	if err != nil {
		panic(fmt.Sprintf("decode a header just encoded: %v", err))
	}
	return extended
}

// CheckSeats verifies that a join block has exactly seats, and that any other block has none.
func (h *Header) CheckSeats(seats []*Seat) error {
	if h.Change.GetAddition() == nil {
		seats = nil
	}
	if !slices.EqualFunc(h.EncodedSeats, encodeSeats(seats), bytes.Equal) {
		return fmt.Errorf("block %d lists other seats than those of its epoch", h.Height)
	}
	return nil
}

func encodeSeats(seats []*Seat) (encoded [][]byte) {
	for _, seat := range seats {
		encoded = append(encoded, wire.Encode(&wire.Seat{
			Company: uint32(seat.Cluster.Company), Shard: uint32(seat.Cluster.Shard), OrdererKeys: seat.keys, Generation: seat.Generation,
		}))
	}
	return encoded
}

// FindJoinHeight returns the height of the last join block through h of any of members, or zero.
func (h *Header) FindJoinHeight(members ...CompanyID) uint64 {
	for _, added := range slices.Backward(h.Membership.GetAddedMembers()) {
		if slices.Contains(members, CompanyID(added.Company)) {
			return added.Height
		}
	}
	return 0
}

// GetLastAddedMember returns the last join block through h, or nil.
func (h *Header) GetLastAddedMember() *wire.AddedMember {
	if added := h.Membership.GetAddedMembers(); len(added) > 0 {
		return added[len(added)-1]
	}
	return nil
}

// GetFirstHeight returns the height of the first block that the directory's company may have.
func (c *Collection) GetFirstHeight() uint64 {
	if c.JoinBlock == nil {
		return 1
	}
	return c.JoinBlock.Height + 1
}

// GetGenesisPosition returns the position of the state with which the directory's company starts.
func (c *Collection) GetGenesisPosition() uint64 {
	if c.JoinBlock == nil {
		return 0
	}
	return c.JoinBlock.GetLastPosition()
}

// GetGenesisCheckpoint returns the checkpoint, without a proof, from which the clusters of the directory's company start.
func (c *Collection) GetGenesisCheckpoint() Checkpoint {
	header := c.JoinBlock
	if header == nil {
		return Checkpoint{}
	}
	generation := header.GetGeneration(header.Change.addition.GetCompany())
	return Checkpoint{Height: header.Height, LogBytes: header.LogBytes, Generation: generation, KeyEpoch: header.KeyEpoch}
}

// IsForeignDependency reports whether id is a dependency from before the directory's company joined, which that company lacks.
func (c *Collection) IsForeignDependency(id CollectionID) bool {
	return c.JoinBlock != nil && !c.HasSuperset(id) && slices.Contains(c.JoinBlock.Dependencies, id)
}

func (d *Directory) addJoinPoints(points []*wire.JoinPoint) error {
	for _, point := range points {
		collection := d.FindCollection(CollectionID(point.GetCollection()))
		if collection == nil || collection.JoinBlock != nil || len(point.GenesisMacs) != d.ShardCount {
			return errors.New("join point is repeated, is not of a collection in the directory, or lacks a genesis MAC")
		}
		header, err := d.ParseHeader(collection, point.Header)
		if err == nil {
			collection.FirstSeats, err = d.listSeatsAfter(header)
		}
		if err != nil {
			return fmt.Errorf("join block of collection %q: %w", collection.Name, err)
		}
		collection.JoinBlock, collection.PublicKey, collection.GenesisMACs = header, point.PublicKey, point.GenesisMacs
	}
	return nil
}

// listSeatsAfter returns the committee that follows a join block, in ascending company order.
func (d *Directory) listSeatsAfter(header *Header) (seats []*Seat, _ error) {
	addition := header.Change.GetAddition()
	if addition == nil || !header.HasVector() {
		return nil, errors.New("it adds no member")
	}
	seats = append(seats, d.NewSeat(addition.Seat))
	for _, encoded := range header.EncodedSeats {
		seat := &wire.Seat{}
		if err := errors.Join(seat.UnmarshalVT(encoded), d.CheckSeat(seat)); err != nil {
			return nil, err
		}
		seats = append(seats, d.NewSeat(seat))
	}
	slices.SortFunc(seats, func(a, b *Seat) int { return cmp.Compare(a.Cluster.Company, b.Cluster.Company) })
	if !slices.EqualFunc(seats, header.ListMembers(), func(seat *Seat, company CompanyID) bool {
		return seat.Cluster.Company == company && header.collection.HasMember(company) && d.FindCompany(company) != nil
	}) {
		return nil, errors.New("its seats are not those of its members, or the directory lacks a member's manifest")
	}
	return seats, d.VerifyChange(addition.GetCompany(), header)
}

// countJoinDependencies bounds the dependencies for which IsForeignDependency holds.
func (c *Collection) countJoinDependencies() int {
	if c.JoinBlock == nil {
		return 0
	}
	return len(c.JoinBlock.Dependencies)
}

// ListAddedMembers returns the members at header that its descriptor lacks, as far as the directory has them.
func (d *Directory) ListAddedMembers(header *Header) (members []*wire.NamedMember) {
	for _, added := range header.Membership.GetAddedMembers() {
		if company := d.FindCompany(CompanyID(added.Company)); company != nil && !header.HasRemoved(company.ID) {
			members = append(members, &wire.NamedMember{Company: added.Company, Name: company.Name})
		}
	}
	return members
}

// KnowsMembers reports whether HasMember holds for every member at header.
func (c *Collection) KnowsMembers(header *Header) bool {
	return !slices.ContainsFunc(header.Membership.GetAddedMembers(), func(added *wire.AddedMember) bool {
		return !c.HasMember(CompanyID(added.Company)) && !header.HasRemoved(CompanyID(added.Company))
	})
}

// countKnownSeatOwners bounds Header.countSeatOwners through the last addition that the directory has.
func (c *Collection) countKnownSeatOwners() int {
	if c.JoinBlock == nil {
		return c.CountMembers()
	}
	return c.JoinBlock.countSeatOwners() + len(c.LaterMembers)
}
