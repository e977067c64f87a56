package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
)

// A former member must execute the blocks of this log that its other collections name, so it holds back the horizon until it has them.

// awaitedMember is a company for which an orderer releases no further block.
type awaitedMember struct {
	company ledger.CompanyID
	// archive is that of its last epoch, or nil until the change that omits it has committed.
	archive *consensus.Archive
}

// listAwaitedMembers includes the members that an approved change will omit. Otherwise the statuses from before
// that change would raise the horizon as soon as it commits.
func (l *collectionLog) listAwaitedMembers() (awaited []awaitedMember) {
	for index, epoch := range l.pastEpochs {
		if epoch.archive == nil || epoch.endHeight <= l.store.horizon {
			continue
		}
		next := l.committee
		if index+1 < len(l.pastEpochs) {
			next = l.pastEpochs[index+1].committee
		}
		for _, company := range epoch.committee.Members {
			if !slices.Contains(next.Members, company) && l.canBeReadWithout(company) && epoch.archive.IsNeededBy(company, l.store.horizon) {
				awaited = append(awaited, awaitedMember{company, epoch.archive})
			}
		}
	}
	for _, company := range l.committee.Members {
		isLeaving := func(change *ledger.MembershipChange) bool {
			return change.Closes || change.Omits(l.collection, company)
		}
		if l.voter != nil && company != l.self.Cluster().Company && slices.ContainsFunc(l.membershipChanges, isLeaving) && l.canBeReadWithout(company) {
			awaited = append(awaited, awaitedMember{company: company})
		}
	}
	return awaited
}

// canBeReadWithout reports whether company orders a dependent that may have committed a read of this log without its votes.
// A dependent that has yet to adopt this log counts too, since it can name a block whose vector does.
func (l *collectionLog) canBeReadWithout(company ledger.CompanyID) bool {
	return !l.started.isLate[company] && l.collection.HasMember(company) && slices.ContainsFunc(l.dependents, func(dependent *collectionLog) bool {
		seatCount := len(dependent.history.committed.ListMembers()) + len(dependent.history.committed.Membership.GetRemovedMembers())
		return slices.Contains(dependent.committee.Members, company) && consensus.CountQuorumClusters(seatCount) < seatCount
	})
}

// requestFormerMemberStatuses reports whether any member is awaited.
func (l *collectionLog) requestFormerMemberStatuses() bool {
	awaited := l.listAwaitedMembers()
	for _, member := range awaited {
		if member.archive != nil {
			member.archive.RequestStatuses(member.company, l.store.horizon)
		}
	}
	return len(awaited) > 0
}
