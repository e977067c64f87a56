package provision

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Agreement is a descriptor that every member has signed, with its collection secret.
type Agreement struct {
	Descriptor *wire.SignedDescriptor
	Secret     []byte
	// RotatedSecrets are those of the later key epochs, ascending.
	RotatedSecrets []*wire.CollectionSecret `json:",omitempty"`
	// Approvals are this company's, from Member.ApproveChange.
	Approvals []*wire.ChangeApproval `json:",omitempty"`
	// Delegations are those of this company's orderers.
	Delegations []*wire.KeyDelegation `json:",omitempty"`
	// Restarts are those of a private collection, oldest first.
	Restarts []*wire.Restart `json:",omitempty"`
	// LogRetention is nil unless the company has ever set one.
	LogRetention *wire.LogRetention `json:",omitempty"`
	// LaterMembers are oldest first. JoinPoint is nil unless the company itself is one.
	LaterMembers []*wire.LaterMember `json:",omitempty"`
	JoinPoint    *wire.JoinPoint     `json:",omitempty"`
	// IsAbandoned is Collection.IsAbandoned, which the specification stores.
	IsAbandoned bool `json:"-"`
	// WithheldKeyEpochs are those of the rotations in Approvals whose signatures no node may get yet.
	WithheldKeyEpochs []uint32 `json:"-"`
}

func (a Agreement) listIssuedApprovals() []*wire.ChangeApproval {
	return slices.DeleteFunc(slices.Clone(a.Approvals), func(approval *wire.ChangeApproval) bool {
		change, err := ledger.ParseChange(approval.Change)
		return err == nil && slices.Contains(a.WithheldKeyEpochs, change.KeyEpoch)
	})
}

// Member is a company together with its verified collections. It is safe for
// concurrent use. The messages that it builds share memory and are read-only.
type Member struct {
	*Company
	// Directory holds the company's collections and their members, and nothing else.
	Directory *ledger.Directory

	manifests      map[ledger.CompanyID]*wire.Company
	agreements     map[ledger.CollectionID]Agreement
	lastRefusedKey []byte
}

