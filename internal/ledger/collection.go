package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// CollectionID identifies a collection. It is a hash of the name, so that the
// IDs a company knows say nothing about the collections it does not know.
type CollectionID uint64

// ComputeCollectionID returns the nonzero ID of the named collection.
func (p Parameters) ComputeCollectionID(name string) CollectionID {
	hash := ComputeHash("collection-id", slices.Concat(p.ConsortiumID, []byte(name)))
	return CollectionID(binary.BigEndian.Uint64(hash[:]) | 1)
}

// FrameDescriptor returns the message that each member's authority signs.
func (p Parameters) FrameDescriptor(encodedDescriptor []byte) []byte {
	return FrameMessage("descriptor", slices.Concat(p.ConsortiumID, encodedDescriptor))
}

// Collection is a verified descriptor.
type Collection struct {
	ID   CollectionID
	Name string
	// Committee has one cluster per member, in ascending company order, and Seats the same
	// with their keys. They are the descriptor's: a change can replace a seat.
	Committee []ClusterID
	Seats     []*Seat
	// LaterMembers are those of wire.Directory, oldest first. Header.HasMember says whether the log has added one.
	LaterMembers []*wire.LaterMember
	// JoinBlock is nil unless the directory's company was added. FirstSeats are the seats that follow it, or else Seats.
	JoinBlock  *Header
	FirstSeats []*Seat
	// Dependencies are the descriptor's, ascending. They start every vector; see Header.Dependencies.
	Dependencies []CollectionID
	// Supersets are the directory's collections that are, or can become, dependencies, ascending.
	Supersets []CollectionID
	// Approvals are those of the directory's company, in the order in which their changes apply.
	Approvals []*Approval
	// LogRetention is nil unless the directory's company has ever set one.
	LogRetention *wire.LogRetention
	// Restarts are those that the directory's company has authorized.
	Restarts Restarts
	// Delegations are those of the orderers of the directory's company.
	Delegations []*wire.KeyDelegation
	PublicKey   []byte
	GenesisMACs [][]byte
	// GenesisHash is the parent hash of block 1.
	GenesisHash Hash
	// Format is the descriptor's, which applies to the genesis and to key epoch 0. See Header.GetFormat.
	Format Format
	// IsAbandoned means that the directory's company no longer expects the collection to start.
	IsAbandoned bool
	// authorityEpochs are the descriptor's.
	authorityEpochs AuthorityEpochs
}

// FindSeat returns the index in the descriptor's committee of company's cluster.
func (c *Collection) FindSeat(company CompanyID) (seat int, isMember bool) {
	seat = slices.IndexFunc(c.Committee, func(cluster ClusterID) bool { return cluster.Company == company })
	return seat, seat >= 0
}

// FindFirstSeat returns the element of FirstSeats that company has, or nil.
func (c *Collection) FindFirstSeat(company CompanyID) *Seat {
	for _, seat := range c.FirstSeats {
		if seat.Cluster.Company == company {
			return seat
		}
	}
	return nil
}

// FindLaterMember returns the element of LaterMembers that names company, or nil.
func (c *Collection) FindLaterMember(company CompanyID) *wire.LaterMember {
	for _, later := range c.LaterMembers {
		if CompanyID(later.Company) == company {
			return later
		}
	}
	return nil
}

// CountMembers returns the length of ListMembers.
func (c *Collection) CountMembers() int { return len(c.Committee) + len(c.LaterMembers) }

// ListMembers returns the companies for which HasMember holds, ascending.
func (c *Collection) ListMembers() (members []CompanyID) {
	for _, seat := range c.Committee {
		members = append(members, seat.Company)
	}
	for _, later := range c.LaterMembers {
		members = append(members, CompanyID(later.Company))
	}
	slices.Sort(members)
	return members
}

// HasMember reports whether company is in the descriptor or in LaterMembers. It may have been removed, or not be added yet.
func (c *Collection) HasMember(company CompanyID) bool {
	_, isMember := c.FindSeat(company)
	return isMember || c.FindLaterMember(company) != nil
}

// HasSuperset reports whether id is one of Supersets.
func (c *Collection) HasSuperset(id CollectionID) bool {
	_, found := slices.BinarySearch(c.Supersets, id)
	return found
}

