package orderer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

func (o *Orderer) isNodeReady() bool {
	return o.anchorFetcher == nil && !slices.ContainsFunc(o.logs, func(l *collectionLog) bool {
		return (!l.isReady() || l.describeRecoveryWait() != "") && !l.isExemptFromReadiness()
	})
}

// describeUnreadyCause says why the orderer's votes would be missing if a peer stopped, or returns "". A quorum of the
// others commits without them, and this orderer learns those blocks, so its height shows none of these causes.
func (o *Orderer) describeUnreadyCause() string {
	switch {
	case o.disk.IsStalled():
		return node.DescribeStalledDisk()
	case o.clockWatch.isSkewed():
		return fmt.Sprintf("its clock differs from those of its cluster by over %s", ledger.MaxClockError)
	}
	for _, l := range o.logs {
		if o.partnerWatch.isCutOff(l) {
			return fmt.Sprintf("it needs connections to the orderers of %s in %s, which its peers have", strings.Join(l.listUnreachablePartners(), ", "), l.collection.Name)
		}
		if l.voter != nil || l.isExemptFromReadiness() {
			continue
		}
		seat := l.directory.ListOrderers(l.committee.GetCluster(l.self.Cluster().Company))
		if len(slices.DeleteFunc(slices.Clone(seat), l.env.IsLinkDown)) <= l.directory.OrdererFaults {
			return fmt.Sprintf("it needs connections to %d orderers of the cluster that holds the seat of %s", l.directory.OrdererFaults+1, l.collection.Name)
		}
	}
	return ""
}

// wasRecentlyReady is isNodeReady for each ping. It keeps a positive result long enough that idle logs add no load.
func (o *Orderer) wasRecentlyReady() bool {
	const lifetimePerLog = 500 * time.Microsecond
	if timing.GetRemaining(time.Duration(len(o.logs))*lifetimePerLog, o.readyAt, o.env.Now()) > 0 {
		return true
	}
	isReady := o.isNodeReady()
	if isReady {
		o.readyAt = o.env.Now()
	}
	return isReady
}

// isExemptFromReadiness is false for a replacement unless the collection is abandoned. Its seat lacks its key until the
// collection starts, so a further replacement could leave the first epoch without a quorum.
func (l *collectionLog) isExemptFromReadiness() bool {
	return l.startWait.isUnstarted() && (l.collection.IsAbandoned || l.isKeyCommitted())
}

