package provision

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// FindLastAddition returns the company's approval of an addition with the highest key epoch in collection, or nil.
func FindLastAddition(collection *ledger.Collection) (last *ledger.Approval) {
	for _, approval := range collection.Approvals {
		if approval.GetAddition() != nil {
			last = approval
		}
	}
	return last
}

// ListUnfinishedAdditions returns wire.NodeConfig.UnfinishedAdditions. It is empty without an approved removal or closure, since
// the logs' holds then suffice, and before the approval of format 4, which introduced them.
func (m *Member) ListUnfinishedAdditions() []string {
	hasChange := func(collection *ledger.Collection) bool { return len(collection.ListMembershipChanges()) > 0 }
	if !m.GetApprovedFormat().GetRules().HasVersionHolds || !slices.ContainsFunc(m.Directory.Collections, hasChange) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.AddingCollections), func(name string) bool {
		return m.Directory.FindCollection(m.Parameters.ComputeCollectionID(name)) != nil
	})
}

// BuildAddition returns the change that adds the company with manifest to collection. Every member computes the same one.
func (m *Member) BuildAddition(collection *ledger.Collection, manifest *wire.Company) (*ledger.Addition, error) {
	company, members, last := ledger.CompanyID(manifest.Id), m.ListRemainingMembers(collection), FindLastMembershipChange(collection)
	epoch := ledger.GetAuthorityEpoch(manifest)
	if epoch > 0 && collection.GetApprovedFormat() < ledger.Format5 {
		return nil, fmt.Errorf("%q has replaced its authority key, so collection %q must first have format %d", manifest.Name, collection.Name, ledger.Format5)
	}
	if approved := FindLastAddition(collection); approved != nil && last == nil && approved.GetAddition().GetCompany() == company && company != m.GetID() {
		repeated := *approved.GetAddition()
		repeated.AuthorityEpoch = epoch // The company may have replaced its key since that approval.
		return &repeated, nil
	}
	// A recovered directory can have a later member whose addition it has not approved.
	isOmitted := slices.ContainsFunc(collection.ListMembershipChanges(), func(change *ledger.MembershipChange) bool { return change.Omits(collection, company) })
	isUnapproved := collection.FindLaterMember(company) != nil && !isOmitted
	switch {
	case len(collection.Committee) == 1:
		return nil, fmt.Errorf("%q is the company's private collection; create a shared one instead", collection.Name)
	case last != nil && last.Closes:
		return nil, fmt.Errorf("%q has closed collection %q", m.Manifest.Name, collection.Name)
	case len(members) == 1:
		return nil, fmt.Errorf("%q is the only remaining member of collection %q; create a shared one instead", m.Manifest.Name, collection.Name)
	case slices.Contains(members, company):
		return nil, fmt.Errorf("%q is already a member of collection %q", manifest.Name, collection.Name)
	case collection.HasMember(company) && !isUnapproved || ledger.NewGenesisHeader(collection).HasRemoved(company):
		return nil, fmt.Errorf("%q was removed from collection %q, and cannot be added again; create a new collection", manifest.Name, collection.Name)
	case collection.Format == ledger.Format1:
		return nil, fmt.Errorf("collection %q started in format 1, and can gain no member; copy its records to a new collection", collection.Name)
	case m.GetApprovedFormat() < ledger.Format3:
		return nil, fmt.Errorf("%q must first approve format %d", m.Manifest.Name, ledger.Format3)
	case len(collection.LaterMembers) >= ledger.MaxAddedMemberCount:
		return nil, fmt.Errorf("collection %q has already gained %d members", collection.Name, ledger.MaxAddedMemberCount)
	}
	shard := int(uint64(collection.ID>>1) % uint64(m.Parameters.ShardCount))
	return &ledger.Addition{Approvers: members, Seat: ledger.BuildSeat(manifest, shard), AuthorityEpoch: epoch}, nil
}

// ApproveAddition is ApproveKeys for the key with which the company with manifest joins a collection.
func (m *Member) ApproveAddition(env Environment, addition *ledger.Addition, manifest *wire.Company, secret *wire.CollectionSecret) (*Member, error) {
	approved, err := m.approveKeys(env, addition.EncodeChange, []*wire.CollectionSecret{secret})
	if err != nil {
		return nil, err
	}
	id := ledger.CollectionID(secret.Collection)
	agreement := approved.agreements[id]
	agreement.LaterMembers = slices.DeleteFunc(slices.Clone(agreement.LaterMembers), func(later *wire.LaterMember) bool { return later.Company == manifest.Id })
	agreement.LaterMembers = append(agreement.LaterMembers, &wire.LaterMember{Collection: secret.Collection, Company: manifest.Id, KeyEpoch: secret.KeyEpoch})
	return approved.replaceAgreement(env, id, agreement, manifest)
}

// replaceAgreement returns the member with agreement on the collection with id. manifests has those of its new partners.
func (m *Member) replaceAgreement(env Environment, id ledger.CollectionID, agreement Agreement, manifests ...*wire.Company) (*Member, error) {
	agreements := []Agreement{agreement}
	for _, collection := range m.Directory.Collections {
		if collection.ID != id {
			agreements = append(agreements, m.agreements[collection.ID])
		}
	}
	return m.Join(env, slices.AppendSeq(slices.Clone(manifests), maps.Values(m.manifests)), agreements)
}

