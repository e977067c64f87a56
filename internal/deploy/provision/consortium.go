package provision

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// ConsortiumIDBytes is the size of a consortium ID.
const ConsortiumIDBytes = 16

// Options are the inputs of ProvisionConsortium besides the Spec.
type Options struct {
	// ConsortiumID of nil means a new one. Collection IDs derive from it, so a
	// caller that needs them beforehand passes the result of GenerateConsortiumID.
	ConsortiumID []byte
	// GenesisRoots holds one root per shard, by collection name. A collection
	// without an entry starts empty.
	GenesisRoots map[string][]ledger.Hash
	GetAddress   AddressFunc
	// LateCollections are in no other descriptor, as if they had been created last.
	LateCollections []string
	// Format is that of every descriptor. Zero means ledger.CurrentFormat.
	Format ledger.Format
}

// Consortium holds the secrets of all companies, so it suits only development and tests.
type Consortium struct {
	Parameters ledger.Parameters
	// Members is in the order of Spec.Companies.
	Members []*Member
	// Nodes is in the order of Members, and then of Parameters.ListCompanyNodes.
	Nodes []*wire.NodeConfig
	// GenesisRoots holds one root per shard, by the name of each collection.
	GenesisRoots map[string][]ledger.Hash
}

// GetMember returns the company with the given ID, which must exist.
func (c *Consortium) GetMember(id ledger.CompanyID) *Member { return c.Members[id-1] }

// GenerateConsortiumID reads a new consortium ID from random.
func GenerateConsortiumID(random io.Reader) ([]byte, error) {
	id := make([]byte, ConsortiumIDBytes)
	if _, err := io.ReadFull(random, id); err != nil {
		return nil, fmt.Errorf("read consortium ID: %w", err)
	}
	return id, nil
}

// ProvisionConsortium runs every company's steps. It starts no goroutine. Clients
// come from Member.BuildClientProfile.
func ProvisionConsortium(env Environment, spec Spec, options Options) (*Consortium, error) { //nolint:revive // Consortium names the result type.
	err := spec.Validate()
	if err == nil && options.ConsortiumID == nil {
		options.ConsortiumID, err = GenerateConsortiumID(env.Random)
	}
	if err != nil {
		return nil, err
	}
	consortium := &Consortium{Parameters: spec.GetParameters(options.ConsortiumID), GenesisRoots: map[string][]ledger.Hash{}}
	parties := make(map[string]*party, len(spec.Companies))
	var manifests []*wire.Company
	for _, name := range spec.Companies {
		company, err := GenerateCompany(env, consortium.Parameters, spec.GetCompanyID(name), name)
		if err != nil {
			return nil, err
		}
		seats, err := company.AssignSeats(env, spec.ListCollections(name))
		if err != nil {
			return nil, err
		}
		parties[name], manifests = &party{Company: company, seats: seats}, append(manifests, company.Manifest)
	}
	for _, collection := range spec.Collections {
		terms := Terms{Name: collection.Name, Dependencies: ListDependencies(collection, spec.Collections), Format: options.Format}
		terms.Dependencies = slices.DeleteFunc(terms.Dependencies, func(name string) bool { return slices.Contains(options.LateCollections, name) })
		if terms.GenesisRoots, err = options.getGenesisRoots(collection.Name, spec.ShardCount); err != nil {
			return nil, err
		}
		consortium.GenesisRoots[collection.Name] = terms.GenesisRoots
		var members []*party
		for _, name := range collection.Members {
			members = append(members, parties[name])
		}
		if err := concludeAgreement(env, terms, members); err != nil {
			return nil, err
		}
	}
	for _, name := range spec.Companies {
		member, err := parties[name].Join(env, manifests, parties[name].agreements)
		if err != nil {
			return nil, err
		}
		if err := consortium.addMember(env, member, options.GetAddress); err != nil {
			return nil, err
		}
	}
	return consortium, nil
}

// party is a company's state between GenerateCompany and Join.
type party struct {
	*Company
	seats      map[string]int
	agreements []Agreement
}

// concludeAgreement seats the members, lets the first propose and all sign, and gives each the result.
func concludeAgreement(env Environment, terms Terms, members []*party) error {
	slices.SortFunc(members, func(a, b *party) int { return cmp.Compare(a.GetID(), b.GetID()) })
	for _, member := range members {
		terms.Committee = append(terms.Committee, ledger.BuildSeat(member.Manifest, member.seats[terms.Name]))
	}
	proposal, err := members[0].ProposeCollection(env, terms)
	if err != nil {
		return err
	}
	signed := &wire.SignedDescriptor{EncodedDescriptor: proposal.EncodedDescriptor}
	for _, member := range members {
		signature, err := member.SignProposal(env, terms, proposal)
		if err != nil {
			return err
		}
		signed.Signatures = append(signed.Signatures, signature)
		member.agreements = append(member.agreements, Agreement{Descriptor: signed, Secret: proposal.Secret})
	}
	return nil
}

func (o Options) getGenesisRoots(collection string, shardCount int) ([]ledger.Hash, error) {
	if roots, found := o.GenesisRoots[collection]; found {
		return roots, nil
	}
	return ListEmptyGenesisRoots(shardCount)
}

// ListEmptyGenesisRoots returns the genesis roots of a collection that starts without records.
func ListEmptyGenesisRoots(shardCount int) ([]ledger.Hash, error) {
	emptyRoot, err := records.ComputeGenesisRoot(nil)
	return slices.Repeat([]ledger.Hash{emptyRoot}, shardCount), err
}

func (c *Consortium) addMember(env Environment, member *Member, getAddress AddressFunc) error {
	c.Members = append(c.Members, member)
	for _, node := range c.Parameters.ListCompanyNodes(member.GetID()) {
		nodeConfig, err := member.BuildNodeConfig(env, node, getAddress)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, nodeConfig)
	}
	return nil
}
