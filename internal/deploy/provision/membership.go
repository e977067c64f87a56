package provision

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// FindLastMembershipChange returns the last one that the company has approved in collection since its last addition, or nil.
// Each has fewer approvers than the one before, or closes the collection.
func FindLastMembershipChange(collection *ledger.Collection) (last *ledger.MembershipChange) {
	addition := FindLastAddition(collection)
	for _, approval := range collection.Approvals {
		change := approval.GetMembership()
		if change == nil || !change.Closes && addition != nil && approval.KeyEpoch < addition.KeyEpoch {
			continue
		}
		if last == nil || len(change.Approvers) < len(last.Approvers) || len(change.Approvers) == len(last.Approvers) && change.Closes {
			last = change
		}
	}
	return last
}

// ListRemainingMembers returns the companies with which this one shares collection once the log has its approvals, itself included.
func (m *Member) ListRemainingMembers(collection *ledger.Collection) []ledger.CompanyID {
	switch last := FindLastMembershipChange(collection); {
	case last == nil && FindLastAddition(collection) != nil:
		addition := FindLastAddition(collection).GetAddition()
		return slices.Sorted(slices.Values(append(slices.Clip(addition.Approvers), addition.GetCompany())))
	case last == nil:
		return ledger.NewGenesisHeader(collection).ListOrderingMembers(m.GetID())
	case last.Closes:
		return []ledger.CompanyID{m.GetID()}
	default:
		return last.Approvers
	}
}

// BuildMembershipChange returns the change that removes omitted from collection, or that closes it without them.
// It also omits every company that an earlier change has, which keeps the sets of approvers nested.
func (m *Member) BuildMembershipChange(collection *ledger.Collection, omitted []ledger.CompanyID, closes bool) (*ledger.MembershipChange, error) {
	members, last := m.ListRemainingMembers(collection), FindLastMembershipChange(collection)
	if last != nil && last.Closes {
		members = last.Approvers
	}
	change := &ledger.MembershipChange{Closes: closes}
	change.Approvers = slices.DeleteFunc(slices.Clone(members), func(company ledger.CompanyID) bool { return slices.Contains(omitted, company) })
	switch {
	case change.IsEqual(last):
	case m.GetApprovedFormat() < ledger.Format3 || !collection.IsFormatApproved():
		return nil, fmt.Errorf("%q must first approve format %d, and collection %q must have left format 1", m.Manifest.Name, ledger.Format3, collection.Name)
	case len(collection.Committee) == 1:
		return nil, fmt.Errorf("%q is the company's private collection", collection.Name)
	case !change.HasApprover(m.GetID()):
		return nil, fmt.Errorf(`%q cannot omit itself; to leave, run "cordon collection close --alone"`, m.Manifest.Name)
	case !closes && last != nil && last.Closes:
		return nil, fmt.Errorf("%q has closed collection %q", m.Manifest.Name, collection.Name)
	case !closes && 2*len(change.Approvers) <= len(members):
		return nil, fmt.Errorf("only a majority can continue collection %q, and %d of its %d members would remain; "+
			"close it instead, and copy its records to a collection of the remaining members", collection.Name, len(change.Approvers), len(members))
	}
	return change, m.checkDependentsClosed(collection, change)
}

// ErrOpenDependent ends the error for a dependent whose quorum could read a collection that the company has left.
var ErrOpenDependent = errors.New("whose other members could still read the first")

// checkDependentsClosed accepts a nil change.
func (m *Member) checkDependentsClosed(collection *ledger.Collection, change *ledger.MembershipChange) error {
	if change == nil {
		return nil
	}
	dependents, _ := consensus.ListDependentsToClose(m.Directory, collection, change)
	for _, dependent := range dependents {
		if last := FindLastMembershipChange(dependent); last == nil || !last.Closes {
			return fmt.Errorf("%q cannot both leave collection %q and keep %q open, %w",
				m.Manifest.Name, collection.Name, dependent.Name, ErrOpenDependent)
		}
	}
	return nil
}

// ListOpenCycle returns the other collections whose closure must be approved with closure, since they and collection can read each other.
func (m *Member) ListOpenCycle(collection *ledger.Collection, closure *ledger.MembershipChange) []*ledger.Collection {
	_, cycle := consensus.ListDependentsToClose(m.Directory, collection, closure)
	return slices.DeleteFunc(cycle, func(other *ledger.Collection) bool {
		last := FindLastMembershipChange(other)
		return other == collection || last != nil && last.Closes
	})
}

// BuildClosures returns a closure without omitted for each of collections. It refuses a closure that would stay pending for another one.
func (m *Member) BuildClosures(collections []*ledger.Collection, omitted []ledger.CompanyID) (closures []*ledger.MembershipChange, _ error) {
	for _, collection := range collections {
		closure, err := m.BuildMembershipChange(collection, omitted, true)
		if err != nil {
			return nil, err
		}
		for _, other := range m.ListOpenCycle(collection, closure) {
			if !slices.Contains(collections, other) {
				return nil, fmt.Errorf("%q cannot both leave collection %q and keep %q open, %w; they can read each other, so pass the second to --together",
					m.Manifest.Name, collection.Name, other.Name, ErrOpenDependent)
			}
		}
		closures = append(closures, closure)
	}
	return closures, nil
}

// ApproveRemoval is ApproveKeys for the key with which the approvers of removal continue the collection.
func (m *Member) ApproveRemoval(env Environment, removal *ledger.MembershipChange, secret *wire.CollectionSecret) (*Member, error) {
	return m.approveKeys(env, removal.EncodeChange, []*wire.CollectionSecret{secret})
}

// CheckRemovalsOfNewcomer refuses, before format 4, to add a company to collection that was removed from one of its dependencies.
// The join block could name a block which that company never gets, and collection could then neither be read nor adopt a dependency.
func (m *Member) CheckRemovalsOfNewcomer(collection *ledger.Collection, manifest *wire.Company) error {
	company := ledger.CompanyID(manifest.Id)
	if collection.HasMember(company) || collection.GetApprovedFormat().GetRules().CopiesUnsharedEntries {
		return nil
	}
	for _, id := range collection.Supersets {
		if dependency := m.Directory.FindCollection(id); collection.HasApprovedDependency(id) && dependency.HasRemoved(company) {
			return fmt.Errorf("%q was removed from %q, which %q reads; every member must approve format %d before it can be added",
				manifest.Name, dependency.Name, collection.Name, ledger.Format4)
		}
	}
	return nil
}