// Join verifies the company's agreements. Of manifests it keeps only those of
// companies that share a collection with this one.
func (c *Company) Join(env Environment, manifests []*wire.Company, agreements []Agreement) (*Member, error) {
	m := &Member{
		Company:    c,
		manifests:  map[ledger.CompanyID]*wire.Company{c.GetID(): c.Manifest},
		agreements: make(map[ledger.CollectionID]Agreement, len(agreements)),
	}
	encoded := &wire.Directory{Parameters: EncodeParameters(c.Parameters), Companies: []*wire.Company{c.Manifest}, ReleaseKeys: c.ReleaseKeys}
	for _, agreement := range agreements {
		var descriptor wire.Descriptor
		if err := descriptor.UnmarshalVT(agreement.Descriptor.GetEncodedDescriptor()); err != nil {
			return nil, fmt.Errorf("decode descriptor: %w", err)
		}
		for _, company := range agreement.listPartners(&descriptor) {
			if m.manifests[ledger.CompanyID(company)] != nil {
				continue
			}
			index := slices.IndexFunc(manifests, func(manifest *wire.Company) bool { return manifest.GetId() == company })
			if index < 0 {
				return nil, fmt.Errorf("no manifest of company %d, a member of collection %q", company, descriptor.Name)
			}
			m.manifests[ledger.CompanyID(company)] = manifests[index]
			encoded.Companies = append(encoded.Companies, manifests[index])
		}
		agreement.encodeLaterMembers(encoded)
		m.agreements[c.Parameters.ComputeCollectionID(descriptor.Name)] = agreement
		encoded.Collections = append(encoded.Collections, agreement.Descriptor)
		encoded.Approvals = append(encoded.Approvals, agreement.Approvals...)
		encoded.Delegations = append(encoded.Delegations, agreement.Delegations...)
		encoded.Restarts = append(encoded.Restarts, agreement.Restarts...)
		if agreement.LogRetention != nil {
			encoded.LogRetentions = append(encoded.LogRetentions, agreement.LogRetention)
		}
		if agreement.IsAbandoned {
			encoded.AbandonedCollections = append(encoded.AbandonedCollections, descriptor.Name)
		}
	}
	var err error
	if m.Directory, err = ledger.NewDirectory(encoded, env.Suite); err != nil {
		return nil, fmt.Errorf("verify the collections of %q: %w", c.Manifest.Name, err)
	}
	if c.RefusedKeyCount > 0 && m.GetApprovedFormat() >= ledger.Format3 {
		m.lastRefusedKey = c.Manifest.RetiredKeys[c.RefusedKeyCount-1].Key
		m.Directory.RefuseKeys(m.lastRefusedKey)
	}
	for _, collection := range m.Directory.Collections {
		if !collection.HasMember(c.GetID()) {
			return nil, fmt.Errorf("company %q is not a member of collection %q", c.Manifest.Name, collection.Name)
		}
		if err := m.checkDependentsClosed(collection, FindLastMembershipChange(collection)); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// GetAgreement returns the agreement on one of the company's collections.
func (m *Member) GetAgreement(id ledger.CollectionID) Agreement { return m.agreements[id] }

// EncodeOrdererDirectory returns all of the company's collections, with the keys of their voters.
func (m *Member) EncodeOrdererDirectory() *wire.Directory {
	return m.encodeDirectory(m.Directory.Collections, true)
}

// encodeDirectory returns a directory of collections and their members.
func (m *Member) encodeDirectory(collections []*ledger.Collection, isForOrderer bool) *wire.Directory {
	directory := &wire.Directory{Parameters: EncodeParameters(m.Parameters), LastRefusedKey: m.lastRefusedKey, ReleaseKeys: m.ReleaseKeys}
	for _, collection := range collections {
		directory.Collections = append(directory.Collections, m.agreements[collection.ID].Descriptor)
		if isForOrderer {
			directory.Approvals = append(directory.Approvals, m.agreements[collection.ID].listIssuedApprovals()...)
			if collection.IsAbandoned {
				directory.AbandonedCollections = append(directory.AbandonedCollections, collection.Name)
			}
		}
		m.agreements[collection.ID].encodeLaterMembers(directory)
		// Only orderers use these, but a lost company directory may have to recover them from an executor.
		directory.Delegations = append(directory.Delegations, collection.Delegations...)
		directory.Restarts = append(directory.Restarts, collection.Restarts...)
		if collection.LogRetention != nil {
			directory.LogRetentions = append(directory.LogRetentions, collection.LogRetention)
		}
	}
	for _, company := range m.Directory.Companies {
		manifest := m.manifests[company.ID]
		if company.ID != m.GetID() {
			if !slices.ContainsFunc(collections, func(c *ledger.Collection) bool { return c.HasMember(company.ID) }) {
				continue
			}
			if !isForOrderer {
				manifest = &wire.Company{
					Id: manifest.Id, Name: manifest.Name, TlsAuthority: manifest.TlsAuthority, AuthorityKey: manifest.AuthorityKey,
					LaterAuthorities: manifest.LaterAuthorities, FirstTrustedEpoch: manifest.FirstTrustedEpoch,
				}
			}
		}
		directory.Companies = append(directory.Companies, manifest)
	}
	return directory
}

// EncodeParameters is the inverse of ledger.ParseParameters.
func EncodeParameters(p ledger.Parameters) *wire.Parameters {
	return &wire.Parameters{
		ConsortiumId:    p.ConsortiumID,
		ShardCount:      uint32(p.ShardCount),
		OrdererFaults:   uint32(p.OrdererFaults),
		ExecutorFaults:  uint32(p.ExecutorFaults),
		FilterFaults:    uint32(p.FilterFaults),
		CheckpointBytes: p.CheckpointBytes,
	}
}