// Invitation is what the earlier members of a collection tell a new one. They all state the same.
type Invitation struct {
	Descriptor *wire.SignedDescriptor `json:"descriptor"`
	// JoinBlock is an encoded header, and StateRoots has the root of each shard's export after that block.
	JoinBlock  []byte        `json:"join_block"`
	StateRoots []ledger.Hash `json:"state_roots"`
}

// IsEqual ignores the signatures on the descriptor.
func (i Invitation) IsEqual(other Invitation) bool {
	return bytes.Equal(i.Descriptor.GetEncodedDescriptor(), other.Descriptor.GetEncodedDescriptor()) &&
		bytes.Equal(i.JoinBlock, other.JoinBlock) && slices.Equal(i.StateRoots, other.StateRoots)
}

// AcceptInvitation returns the member with the collection of invitation. secret is that of the join block's key,
// and manifests has those of the other members.
func (m *Member) AcceptInvitation(env Environment, invitation Invitation, secret *wire.CollectionSecret, manifests []*wire.Company) (*Member, error) {
	id := ledger.CollectionID(secret.GetCollection())
	agreement := Agreement{Descriptor: invitation.Descriptor, JoinPoint: &wire.JoinPoint{Collection: uint64(id), Header: invitation.JoinBlock}}
	var err error
	if agreement.Secret, err = seal.GenerateCollectionSecret(env.Random); err != nil {
		return nil, err
	}
	genesisKey, err := seal.NewCollectionKey(agreement.Secret)
	if err != nil {
		return nil, err
	}
	agreement.JoinPoint.PublicKey, agreement.JoinPoint.GenesisMacs = genesisKey.GetPublicKey(), computeGenesisMACs(genesisKey, invitation.StateRoots)
	membership := agreement.decodeJoinMembership()
	for _, added := range membership.GetAddedMembers() {
		if !slices.Contains(membership.RemovedMembers, added.Company) {
			agreement.LaterMembers = append(agreement.LaterMembers, &wire.LaterMember{Collection: uint64(id), Company: added.Company, KeyEpoch: added.KeyEpoch})
		}
	}
	joined, err := m.replaceAgreement(env, id, agreement, manifests...)
	if err != nil {
		return nil, err
	}
	// Accepting the collection must not approve its format for nodes that may still run an earlier program.
	if format := joined.GetApprovedFormat(); format > max(m.GetApprovedFormat(), ledger.Format3) {
		return nil, fmt.Errorf("the collection has format %d, which %q must first approve; see docs/upgrade.md", format, m.Manifest.Name)
	}
	change := joined.Directory.FindCollection(id).JoinBlock.Change
	if joined, err = joined.approveKeys(env, change.GetAddition().EncodeChange, []*wire.CollectionSecret{secret}); err != nil {
		return nil, err
	}
	if change.GetAddition().GetCompany() != m.GetID() || !bytes.Equal(FindLastAddition(joined.Directory.FindCollection(id)).Encoded, change.Encoded) {
		return nil, fmt.Errorf("the join block does not add %q with the key of epoch %d that it was sent", m.Manifest.Name, secret.KeyEpoch)
	}
	if collection := joined.Directory.FindCollection(id); collection.JoinBlock.IsJoining(m.GetID()) {
		return joined.ApproveChange(env, joined.BuildSeatChange(collection, int(change.GetAddition().Seat.Shard)))
	}
	return joined, nil
}

// decodeJoinMembership returns nil without a well-formed join block. ledger.NewDirectory verifies that block.
func (a Agreement) decodeJoinMembership() *wire.Membership {
	var header wire.Header
	if ledger.DecodeHeaderFields(&header, a.JoinPoint.GetHeader()) != nil {
		return nil
	}
	return header.Membership
}

// listPartners returns the companies whose manifests the agreement needs. It omits those that were removed before this one joined.
func (a Agreement) listPartners(descriptor *wire.Descriptor) (companies []uint32) {
	for _, seat := range descriptor.Committee {
		companies = append(companies, seat.Company)
	}
	for _, later := range a.LaterMembers {
		companies = append(companies, later.Company)
	}
	removed := a.decodeJoinMembership().GetRemovedMembers()
	return slices.DeleteFunc(companies, func(company uint32) bool { return slices.Contains(removed, company) })
}

func (a Agreement) encodeLaterMembers(directory *wire.Directory) {
	if directory.LaterMembers = append(directory.LaterMembers, a.LaterMembers...); a.JoinPoint != nil {
		directory.JoinPoints = append(directory.JoinPoints, a.JoinPoint)
	}
}

// DecodeLaterMembers sets LaterMembers and JoinPoint to those of collection, which was decoded from directory.
func (a *Agreement) DecodeLaterMembers(collection *ledger.Collection, directory *wire.Directory) {
	a.LaterMembers = collection.LaterMembers
	for _, point := range directory.JoinPoints {
		if ledger.CollectionID(point.Collection) == collection.ID {
			a.JoinPoint = point
		}
	}
}
