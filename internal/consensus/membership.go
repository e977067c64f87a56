package consensus

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A change of membership cannot rely on the members that it omits, so its approvers order it in terms of their own.
// The high bits of a term's number are its tier. Tier 0 has the ordinary terms, and each higher one belongs to one
// change, whose approvers are its quorum. The voting rules are the same in all tiers.
// See docs/internals/membership.md, "Changes of membership".

// tierShift is the number of bits of a term below its tier.
const tierShift = 29

// ErrUnknownTier is no misbehavior: the sender may have had its update first.
var ErrUnknownTier = errors.New("certificate is for a change of membership that this node's configuration lacks")

func getTier(term uint64) uint64 { return GetTermNumber(term) >> tierShift }

// getEntryTerm returns the lowest term of term's tier. It has no leader and no reports. A voter leaves it once a
// quorum has complained, and so has stopped voting in the lower tiers.
func getEntryTerm(term uint64) uint64 { return term >> tierShift << tierShift }

// getTier increases as the approvers become fewer. Those of a company's successive changes are nested.
func (c *Committee) getTier(change *ledger.MembershipChange) uint64 {
	tier := 2*uint64(c.countSeats()-len(change.Approvers)) + 1
	if change.Closes {
		tier++
	}
	return tier
}

// findMembershipChange returns the change of term's tier, or nil if this company has approved none.
func (c *Committee) findMembershipChange(term uint64) *ledger.MembershipChange {
	if getTier(term) == 0 {
		return nil
	}
	for _, change := range c.collection.ListMembershipChanges() {
		if c.isOrderable(change) && c.getTier(change) == getTier(term) {
			return change
		}
	}
	return nil
}

// isOrderable reports whether every approver of change has a seat, and no later addition has superseded it.
func (c *Committee) isOrderable(change *ledger.MembershipChange) bool {
	return !change.IsSupersededAt(c.Genesis) &&
		!slices.ContainsFunc(change.Approvers, func(company ledger.CompanyID) bool { return !slices.Contains(c.Members, company) })
}

// CanContinueWithout reports whether the members that have no part in change are a quorum.
func (c *Committee) CanContinueWithout(change *ledger.MembershipChange) bool {
	return c.isQuorumOfSeats(func(seat int) bool { return !change.HasApprover(c.Members[seat]) })
}

// ListDependentsToClose returns the collections that must be closed before change closes collection. The approvers of a change
// that leaves a quorum behind may commit other last blocks than it does, and these dependents could name that quorum's
// blocks without them. The directory's member counts give a superset of those that matter after a removal.
//
// After additions, collections can depend on each other. cycle then has all of them, including collection, and dependents has none of them.
func ListDependentsToClose(directory *ledger.Directory, collection *ledger.Collection, change *ledger.MembershipChange) (dependents, cycle []*ledger.Collection) {
	if memberCount := collection.CountMembers(); !change.Closes || memberCount-len(change.Approvers) < CountQuorumClusters(memberCount) {
		return nil, nil
	}
	reachable := listTransitiveDependents(directory, collection)
	if slices.Contains(reachable, collection) {
		cycle = slices.DeleteFunc(reachable, func(other *ledger.Collection) bool {
			return !slices.Contains(listTransitiveDependents(directory, other), collection)
		})
	}
	return slices.DeleteFunc(listLargeDependents(directory, collection), func(other *ledger.Collection) bool { return slices.Contains(cycle, other) }), cycle
}

// listLargeDependents returns the collections that may read collection, and whose quorum can omit a member.
func listLargeDependents(directory *ledger.Directory, collection *ledger.Collection) []*ledger.Collection {
	return slices.DeleteFunc(slices.Clone(directory.Collections), func(other *ledger.Collection) bool {
		return !other.HasSuperset(collection.ID) || CountQuorumClusters(other.CountMembers()) == other.CountMembers() ||
			!other.IsFoundingSubsetOf(collection) && !other.HasApprovedDependency(collection.ID)
	})
}

func listTransitiveDependents(directory *ledger.Directory, collection *ledger.Collection) []*ledger.Collection {
	found := listLargeDependents(directory, collection)
	for index := 0; index < len(found); index++ {
		for _, dependent := range listLargeDependents(directory, found[index]) {
			if !slices.Contains(found, dependent) {
				found = append(found, dependent)
			}
		}
	}
	return found
}

