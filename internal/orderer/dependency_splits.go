package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Members that a dependency has omitted could read their last position of it for ever, if they can be this log's quorum. Its approvers
// could then erase nothing. Their voters therefore offer the signed change as a split. Each voter that has verified a split offers it too,
// and it is ready once a quorum does. See docs/internals/membership.md, "Dependents".

// listOwnSplits returns the splits that the log lacks, from the logs of the dependencies that have a retention of versions.
func (l *collectionLog) listOwnSplits() (splits []*ledger.Change) {
	if len(l.committee.Members) <= ledger.MinOmittingQuorum {
		return nil
	}
	for _, id := range l.collection.Supersets {
		dependency := l.logByID[id]
		if dependency.history.committed.VersionRetention == nil {
			continue
		}
		for _, end := range l.listSplittingBlocks(dependency) {
			split, err := ledger.ParseChange(wire.Encode(ledger.NewSplitChange(l.collection.ID, end.SignedChange)))
			if err == nil && l.isChangePending(split) && l.canConfirmSplit(split.GetSplitEvidence()) {
				splits = append(splits, split)
			}
		}
	}
	return splits
}

// listSplittingBlocks returns the blocks of dependency that have omitted members of this log, if those are enough for a quorum.
// It stops at an addition that follows one, since the omitted members must not learn of the new member.
func (l *collectionLog) listSplittingBlocks(dependency *collectionLog) (ends []*ledger.Header) {
	omittedCount := 0
	for _, epoch := range dependency.pastEpochs {
		next := dependency.findCommittee(epoch.endHeight + 1)
		if next.Genesis.Change.GetAddition() != nil && len(ends) > 0 {
			break
		}
		previousCount := omittedCount
		for _, company := range l.committee.Members {
			if slices.Contains(epoch.committee.Members, company) && !slices.Contains(next.Members, company) {
				omittedCount++
			}
		}
		if omittedCount > previousCount {
			ends = append(ends, next.Genesis)
		}
	}
	if omittedCount < ledger.MinOmittingQuorum {
		return nil
	}
	return ends
}

// verifySplit accepts a nil evidence.
func (l *collectionLog) verifySplit(evidence *ledger.SplitEvidence) error {
	if evidence == nil {
		return nil
	}
	if !l.canConfirmSplit(evidence) {
		return consensus.ErrDeferred // The leader may know more of the dependency.
	}
	for _, approval := range evidence.Approvals {
		if err := l.directory.VerifyEarlierApproval(l.logByID[evidence.Dependency].collection, approval); err != nil {
			return err
		}
	}
	return nil
}

// canConfirmSplit checks all but the signatures. Each member of this log must have been one of the dependency, so that the evidence shows it
// no foreign collection. The approvers must be so many that the others are no quorum there, so they could end that log for those in any case.
func (l *collectionLog) canConfirmSplit(evidence *ledger.SplitEvidence) bool {
	if !l.collection.HasSuperset(evidence.Dependency) {
		return false
	}
	dependency := l.logByID[evidence.Dependency]
	isUnknown := func(company ledger.CompanyID) bool {
		return !dependency.collection.HasMember(company) || l.directory.FindCompany(company) == nil ||
			!evidence.HasApprover(company) && !evidence.Omits(dependency.collection, company)
	}
	if slices.ContainsFunc(l.committee.Members, isUnknown) || slices.ContainsFunc(evidence.Approvers, isUnknown) {
		return false
	}
	lastOpen := dependency.committee
	for _, epoch := range slices.Backward(dependency.pastEpochs) {
		if lastOpen.Genesis.IsClosed() {
			lastOpen = epoch.committee
		}
	}
	isCommitted := slices.ContainsFunc(dependency.pastEpochs, func(epoch pastEpoch) bool {
		return isEpochEndedBy(epoch.committee, dependency.findCommittee(epoch.endHeight+1), evidence.MembershipChange)
	})
	return isCommitted || !lastOpen.CanContinueWithout(evidence.MembershipChange)
}

// isEpochEndedBy reports whether change has replaced the committee ended with next, and left no quorum of ended behind.
func isEpochEndedBy(ended, next *consensus.Committee, change *ledger.MembershipChange) bool {
	return change.IsEqual(next.Genesis.Change.GetMembership()) && !ended.CanContinueWithout(change)
}

// listOfferedSplits returns this voter's own splits, and then those that it has verified.
func (l *collectionLog) listOfferedSplits() []*ledger.Change {
	if l.voter == nil {
		return nil
	}
	splits := l.listOwnSplits()
	for _, offered := range l.voter.changes.changes {
		isEqual := func(split *ledger.Change) bool { return ledger.CompareChanges(split, offered.Change) == 0 }
		if offered.GetSplitEvidence() != nil && l.isChangePending(offered.Change) && !slices.ContainsFunc(splits, isEqual) {
			splits = append(splits, offered.Change)
		}
	}
	return splits
}

// offerNewSplits runs after a change, which may be the retention of a dependency or the format of a dependent.
func (l *collectionLog) offerNewSplits() {
	for _, log := range append(slices.Clip(l.dependents), l) {
		if log.voter != nil && len(log.listOwnSplits()) > 0 {
			log.offer.restart()
		}
	}
}