func (l *collectionLog) getStatus() node.CollectionStatus {
	status := node.CollectionStatus{
		Name:               l.collection.Name,
		Height:             l.history.delivered.Height,
		Position:           l.history.delivered.GetLastPosition(),
		CheckpointHeight:   l.checkpoints.GetStable().Height,
		Epoch:              l.committee.Epoch,
		ClockSkewSeconds:   int64(l.getClockSkew() / time.Second),
		AuthorityEpoch:     l.history.delivered.GetAuthorityEpochs().Find(l.self.Cluster().Company).GetEpoch(),
		PendingChangeCount: l.offer.countAwaitedChanges(),
		Format:             l.history.delivered.GetFormat(),
		PendingWork:        l.describePendingWork(),
		LacksPartners:      l.lacksPartners(),
		IsClosed:           l.history.delivered.IsClosed(),
		IsClosing:          l.isClosing(),
		RemovedMembers:     l.listRemovedMembers(),
		NeedsFormatToErase: l.allowsPurges() && l.history.delivered.IsClosed() && !l.history.delivered.GetRules().RetainsAfterClosure,
		ErasedPosition:     l.erasure.erasedPosition,
		AddedMembers:       l.listAddedMembers(),
		FirstHeight:        l.store.firstHeight,
		RetentionBlockers:  l.horizon.listBlockers(),
		HoldBlockers:       l.hold.listBlockers(),
		HasInheritedHold:   l.hold.isInherited(),
	}
	switch {
	case l.voter != nil:
		status.Term, status.Leader = consensus.GetTermNumber(l.voter.replica.GetTerm()), l.directory.FormatNodeName(l.getLeader())
		status.WaitingFor, status.MissingFormatApprovals = l.voter.describeWait(), l.voter.changes.listMissingFormatApprovals()
	case l.deliverer.IsAwaitingBodies():
		status.WaitingFor = fmt.Sprintf("batches of block %d from this cluster's other orderers, or \"cordon company restore\" if all have lost them", status.Height+1)
	case !l.catchUp.isCaughtUp():
		status.WaitingFor = "blocks from the cluster that holds this company's seat"
	}
	if status.IsUnstarted = l.isExemptFromReadiness(); status.IsUnstarted {
		status.WaitingFor = "the other members to start it, since their orderers have never answered"
	} else if l.startWait.isUnstarted() {
		status.WaitingFor = "the other members to start it and commit this orderer's key, or an update that lists it as abandoned"
	}
	if names := l.listClosureBlockers(); len(names) > 0 {
		status.WaitingFor = "the closure of " + strings.Join(names, ", ") + ", whose other members could still read this collection"
	}
	if l.lacksMember() {
		status.WaitingFor = "its update, since the collection has gained a member"
	}
	if l.isOutdated() {
		status.WaitingFor = fmt.Sprintf("a recent block from this cluster's other orderers, since the retention has deleted block %d", status.Height+1)
	}
	if l.isAwaitingUpdate {
		status.WaitingFor = "its update, since the company has replaced an orderer"
	}
	if status.WaitingFor == "" {
		status.WaitingFor = l.describeRecoveryWait()
	}
	if status.WaitingFor == "" && l.firewall.window.IsFull() {
		status.WaitingFor = "a checkpoint from this cluster's executors"
	}
	return status
}

func (l *collectionLog) describePendingWork() string {
	if stall := l.readGate.DescribeStall(); stall != "" {
		return stall
	}
	if height, found := l.intake.FindUnansweredBlock(); found {
		return fmt.Sprintf("the replies to block %d from this cluster's filters and executors", height)
	}
	if l.voter == nil && l.mempool.HasUnorderedBatch() {
		// Other shards' batches, and the expiry of its own, must not look like progress.
		return fmt.Sprintf("the cluster that holds this company's seat to order its batches, as it last did in block %d", l.mempool.GetLastOrderedHeight())
	}
	return ""
}

// getClockSkew returns how far the last committed block, or else the last proposal, is
// ahead of this orderer's clock. It returns zero while both are within the limit.
func (l *collectionLog) getClockSkew() time.Duration {
	if offset := l.history.committed.GetClockOffset(l.env.Now()); offset > ledger.MaxClockError {
		return offset
	}
	if l.voter != nil && l.voter.proposalClockOffset.Abs() > ledger.MaxClockError {
		return l.voter.proposalClockOffset
	}
	return 0
}

// describeRecoveryWait says why an orderer that already serves clients still counts against
// its cluster's fault bound, or returns "". It reports ready only in the second case.
func (l *collectionLog) describeRecoveryWait() string {
	switch {
	case l.followerRecovery.getAnnouncement() != nil:
		return "this cluster's other orderers to record its recovery, since this orderer lost its voting record"
	case l.isRecoveringFollower():
		return "a block with its recovery batch, since this orderer lost its voting record"
	case !l.isKeyCommitted() || l.isKeyChangeUnsynced:
		// Until then, an earlier change can give this cluster the seat with the retired key.
		return "the change that retires the key of the orderer that this one replaces"
	case l.voter != nil && l.voter.replica.HasUndecidedCatchUp() && l.collection.DeliversByFinalization(l.history.committed):
		return fmt.Sprintf("the commit of block %d, which may already have receipts", l.history.committed.Height+1)
	case !l.catchUp.isDelivered():
		return fmt.Sprintf("the delivery of block %d", l.history.delivered.Height+1)
	case !l.catchUp.hasCheckpoint():
		return "the stable checkpoint from this cluster's other orderers"
	case l.checkpoints.GetStable().Height < l.checkpoints.Discarded.Height:
		return fmt.Sprintf("this cluster's executors to execute the log again through block %d", l.checkpoints.Discarded.Height)
	case l.store.firstHeight > l.store.horizon:
		return fmt.Sprintf("blocks %d to %d from this cluster's other orderers", l.store.horizon, l.store.firstHeight-1)
	case len(l.store.damagedHeights) > 0:
		return fmt.Sprintf("%d damaged blocks from this cluster's other orderers", len(l.store.damagedHeights))
	case l.laneWait.isWaiting():
		return l.laneWait.describeWait()
	case l.followerRecovery.needsWitnesses():
		return "this cluster's other orderers to confirm that no other disk has superseded this one"
	case !l.catchUp.holders.IsConfirmed():
		return "this cluster's other orderers to confirm that they hold its checkpoint"
	default:
		return ""
	}
}

