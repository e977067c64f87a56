package provision

import (
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ApproveChange returns the member with its approval of each of changes in the agreement on that change's collection.
// Orderers offer it to the committee once they have the new member's directory.
func (m *Member) ApproveChange(env Environment, changes ...*wire.Change) (*Member, error) {
	authority, err := env.Suite.NewSigner(m.AuthoritySeed)
	if err != nil {
		return nil, fmt.Errorf("authority key of %q: %w", m.Manifest.Name, err)
	}
	agreementsByID := maps.Clone(m.agreements)
	for _, change := range changes {
		collection := m.Directory.FindCollection(ledger.CollectionID(change.Collection))
		if collection == nil {
			return nil, fmt.Errorf("company %q has no collection with ID %d", m.Manifest.Name, change.Collection)
		}
		approval := &wire.ChangeApproval{Change: wire.Encode(change), Company: uint32(m.GetID())}
		approval.Signature = authority.Sign(collection.FrameChange(approval.Change))
		agreement := agreementsByID[collection.ID]
		if !slices.ContainsFunc(agreement.Approvals, func(held *wire.ChangeApproval) bool { return slices.Equal(held.Change, approval.Change) }) {
			// A new seat supersedes the earlier one, whether or not the log has that.
			agreement.Approvals = append(slices.DeleteFunc(slices.Clone(agreement.Approvals), func(held *wire.ChangeApproval) bool {
				parsed, err := ledger.ParseChange(held.Change)
				return err == nil && change.Seat != nil && parsed.Seat != nil
			}), approval)
		}
		agreementsByID[collection.ID] = agreement
	}
	var agreements []Agreement
	for _, collection := range m.Directory.Collections {
		agreements = append(agreements, agreementsByID[collection.ID])
	}
	return m.Join(env, slices.Collect(maps.Values(m.manifests)), agreements)
}

// ListDependencyChanges returns a change for each superset that a collection lacks and can read, unless it is approved.
func (m *Member) ListDependencyChanges() (changes []*wire.Change) {
	for _, collection := range m.Directory.Collections {
		for _, id := range collection.Supersets {
			if !collection.HasApprovedDependency(id) && m.canAdopt(collection, m.Directory.FindCollection(id)) {
				changes = append(changes, &wire.Change{Collection: uint64(collection.ID), AddedDependency: uint64(id)})
			}
		}
	}
	return changes
}

// canAdopt gives the same result at each remaining member of collection, once all have approved the same changes.
func (m *Member) canAdopt(collection, superset *ledger.Collection) bool {
	members, supersetMembers := m.ListRemainingMembers(collection), m.ListRemainingMembers(superset)
	if slices.ContainsFunc(members, func(company ledger.CompanyID) bool { return !slices.Contains(supersetMembers, company) }) {
		return false
	}
	// A node finds any other superset through the approval of a removal, which must not be withheld.
	return collection.IsFoundingSubsetOf(superset) || collection.GetApprovedFormat().GetRules().AdoptsAfterRemoval &&
		len(m.agreements[collection.ID].WithheldKeyEpochs) == 0 && superset.IsLargerThan(members)
}

// listMembershipApprovals returns the issued approvals of the removals from collections, and of their closures.
func (m *Member) listMembershipApprovals(collections []*ledger.Collection) (approvals []*wire.ChangeApproval) {
	for _, collection := range collections {
		for _, approval := range collection.Approvals {
			if approval.GetMembership() != nil && !slices.Contains(m.agreements[collection.ID].WithheldKeyEpochs, approval.KeyEpoch) {
				approvals = append(approvals, approval.Encode())
			}
		}
	}
	return approvals
}

// GetApprovedFormat returns the highest format that the company has approved for any collection.
func (m *Member) GetApprovedFormat() ledger.Format { return m.Directory.GetApprovedFormat() }

// ListFormatChanges returns the changes that the collections lack up to format. It omits a collection that still
// needs the key rotation with which it leaves format 1.
func (m *Member) ListFormatChanges(format ledger.Format) (changes []*wire.Change) {
	for _, collection := range m.Directory.Collections {
		for next := collection.GetApprovedFormat() + 1; next <= format && collection.IsFormatApproved(); next++ {
			changes = append(changes, ledger.NewFormatChange(collection.ID, next))
		}
	}
	return changes
}

// listFormatApprovals returns the approvals that filters and executors store. From then on they may write what an earlier program
// cannot read, and that program refuses their configurations. From format 4 they also need the removals and closures, for their supersets and their pruning.
func (m *Member) listFormatApprovals() (approvals []*wire.ChangeApproval) {
	for _, collection := range m.Directory.Collections {
		for _, approval := range collection.Approvals {
			if approval.IsFormatChange() {
				approvals = append(approvals, approval.Encode())
			}
		}
	}
	if m.GetApprovedFormat().GetRules().AdoptsAfterRemoval {
		approvals = append(approvals, m.listMembershipApprovals(m.Directory.Collections)...)
	}
	return approvals
}
