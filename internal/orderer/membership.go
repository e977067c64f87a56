package orderer

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// isFormerMember reports whether peer belongs to a company with which this log exchanges no messages, since it was removed or is not added yet.
//
// A company that leaves a collection which can continue without it stops listening as soon as it has approved that, unless needsBlocksToLeave.
// An orderer that recovers a lost disk would otherwise follow the others' log past its own company's last block.
func (l *collectionLog) isFormerMember(peer ledger.NodeID) bool {
	company := peer.Cluster().Company
	if !slices.Contains(l.committee.Members, company) {
		return l.collection.HasMember(company)
	}
	return slices.ContainsFunc(l.membershipChanges, func(change *ledger.MembershipChange) bool {
		return change.Omits(l.collection, company) && change.Closes && l.committee.CanContinueWithout(change) && !l.needsBlocksToLeave(change)
	})
}

// isWithheld reports whether message may not pass between peer and a recovering orderer, because an approved change omits peer.
// That orderer may already hold batches from after the change, although its log lacks it. A voter exchanges the other
// messages while its own cluster is still in its epoch: the change is then pending, or only an omitted member has the blocks before an addition.
func (l *collectionLog) isWithheld(peer ledger.NodeID, message *wire.Message, isOutgoing bool) bool {
	disclosesBatches := message.GetBatchFetch() != nil || message.GetBatchRequest() != nil
	if isOutgoing {
		disclosesBatches = message.GetBatches() != nil
	}
	return len(l.membershipChanges) > 0 && (disclosesBatches || l.voter == nil || !l.isClusterInEpoch()) && l.isRecovering() &&
		slices.ContainsFunc(l.membershipChanges, func(change *ledger.MembershipChange) bool { return change.Omits(l.collection, peer.Cluster().Company) })
}

// noteEpochStatus takes each status of the current epoch.
func (l *collectionLog) noteEpochStatus(from ledger.NodeID, status *wire.Status) {
	if status != nil && from.Cluster() == l.self.Cluster() {
		if l.epochPeers &^= 1 << from.Index(); !status.Ended {
			l.epochPeers |= 1 << from.Index()
		}
	}
}

// isClusterInEpoch reports whether an honest orderer of this cluster has stated that the current epoch continues, if the cluster has other ones.
func (l *collectionLog) isClusterInEpoch() bool {
	return len(l.clusterPeers) == 0 || countBits(l.epochPeers) > l.directory.OrdererFaults
}

// needsBlocksToLeave holds at a voter that cannot start the closure yet, since a dependent may name blocks that only the other
// members have. It has sent no report for change, and so is like a voter that gets its update later.
func (l *collectionLog) needsBlocksToLeave(change *ledger.MembershipChange) bool {
	return l.voter != nil && !l.isRecovering() && l.voter.replica.GetMembershipChange() == nil && l.awaitsDependentClosure(change)
}

// isArchiveQuery reports whether message asks for an ended epoch in which the company of peer was a member. A former
// member has no other source of the blocks that it has missed, and its other collections may name them.
func (l *collectionLog) isArchiveQuery(peer ledger.NodeID, message *wire.Message) bool {
	company := peer.Cluster().Company
	isQuery := (message.GetStatus() != nil || message.GetBlockRequest() != nil) && l.findArchive(message.Epoch) != nil
	// The mempool selects the batches of those epochs.
	isFetch := message.GetFetchControl() != nil || message.GetBatchFetch() != nil && !slices.Contains(l.committee.Members, company)
	// A member that was omitted before it started could not execute the reads in those blocks, since its hold has ended.
	return peer.Role() == ledger.RoleOrderer && !l.started.isLate[company] && slices.ContainsFunc(l.pastEpochs, func(epoch pastEpoch) bool {
		return slices.Contains(epoch.committee.Members, company) && (isQuery && epoch.committee.Epoch == message.Epoch || isFetch)
	})
}

// sharesDependent reports whether company orders a log here that lists this one.
func (l *collectionLog) sharesDependent(company ledger.CompanyID) bool {
	return !l.started.isLate[company] && slices.ContainsFunc(l.dependents, func(dependent *collectionLog) bool {
		return slices.Contains(dependent.committee.Members, company) && slices.Contains(dependent.history.committed.Dependencies, l.collection.ID)
	})
}

// isExcludedPeer also holds for a member that the log has added, until an update gives this orderer that member's manifest.
func (l *collectionLog) isExcludedPeer(peer ledger.NodeID) bool {
	return l.isFormerMember(peer) || !l.collection.HasMember(peer.Cluster().Company)
}