// isKeyCommitted is false until the log has retired the key of the orderer that this one replaces.
func (l *collectionLog) isKeyCommitted() bool {
	keyGeneration := l.directory.FindCompany(l.self.Cluster().Company).GetKeyGeneration(l.self)
	return l.getGeneration(l.history.committed) >= keyGeneration
}

func (v *voter) describeWait() string {
	wait, history := v.replica.DescribeWait(), v.log.history
	switch {
	case wait != "":
	case v.hasDeferredBlock:
		return "a block of a dependency that the leader's proposal names"
	case history.delivered.Height < history.committed.Height:
		return fmt.Sprintf("this cluster's attestations of block %d", history.delivered.Height+1)
	case v.log.firewall.window.IsFull() && len(v.listCompaniesBlockingQuorum()) == 0:
		return "" // The leader paces its blocks while the executors are late, and the missing checkpoint is the cause.
	case v.log.mempool.HasOrderableBatch():
		wait = "a block from leader " + v.log.directory.FormatNodeName(v.replica.GetLeader())
	default:
		return ""
	}
	if companies := v.listCompaniesBlockingQuorum(); len(companies) > 0 {
		return "a quorum of votes, which lacks the unreachable orderers of " + strings.Join(companies, ", ")
	}
	return wait
}

// listCompaniesBlockingQuorum names the members with a disconnected voter, if the connected ones are no quorum.
func (v *voter) listCompaniesBlockingQuorum() (companies []string) {
	committee := v.log.committee
	connected := committee.NewVoterSet()
	for _, id := range committee.Voters {
		if seat, _ := committee.FindSeat(id); v.log.env.IsLinkDown(id) {
			companies = append(companies, v.log.directory.FormatCompanyName(id.Cluster().Company))
		} else {
			connected.Add(seat, id.Index())
		}
	}
	if committee.IsQuorum(connected) {
		return nil
	}
	return slices.Compact(companies)
}

// lacksPartners reports whether the connected voters are no quorum even with all of this company's, or are none for a recovery.
// A follower has no links to them, so it relies on the reports of f+1 of this company's voters while it catches up.
func (l *collectionLog) lacksPartners() bool {
	if l.voter == nil {
		reporters := slices.DeleteFunc(slices.Clone(l.committee.Voters), func(id ledger.NodeID) bool { return !l.catchUp.lacksPartners[id] })
		return l.catchUp.needsHeights() && len(reporters) > l.directory.OrdererFaults
	}
	return l.voter.replica.IsRecoveryBlocked() || !l.hasQuorumWithout(l.env.IsLinkDown)
}

// hasQuorumWithout reports whether this company's voters have a quorum with those of the current partners that are not missing.
func (l *collectionLog) hasQuorumWithout(isMissing func(ledger.NodeID) bool) bool {
	return l.committee.ContainsQuorum(slices.DeleteFunc(slices.Clone(l.committee.Voters), func(id ledger.NodeID) bool {
		return id.Cluster().Company != l.self.Cluster().Company && (isMissing(id) || l.isFormerMember(id))
	}))
}
