package ledger

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// A collection reads another only if its header lists that one, and that one's header is open and has all of its ordering
// members. The directory only supplies the candidates, Collection.Supersets. No later change narrows them, and the members
// of a collection agree on each one that its header lists. See docs/internals/membership.md, "Dependents".

// listSeatOwners is ListMembers with the added members that were removed before the directory's company joined.
func (c *Collection) listSeatOwners() []CompanyID {
	owners := c.ListMembers()
	if c.JoinBlock != nil {
		owners = slices.Compact(slices.Sorted(slices.Values(append(owners, c.JoinBlock.listSeatOwners()...))))
	}
	return owners
}

func (c *Collection) listFounders() (founders []CompanyID) {
	for _, seat := range c.Committee {
		founders = append(founders, seat.Company)
	}
	return founders
}

func isStrictSubset(members, others []CompanyID) bool {
	return len(members) < len(others) && !slices.ContainsFunc(members, func(company CompanyID) bool { return !slices.Contains(others, company) })
}

// IsFoundingSubsetOf reports whether ListMembers of other has all members of c's descriptor and more.
// A program of format 3 knows no other superset, and refuses a configuration that approves one.
func (c *Collection) IsFoundingSubsetOf(other *Collection) bool {
	return len(c.Committee) < other.CountMembers() &&
		!slices.ContainsFunc(c.Committee, func(seat ClusterID) bool { return !other.HasMember(seat.Company) })
}

// IsLargerThan reports whether each of members, and some other company, has had a seat in c.
func (c *Collection) IsLargerThan(members []CompanyID) bool {
	return isStrictSubset(members, c.listSeatOwners())
}

// findJoinChange returns the change that added the directory's company, or nil. A client has only that company's approval of it.
func (c *Collection) findJoinChange() *Change {
	if c.JoinBlock != nil {
		return c.JoinBlock.Change
	}
	for _, approval := range c.Approvals {
		if approval.addition != nil && approval.addition.GetCompany() == approval.Company {
			return approval.Change
		}
	}
	return nil
}

// listMemberSets returns the founders of c, the members that added the directory's company, and those that remained after each later removal.
func (c *Collection) listMemberSets() [][]CompanyID {
	sets := [][]CompanyID{c.listFounders()}
	if join := c.findJoinChange(); join != nil {
		sets = append(sets, join.addition.Approvers)
	}
	for _, change := range c.ListMembershipChanges() {
		if !change.Closes {
			sets = append(sets, change.Approvers)
		}
	}
	return sets
}

// isInJoinVector reports whether c's join block lists other. An unrelated collection can have the same name, and so the same ID,
// but shares no earlier member of c.
func (c *Collection) isInJoinVector(other *Collection) bool {
	return c.JoinBlock != nil && slices.Contains(c.JoinBlock.Dependencies, other.ID) && slices.ContainsFunc(c.JoinBlock.Change.addition.Approvers, other.HasMember)
}

// resolveSupersets sets collection.Supersets, and requires that the descriptor lists only those, in ascending order.
// A member of the descriptor is a member of all of them, so it knows them all. A later member may not.
// A superset that was created later is not in the descriptor.
func (d *Directory) resolveSupersets(collection *Collection) error {
	memberSets := collection.listMemberSets()
	for _, other := range d.Collections {
		mayBeLarger := len(memberSets) > 1 || other.JoinBlock != nil
		if other != collection && (collection.IsFoundingSubsetOf(other) || collection.isInJoinVector(other) || mayBeLarger && slices.ContainsFunc(memberSets, other.IsLargerThan)) {
			collection.Supersets = append(collection.Supersets, other.ID)
		}
	}
	for index, id := range collection.Dependencies {
		if !collection.HasSuperset(id) && len(collection.LaterMembers) == 0 || index > 0 && collection.Dependencies[index-1] >= id {
			return fmt.Errorf("dependency %d in the descriptor of %q is out of order, or not one of its strict supersets", index, collection.Name)
		}
	}
	return nil
}

func splitDependencyApprovals(approvals []*wire.ChangeApproval) (ofDependencies, others []*wire.ChangeApproval) {
	for _, approval := range approvals {
		if change := new(wire.Change); change.UnmarshalVTUnsafe(approval.GetChange()) == nil && change.AddedDependency != 0 {
			ofDependencies = append(ofDependencies, approval)
		} else {
			others = append(others, approval)
		}
	}
	return ofDependencies, others
}

// HasApprovedDependency reports whether c started with the dependency at the directory's company, or that company has approved it.
// The log lists no other one, since it needs every member's approval.
func (c *Collection) HasApprovedDependency(id CollectionID) bool {
	_, isInDescriptor := c.FindDependency(id)
	return isInDescriptor || c.JoinBlock != nil && slices.Contains(c.JoinBlock.Dependencies, id) ||
		slices.ContainsFunc(c.Approvals, func(approval *Approval) bool { return approval.AddedDependency == uint64(id) })
}

// HasRemoved reports whether company was removed before the directory's company joined, or that company has approved its removal.
func (c *Collection) HasRemoved(company CompanyID) bool {
	if join := c.findJoinChange(); join != nil && c.FindLaterMember(company).GetKeyEpoch() < join.KeyEpoch && !slices.Contains(join.addition.Approvers, company) {
		return slices.Contains(c.listSeatOwners(), company)
	}
	return c.HasMember(company) &&
		slices.ContainsFunc(c.ListMembershipChanges(), func(change *MembershipChange) bool { return !change.Closes && change.Omits(c, company) })
}

// HasRemainingMember is HasMember without the companies for which HasRemoved holds.
func (c *Collection) HasRemainingMember(company CompanyID) bool {
	return c.HasMember(company) && !c.HasRemoved(company)
}

// IsSharedBy reports whether this block is open, and each of members has it.
func (h *Header) IsSharedBy(members []CompanyID) bool {
	return !h.IsClosed() && !slices.ContainsFunc(members, func(company CompanyID) bool { return !h.HasMember(company) })
}

// IsInheritedEntry reports whether a join block of the directory's company names the block of id at height.
// The company may lack that block for good, and no block that it executes reads it.
func (d *Directory) IsInheritedEntry(id CollectionID, height uint64) bool {
	return slices.ContainsFunc(d.Collections, func(c *Collection) bool { return c.HasJoinEntry(id, height) })
}

// HasJoinEntry is Directory.IsInheritedEntry for the join block of c.
func (c *Collection) HasJoinEntry(id CollectionID, height uint64) bool {
	if c.JoinBlock == nil {
		return false
	}
	index, found := c.JoinBlock.FindDependency(id)
	return found && c.JoinBlock.DependencyHeights[index] == height
}
