package orderer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// changeTimeout is how long the leader has to commit a ready change, beyond the leader timeout. It covers a lost offer.
const changeTimeout = 3 * time.Second

// offeredChange is a change that at least one orderer currently offers.
type offeredChange struct {
	*ledger.Change
	// signatures holds the verified approvals.
	signatures map[ledger.CompanyID][]byte
	senders    map[ledger.NodeID]bool
	isReady    bool
}

// changePool collects the offers of approvals at a voter, and watches that the leader commits the ready changes.
type changePool struct {
	voter *voter
	// changes is ordered by ledger.CompareChanges, and has at most maxOfferedApprovals for each sender.
	changes []*offeredChange
	timer   node.Timer
	// awaitsOffers means that lacksCurrentOffers has deferred a proposal.
	awaitsOffers bool
}

func newChangePool(v *voter) *changePool {
	p := &changePool{voter: v}
	p.timer = v.log.env.NewTimer(func() {
		p.timer.Reset(p.getTimeout())
		v.replica.Complain()
	})
	return p
}

func (p *changePool) getTimeout() time.Duration {
	return changeTimeout + p.voter.replica.GetLeaderTimeout()
}

// handleNewLeader gives the leader a whole timeout.
func (p *changePool) handleNewLeader() {
	if p.timer.IsRunning() {
		p.timer.Reset(p.getTimeout())
	}
}

func (p *changePool) findChange(change *ledger.Change) (index int, found bool) {
	return slices.BinarySearchFunc(p.changes, change, func(offered *offeredChange, change *ledger.Change) int {
		return ledger.CompareChanges(offered.Change, change)
	})
}

func (p *changePool) handleOffer(from ledger.NodeID, offer *wire.ChangeApprovals) (err error) {
	if len(offer.GetApprovals()) > maxOfferedApprovals {
		return fmt.Errorf("offer of %d approvals exceeds %d", len(offer.Approvals), maxOfferedApprovals)
	}
	splitCount := p.countSplits()
	for _, offered := range p.changes {
		delete(offered.senders, from)
	}
	approvals := offer.GetApprovals()
	// The signatures are of a replaced key, or of one that this company has yet to accept.
	if company := p.voter.log.directory.FindCompany(from.Cluster().Company); company != nil && company.GetAuthorityEpoch() != offer.GetAuthorityEpoch() {
		approvals = nil
	}
	for _, encoded := range approvals {
		if err = p.addApproval(from, encoded); err != nil {
			break
		}
	}
	if p.update(); p.hasReadyChange() {
		p.startMembershipChanges()
		p.voter.replica.Advance()
	} else if p.awaitsOffers {
		p.awaitsOffers = false
		p.voter.replica.Advance()
	}
	if from != p.voter.log.self && p.countSplits() > splitCount {
		p.voter.log.offer.restart()
	}
	return err
}

func (p *changePool) countSplits() (count int) {
	for _, offered := range p.changes {
		if offered.GetSplitEvidence() != nil {
			count++
		}
	}
	return count
}

func (p *changePool) startMembershipChanges() {
	for _, offered := range p.changes {
		if membership := offered.GetMembership(); membership != nil && offered.isReady {
			p.voter.replica.StartMembershipChange(membership)
		}
	}
}

func (p *changePool) addApproval(from ledger.NodeID, encoded *wire.ChangeApproval) error {
	log := p.voter.log
	approval, err := ledger.ParseApproval(encoded)
	if err != nil {
		return err
	}
	if approval.Company != from.Cluster().Company {
		return errors.New("offered approval is of another company")
	}
	index, found := p.findChange(approval.Change)
	switch evidence := approval.GetSplitEvidence(); {
	case evidence == nil:
		if !found || len(approval.Signature) == 0 || !bytes.Equal(p.changes[index].signatures[approval.Company], approval.Signature) {
			err = log.directory.VerifyApproval(log.collection, approval)
		}
	case ledger.CollectionID(approval.Collection) != log.collection.ID || len(approval.Signature) > 0:
		err = errors.New("offered split is for another collection, or has a signature")
	case !log.isChangePending(approval.Change) || !log.canConfirmSplit(evidence):
		return nil // The sender may know more of either log, and repeats its offer.
	case !found:
		err = log.verifySplit(evidence)
	}
	if err != nil {
		return err
	}
	if !found {
		added := &offeredChange{Change: approval.Change, signatures: map[ledger.CompanyID][]byte{}, senders: map[ledger.NodeID]bool{}}
		p.changes = slices.Insert(p.changes, index, added)
	}
	p.changes[index].signatures[approval.Company], p.changes[index].senders[from] = approval.Signature, true
	return nil
}

func (p *changePool) clear() {
	p.changes = nil
	p.timer.Stop()
}

