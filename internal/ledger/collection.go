package ledger

import (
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
}

// FindSeat returns the index in the committee of company's cluster.
func (c *Collection) FindSeat(company CompanyID) (seat int, isMember bool) {
	seat = slices.IndexFunc(c.Committee, func(cluster ClusterID) bool { return cluster.Company == company })
	return seat, seat >= 0
}

// HasMember reports whether company belongs to the collection.
func (c *Collection) HasMember(company CompanyID) bool {
	_, isMember := c.FindSeat(company)
	return isMember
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

// isStrictSubsetOf reports whether other has all of c's members and more.
func (c *Collection) isStrictSubsetOf(other *Collection) bool {
	return len(c.Committee) < len(other.Committee) &&
		!slices.ContainsFunc(c.Committee, func(seat ClusterID) bool { return !other.HasMember(seat.Company) })
}

func (d *Directory) verifyDescriptor(signed *wire.SignedDescriptor) (*Collection, error) {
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
		Format:      DecodeFormat(descriptor.FormatVersion),
	}
	if err := checkFormatVersion(descriptor.FormatVersion); err != nil {
		return nil, fmt.Errorf("descriptor of %q: %w", descriptor.Name, err)
	}
	if len(descriptor.Committee) == 0 || len(descriptor.Committee) != len(signed.Signatures) ||
		len(descriptor.GenesisMacs) != d.ShardCount {
		return nil, fmt.Errorf("descriptor of %q has %d seats, %d signatures and %d genesis MACs for %d shards",
			descriptor.Name, len(descriptor.Committee), len(signed.Signatures), len(descriptor.GenesisMacs), d.ShardCount)
	}
	for index, seat := range descriptor.Committee {
		company := d.FindCompany(CompanyID(seat.Company))
		if company == nil || d.CheckSeat(seat) != nil || index > 0 && descriptor.Committee[index-1].Company >= seat.Company {
			return nil, fmt.Errorf("seat %d of %q is unknown, malformed or out of order", index, descriptor.Name)
		}
		if !company.Authority.Verify(message, signed.Signatures[index]) {
			return nil, fmt.Errorf("descriptor of %q has an invalid signature of %s", descriptor.Name, company.Name)
		}
		collection.Committee = append(collection.Committee, ClusterID{company.ID, int(seat.Shard)})
		collection.Seats = append(collection.Seats, d.NewSeat(seat))
		if len(seat.DelegationKey) > 0 && collection.Format.GetRules().HasDelegationKeys {
			collection.Seats[index].getDelegationVerifier = d.getLazyVerifier(seat.DelegationKey)
		}
	}
	for _, id := range descriptor.Dependencies {
		collection.Dependencies = append(collection.Dependencies, CollectionID(id))
	}
	return collection, nil
}

// resolveDependencies sets collection.Supersets, and requires that the descriptor lists only those, in ascending order.
// A member of a collection is a member of all of them, so it knows them all. A superset that
// was created later is not in the descriptor.
func (d *Directory) resolveDependencies(collection *Collection) error {
	for _, other := range d.Collections {
		if collection.isStrictSubsetOf(other) {
			collection.Supersets = append(collection.Supersets, other.ID)
		}
	}
	for index, id := range collection.Dependencies {
		if !collection.HasSuperset(id) || index > 0 && collection.Dependencies[index-1] >= id {
			return fmt.Errorf("dependency %d in the descriptor of %q is out of order, or not one of its strict supersets", index, collection.Name)
		}
	}
	return nil
}
