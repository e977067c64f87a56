package provision

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Terms are what the members of a collection agree on before one proposes it.
type Terms struct {
	Name string
	// Committee has each member's seat, in any order.
	Committee []*wire.Seat
	// Dependencies are the names of the collections with a strict superset of the members.
	Dependencies []string
	// GenesisRoots has one root per shard.
	GenesisRoots []ledger.Hash
	// Format of zero means ledger.CurrentFormat.
	Format ledger.Format
	// AuthorityEpochs is in ascending order of company.
	AuthorityEpochs ledger.AuthorityEpochs
}

// Proposal is an unsigned descriptor and its collection secret. It goes to the members only.
type Proposal struct {
	EncodedDescriptor, Secret []byte
}

// AssignSeats returns, by collection name, the shard whose cluster orders each of
// the company's collections. The private collection and the largest ones, which
// cost the most, get different clusters, and the counts differ by at most one.
// Each round over the shards is a secret permutation: with a fixed rotation, a
// partner could count the hidden collections between two that it knows.
func (c *Company) AssignSeats(env Environment, collections []Collection) (map[string]int, error) {
	var seed [32]byte
	if _, err := io.ReadFull(env.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read seed of the seat assignment: %w", err)
	}
	random := rand.New(rand.NewChaCha8(seed))
	getCost := func(collection Collection) int {
		if len(collection.Members) == 1 {
			return ledger.MaxCompanyID + 1
		}
		return len(collection.Members)
	}
	byCost := slices.SortedStableFunc(slices.Values(collections), func(a, b Collection) int { return getCost(b) - getCost(a) })
	seats := make(map[string]int, len(collections))
	for round := range slices.Chunk(byCost, c.Parameters.ShardCount) {
		shards := random.Perm(c.Parameters.ShardCount)
		for index, collection := range round {
			seats[collection.Name] = shards[index]
		}
	}
	return seats, nil
}

// ListDependencies returns the names of the strict supersets of collection.
// known need only hold the collections of any one member.
func ListDependencies(collection Collection, known []Collection) []string {
	var names []string
	for _, other := range known {
		if collection.isStrictSubsetOf(other) {
			names = append(names, other.Name)
		}
	}
	return names
}

// ProposeCollection generates a collection's secret and its descriptor.
func (c *Company) ProposeCollection(env Environment, terms Terms) (Proposal, error) {
	secret, err := seal.GenerateCollectionSecret(env.Random)
	if err != nil {
		return Proposal{}, err
	}
	return c.BuildProposal(terms, secret)
}

// BuildProposal returns the descriptor that follows from terms and a collection secret.
func (c *Company) BuildProposal(terms Terms, secret []byte) (Proposal, error) {
	encoded, err := encodeDescriptor(c.Parameters, terms, secret)
	return Proposal{EncodedDescriptor: encoded, Secret: secret}, err
}

// SignProposal returns the company's signature, if the proposal has exactly the
// terms that the company expects and its secret matches its descriptor.
func (c *Company) SignProposal(env Environment, expected Terms, proposal Proposal) ([]byte, error) {
	if !slices.ContainsFunc(expected.Committee, func(seat *wire.Seat) bool { return seat.Company == c.Manifest.Id }) {
		return nil, fmt.Errorf("company %q has no seat in collection %q", c.Manifest.Name, expected.Name)
	}
	encoded, err := encodeDescriptor(c.Parameters, expected, proposal.Secret)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(encoded, proposal.EncodedDescriptor) {
		return nil, fmt.Errorf("proposal of collection %q does not match its secret or the expected seats, dependencies and genesis", expected.Name)
	}
	authority, err := env.Suite.NewSigner(c.AuthoritySeed)
	if err != nil {
		return nil, fmt.Errorf("authority key of %q: %w", c.Manifest.Name, err)
	}
	return authority.Sign(c.Parameters.FrameDescriptor(encoded)), nil
}

func encodeDescriptor(parameters ledger.Parameters, terms Terms, secret []byte) ([]byte, error) {
	if len(terms.GenesisRoots) != parameters.ShardCount {
		return nil, fmt.Errorf("collection %q has %d genesis roots, expected %d", terms.Name, len(terms.GenesisRoots), parameters.ShardCount)
	}
	key, err := seal.NewCollectionKey(secret)
	if err != nil {
		return nil, fmt.Errorf("collection %q: %w", terms.Name, err)
	}
	descriptor := &wire.Descriptor{Name: terms.Name, PublicKey: key.GetPublicKey(), AuthorityEpochs: terms.AuthorityEpochs}
	ledger.SetDescriptorFormat(descriptor, cmp.Or(terms.Format, ledger.CurrentFormat))
	descriptor.Committee = slices.Clone(terms.Committee)
	slices.SortFunc(descriptor.Committee, func(a, b *wire.Seat) int { return cmp.Compare(a.Company, b.Company) })
	for _, name := range terms.Dependencies {
		descriptor.Dependencies = append(descriptor.Dependencies, uint64(parameters.ComputeCollectionID(name)))
	}
	slices.Sort(descriptor.Dependencies)
	descriptor.GenesisMacs = computeGenesisMACs(key, terms.GenesisRoots)
	return descriptor.MarshalVT()
}

func computeGenesisMACs(key *seal.CollectionKey, roots []ledger.Hash) (macs [][]byte) {
	for _, root := range roots {
		macs = append(macs, new(key.ComputeMAC("genesis", root[:]))[:])
	}
	return macs
}