// update drops the changes that nobody offers or that the log has, and times the ready ones.
func (p *changePool) update() {
	log := p.voter.log
	p.changes = slices.DeleteFunc(p.changes, func(offered *offeredChange) bool {
		return len(offered.senders) == 0 || !log.isChangePending(offered.Change)
	})
	for _, offered := range p.changes {
		offered.isReady = offered.IsApplicable(log.history.committed) && p.hasEnoughOffers(offered) &&
			log.directory.AcceptsCurrentKeys(log.history.committed, offered.Change, offered.ListApprovers(log.committee.Members)) &&
			!log.exceedsEpochRate(offered.Change, log.env.Now()) && !log.awaitsDependentClosure(offered.GetMembership()) &&
			(offered.AddedDependency == 0 || log.frontiers.CanGrowVector(log.history.committed))
	}
	if p.hasReadyChange() {
		node.StartTimer(p.timer, p.getTimeout())
	} else {
		p.timer.Stop()
	}
}

// hasEnoughOffers requires a quorum of voters for a split, which has no approver.
func (p *changePool) hasEnoughOffers(offered *offeredChange) bool {
	if offered.GetSplitEvidence() != nil {
		return p.voter.log.committee.ContainsQuorum(slices.Collect(maps.Keys(offered.senders))) // The result does not depend on the order.
	}
	return len(p.listMissingApprovers(offered)) == 0
}

func (c *offeredChange) countSendersByCluster() map[ledger.ClusterID]int {
	senderCounts := map[ledger.ClusterID]int{}
	for sender := range c.senders { // The counts do not depend on the order.
		senderCounts[sender.Cluster()]++
	}
	return senderCounts
}

// lacksCurrentOffers reports whether change, which may be nil, is a retention that no honest orderer of some approver is known to offer.
// The signature of a replaced retention stays valid. An honest leader has 2f+1 offers of each cluster, so f+1 are honest and reach every voter.
func (p *changePool) lacksCurrentOffers(change *ledger.Change) bool {
	if change == nil || change.GetVersionRetention() == nil {
		return false
	}
	log, isOffering := p.voter.log, map[ledger.CompanyID]bool{}
	if index, found := p.findChange(change); found {
		for cluster, count := range p.changes[index].countSendersByCluster() { // The result does not depend on the order.
			isOffering[cluster.Company] = isOffering[cluster.Company] || count > log.directory.OrdererFaults
		}
	}
	p.awaitsOffers = slices.ContainsFunc(change.ListApprovers(log.committee.Members), func(company ledger.CompanyID) bool { return !isOffering[company] })
	return p.awaitsOffers
}

// listMissingApprovers returns the approvers with a cluster in which fewer than 2f+1 orderers offer the change.
func (p *changePool) listMissingApprovers(offered *offeredChange) (missing []ledger.CompanyID) {
	log, senderCounts := p.voter.log, offered.countSendersByCluster()
	for _, company := range offered.ListApprovers(log.committee.Members) {
		for shard := range log.directory.ShardCount {
			if senderCounts[ledger.ClusterID{Company: company, Shard: shard}] <= 2*log.directory.OrdererFaults {
				missing = append(missing, company)
				break
			}
		}
	}
	return missing
}

// listMissingFormatApprovals names the members that do not offer the change to ledger.CurrentFormat, unless the log has it.
func (p *changePool) listMissingFormatApprovals() (names []string) {
	log := p.voter.log
	change, err := ledger.ParseChange(wire.Encode(ledger.NewFormatChange(log.collection.ID, ledger.CurrentFormat)))
	if err != nil || !log.isChangePending(change) {
		return nil
	}
	offered := &offeredChange{Change: change}
	if index, found := p.findChange(change); found {
		offered = p.changes[index]
	}
	for _, company := range p.listMissingApprovers(offered) {
		names = append(names, log.directory.FormatCompanyName(company))
	}
	return names
}

func (p *changePool) hasReadyChange() bool {
	return slices.ContainsFunc(p.changes, func(offered *offeredChange) bool { return offered.isReady })
}

// selectChange returns the change for a child of parent, or nil. A longer vector
// is known to be closed only if this orderer holds what parent names.
func (p *changePool) selectChange(parent *ledger.Header) *ledger.Change {
	for _, offered := range p.changes {
		if !offered.GetMembership().IsEqual(p.voter.replica.GetMembershipChange()) {
			continue
		}
		if offered.isReady && offered.IsApplicable(parent) && (offered.AddedDependency == 0 || p.voter.log.frontiers.CanAddDependency(parent, offered.Change)) {
			return offered.Change
		}
	}
	return nil
}

// buildSignedChange takes a result of selectChange.
func (p *changePool) buildSignedChange(change *ledger.Change) *wire.SignedChange {
	index, _ := p.findChange(change)
	signed := &wire.SignedChange{Change: change.Encoded}
	for _, company := range change.ListApprovers(p.voter.log.committee.Members) {
		signed.Signatures = append(signed.Signatures, p.changes[index].signatures[company])
	}
	return signed
}
