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

// ListDependencyChanges returns a change for each strict superset that a collection's descriptor lacks, unless it is approved
// or lacks a later member of that collection.
func (m *Member) ListDependencyChanges() (changes []*wire.Change) {
	for _, collection := range m.Directory.Collections {
		for _, id := range collection.Supersets {
			isApproved := slices.ContainsFunc(collection.Approvals, func(approval *ledger.Approval) bool { return approval.AddedDependency == uint64(id) })
			if _, found := collection.FindDependency(id); !found && !isApproved && m.hasLaterMembersOf(m.Directory.FindCollection(id), collection) {
				changes = append(changes, &wire.Change{Collection: uint64(collection.ID), AddedDependency: uint64(id)})
			}
		}
	}
	return changes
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

// listFormatApprovals returns the only approvals that filters and executors store. From then on they may write what
// an earlier program cannot read, and that program refuses their configurations.
func (m *Member) listFormatApprovals() (approvals []*wire.ChangeApproval) {
	for _, collection := range m.Directory.Collections {
		for _, approval := range collection.Approvals {
			if approval.IsFormatChange() {
				approvals = append(approvals, approval.Encode())
			}
		}
	}
	return approvals
}