// isQuorumIn is IsQuorum for any term. Above tier 0 only the approvers count, and all of them together suffice.
func (c *Committee) isQuorumIn(term uint64, set VoterSet) bool {
	change := c.findMembershipChange(term)
	if change == nil {
		return getTier(term) == 0 && c.IsQuorum(set)
	}
	clusterCount := 0
	for seat := range set {
		if c.hasClusterVoted(set, seat) && change.HasApprover(c.Members[seat]) {
			clusterCount++
		}
	}
	return clusterCount >= min(len(change.Approvers), CountQuorumClusters(c.countSeats()))
}

// needsEveryReport is true in a term whose approvers the other members can do without. A single one of the approvers'
// voters may then know of a commit.
func (c *Committee) needsEveryReport(term uint64) bool {
	change := c.findMembershipChange(term)
	return change != nil && c.CanContinueWithout(change)
}

// isReportQuorum reports whether the reports of reporters suffice to open term. A replaced orderer can sign none.
func (r *Replica) isReportQuorum(term uint64, reporters VoterSet) bool {
	isMissing := func(voter ledger.NodeID) bool {
		seat, _ := r.committee.FindSeat(voter)
		company := r.Directory.FindCompany(voter.Cluster().Company)
		return r.committee.findMembershipChange(term).HasApprover(voter.Cluster().Company) && !reporters.contains(seat, voter.Index()) &&
			company.GetKeyGeneration(voter) <= r.committee.seats[seat].Generation
	}
	return r.committee.isQuorumIn(term, reporters) && (!r.committee.needsEveryReport(term) || !slices.ContainsFunc(r.committee.Voters, isMissing))
}

// canReport includes a voter that has lost its votes if every report is needed, since the others cover those votes.
func (r *Replica) canReport() bool {
	return r.hasLeader() && (r.IsVoting() || r.joining.hasKey && r.joining.isCaughtUp && r.committee.needsEveryReport(r.rules.Term))
}

// containsQuorum reports whether the voters among ids are a quorum of the ordinary terms or of the current one.
// The ordinary terms no longer concern a voter whose company they do not need.
func (r *Replica) containsQuorum(ids []ledger.NodeID) bool {
	set := r.committee.collectVoters(ids)
	return r.committee.IsQuorum(set) && !r.committee.needsEveryReport(r.rules.Term) || r.committee.isQuorumIn(r.rules.Term, set)
}

// StartMembershipChange ends this voter's part in the ordinary terms of the epoch, and in those of changes with
// more approvers. It does nothing unless the configuration has the company's approval of change.
func (r *Replica) StartMembershipChange(change *ledger.MembershipChange) {
	term := getEntryTerm(r.committee.GetFirstTerm()) | r.committee.getTier(change)<<tierShift
	if !r.hasEnded && change.IsEqual(r.committee.findMembershipChange(term)) {
		r.enterTerm(term)
	}
}

// GetMembershipChange returns the only change that the current term may order, or nil in an ordinary term.
func (r *Replica) GetMembershipChange() *ledger.MembershipChange {
	return r.committee.findMembershipChange(r.rules.Term)
}

// hasLeader is false in an entry term, and in a term that falls to a member which is no approver.
func (r *Replica) hasLeader() bool {
	change := r.GetMembershipChange()
	return change == nil || r.rules.Term != getEntryTerm(r.rules.Term) && change.HasApprover(r.GetLeader().Cluster().Company)
}

// ignoresOrdinaryCommits is true once the voter may have reported for a change that the other members can outlast.
// Its report then bounds what it commits.
func (r *Replica) ignoresOrdinaryCommits() bool {
	return r.committee.needsEveryReport(r.rules.Term) && r.rules.Term != getEntryTerm(r.rules.Term)
}

// checkMembershipChange requires that a block has the change of its term's tier, unless it follows the end of the epoch.
func (r *Replica) checkMembershipChange(header, parent *ledger.Header) error {
	if !header.Change.GetMembership().IsEqual(r.GetMembershipChange()) && !HasEpochEnd(r.listChain(parent.Hash[:])) {
		return fmt.Errorf("block %d and its term belong to different changes of membership", header.Height)
	}
	return nil
}

// send omits the voters that have no part in the current term.
func (r *Replica) send(message *wire.Message, to ...ledger.NodeID) {
	if change := r.GetMembershipChange(); change != nil {
		to = slices.DeleteFunc(slices.Clone(to), func(id ledger.NodeID) bool { return !change.HasApprover(id.Cluster().Company) })
	}
	r.participant.send(message, to...)
}