// FindDependency returns the index of id among the descriptor's dependencies.
func (c *Collection) FindDependency(id CollectionID) (index int, found bool) {
	return slices.BinarySearch(c.Dependencies, id)
}

// getMaxMinimumCount bounds the dependencies that one batch reads.
func (c *Collection) getMaxMinimumCount() int {
	return len(c.Dependencies) + MaxFormat2AddedDependencies
}

// CheckReadCount returns an error if no batch can read dependencyCount dependencies.
func (c *Collection) CheckReadCount(dependencyCount int) error {
	if limit := c.getMaxMinimumCount(); dependencyCount > limit {
		return fmt.Errorf("reads of %d collections exceed the limit of %d in %q", dependencyCount, limit, c.Name)
	}
	return nil
}

// verifyDescriptor skips the signature of an unknown company if the collection has later members. One of
// those lacks the manifests of the members that were removed before it joined.
func (d *Directory) verifyDescriptor(signed *wire.SignedDescriptor, laterMembers []*wire.LaterMember) (*Collection, error) {
	var descriptor wire.Descriptor
	if err := descriptor.UnmarshalVT(signed.GetEncodedDescriptor()); err != nil {
		return nil, fmt.Errorf("decode descriptor: %w", err)
	}
	message := d.FrameDescriptor(signed.GetEncodedDescriptor())
	collection := &Collection{
		ID:          d.ComputeCollectionID(descriptor.Name),
		Name:        descriptor.Name,
		PublicKey:   descriptor.PublicKey,
		GenesisMACs: descriptor.GenesisMacs,
		GenesisHash: ComputeHash("genesis", message),
		Format:      DecodeDescriptorFormat(&descriptor),
	}
	if err := cmp.Or(checkFormatVersion(descriptor.FormatVersion), checkFormatVersion(collection.Format.Encode())); err != nil {
		return nil, fmt.Errorf("descriptor of %q: %w", descriptor.Name, err)
	}
	collection.authorityEpochs = descriptor.AuthorityEpochs
	if collection.authorityEpochs.checkShape() != nil || len(descriptor.AuthorityEpochs) > 0 && !collection.Format.GetRules().RotatesAuthorities {
		return nil, fmt.Errorf("descriptor of %q has authority epochs that are malformed, or that format %d lacks", descriptor.Name, collection.Format)
	}
	if len(descriptor.Committee) == 0 || len(descriptor.Committee) != len(signed.Signatures) ||
		len(descriptor.GenesisMacs) != d.ShardCount {
		return nil, fmt.Errorf("descriptor of %q has %d seats, %d signatures and %d genesis MACs for %d shards",
			descriptor.Name, len(descriptor.Committee), len(signed.Signatures), len(descriptor.GenesisMacs), d.ShardCount)
	}
	for _, later := range laterMembers {
		if CollectionID(later.GetCollection()) != collection.ID {
			continue
		}
		if d.FindCompany(CompanyID(later.Company)) == nil {
			return nil, fmt.Errorf("no manifest of company %d, a later member of %q", later.Company, descriptor.Name)
		}
		collection.LaterMembers = append(collection.LaterMembers, later)
	}
	for index, seat := range descriptor.Committee {
		company := d.FindCompany(CompanyID(seat.Company))
		if company == nil && len(collection.LaterMembers) == 0 || d.CheckSeat(seat) != nil || index > 0 && descriptor.Committee[index-1].Company >= seat.Company {
			return nil, fmt.Errorf("seat %d of %q is unknown, malformed or out of order", index, descriptor.Name)
		}
		if company != nil && !company.VerifyFromEpoch(collection.authorityEpochs.Find(company.ID).GetEpoch(), message, signed.Signatures[index]) {
			return nil, fmt.Errorf("descriptor of %q has an invalid signature of %s", descriptor.Name, company.Name)
		}
		collection.Committee = append(collection.Committee, ClusterID{CompanyID(seat.Company), int(seat.Shard)})
		collection.Seats = append(collection.Seats, d.NewSeat(seat))
		if len(seat.DelegationKey) > 0 && collection.Format.GetRules().HasDelegationKeys {
			collection.Seats[index].getDelegationVerifier = d.getLazyVerifier(seat.DelegationKey)
		}
	}
	collection.FirstSeats = collection.Seats
	for _, id := range descriptor.Dependencies {
		collection.Dependencies = append(collection.Dependencies, CollectionID(id))
	}
	return collection, nil
}