// memberEnv is the Env of a shared log. It sends nothing to the peers for which isExcludedPeer or isWithheld holds.
type memberEnv struct {
	node.Env
	log *collectionLog
}

func (e memberEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	isExcluded := func(peer ledger.NodeID) bool {
		return e.log.isExcludedPeer(peer) || e.log.isWithheld(peer, message, true)
	}
	if slices.ContainsFunc(to, isExcluded) {
		to = slices.DeleteFunc(slices.Clone(to), isExcluded)
	}
	e.Env.Send(message, to...)
}

// lacksMember reports whether the log has added a member that this orderer gets only with its next update.
func (l *collectionLog) lacksMember() bool { return !l.collection.KnowsMembers(l.history.committed) }

// isExcused reports whether cause is due to a message or a batch of a member that this orderer lacks, and so is no misbehavior.
func (o *Orderer) isExcused(cause error) bool {
	return errors.Is(cause, ledger.ErrUnknownMember) && slices.ContainsFunc(o.logs, (*collectionLog).lacksMember)
}

// isReadableBy reports whether a dependent that members order may still raise its position of this log.
//
// The approval of a change suffices to end that. The change can commit blocks that only its approvers share, and a
// follower delivers those before it learns of the change.
func (l *collectionLog) isReadableBy(members []ledger.CompanyID) bool {
	return l.history.committed.IsSharedBy(members) && !slices.ContainsFunc(l.membershipChanges, func(change *ledger.MembershipChange) bool {
		return slices.ContainsFunc(members, func(member ledger.CompanyID) bool { return change.Omits(l.collection, member) })
	})
}

// awaitsDependentClosure accepts a nil change.
func (l *collectionLog) awaitsDependentClosure(change *ledger.MembershipChange) bool {
	return change != nil && len(l.listAwaitedDependents(change)) > 0
}

// listAwaitedDependents returns the collections that keep change from starting. Collections that read each other cannot close one
// after the other. They close together, once the company has approved all of their closures and holds every block that they name.
func (l *collectionLog) listAwaitedDependents(change *ledger.MembershipChange) []*ledger.Collection {
	dependents, cycle := consensus.ListDependentsToClose(l.directory, l.collection, change)
	dependents = slices.DeleteFunc(dependents, func(dependent *ledger.Collection) bool { return l.frontiers.IsClosureUsable(dependent.ID) })
	for _, collection := range cycle {
		if log := l.logByID[collection.ID]; !log.hasApprovedClosure() || !l.frontiers.IsUsable(log.history.committed) {
			dependents = append(dependents, collection)
		}
	}
	return dependents
}

// listClosureBlockers names the other open collections for which an approved closure waits.
func (l *collectionLog) listClosureBlockers() (names []string) {
	if !l.isClosing() {
		return nil
	}
	for _, change := range l.membershipChanges {
		for _, dependent := range l.listAwaitedDependents(change) {
			if dependent != l.collection && !l.logByID[dependent.ID].history.committed.IsClosed() {
				names = append(names, dependent.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (l *collectionLog) hasApprovedClosure() bool {
	return slices.ContainsFunc(l.membershipChanges, func(change *ledger.MembershipChange) bool { return change.Closes })
}

func (l *collectionLog) isClosing() bool {
	return !l.history.delivered.IsClosed() && l.hasApprovedClosure()
}

func (l *collectionLog) listRemovedMembers() (names []string) {
	for _, company := range l.history.delivered.Membership.GetRemovedMembers() {
		if removed := l.directory.FindCompany(ledger.CompanyID(company)); removed != nil {
			names = append(names, removed.Name)
		}
	}
	return names
}

func (l *collectionLog) listAddedMembers() (names []string) {
	for _, member := range l.directory.ListAddedMembers(l.history.delivered) {
		names = append(names, member.Name)
	}
	return names
}

// listFormerPeers names the orderers of the companies with which this one no longer orders any collection.
func (o *Orderer) listFormerPeers() (names []string) {
	for _, company := range o.directory.Companies {
		if slices.ContainsFunc(o.logs, func(l *collectionLog) bool { return slices.Contains(l.committee.Members, company.ID) }) {
			continue
		}
		for shard := range o.directory.ShardCount {
			for _, peer := range o.directory.ListOrderers(ledger.ClusterID{Company: company.ID, Shard: shard}) {
				names = append(names, o.directory.FormatNodeName(peer))
			}
		}
	}
	return names
}

func (a logAdapter) HasApprovedClosure() bool { return a.log.hasApprovedClosure() }
