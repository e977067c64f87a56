package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	minOfferPeriod = time.Second
	maxOfferPeriod = 16 * time.Second
	// maxOfferedApprovals bounds one offer. Further approvals follow as the log takes these.
	maxOfferedApprovals = 16
	// maxOfferedRotations keeps key rotations that a member never accepts from displacing later approvals.
	maxOfferedRotations = 4
)

// approvalOffer sends the voters this company's approvals until the log has their changes.
type approvalOffer struct {
	log     *collectionLog
	backoff timing.Backoff
	timer   node.Timer
}

func newApprovalOffer(log *collectionLog) *approvalOffer {
	o := &approvalOffer{log: log, backoff: timing.Backoff{Initial: minOfferPeriod, Max: maxOfferPeriod}}
	o.timer = log.env.NewTimer(o.sendToVoters)
	return o
}

func (o *approvalOffer) listPending() (pending []*ledger.Approval) {
	var lastKeyEpoch uint32
	offeredCount := 0
	for _, approval := range o.log.collection.Approvals {
		lastKeyEpoch = max(lastKeyEpoch, approval.KeyEpoch)
	}
	for _, approval := range o.log.collection.Approvals {
		isAbandoned := approval.KeyEpoch != 0 && lastKeyEpoch-approval.KeyEpoch >= maxOfferedRotations
		if offeredCount < maxOfferedApprovals && !isAbandoned && o.log.isChangePending(approval.Change) && o.isOfferable(approval.Change) {
			if pending = append(pending, approval); !o.log.collection.IsWithdrawn(approval.Change) {
				offeredCount++
			}
		}
	}
	return pending
}

// isOfferable is false for a dependency that the log could not read. A member that the dependency lacks can never approve it, and must not learn its ID.
// It is also false for one that the other members approve only with format 4.
func (o *approvalOffer) isOfferable(change *ledger.Change) bool {
	log, dependency := o.log, o.log.directory.FindCollection(ledger.CollectionID(change.AddedDependency))
	return dependency == nil || !log.frontiers.IsClosedTo(dependency.ID, log.committee.Members) &&
		(log.history.committed.GetRules().AdoptsAfterRemoval || log.collection.IsFoundingSubsetOf(dependency))
}

// buildMessage returns nil if no approval or split is pending. An orderer that has lost its voting record offers
// no seat, so a seat is ready only if 2f+1 of its orderers can vote. Fewer could never order a recovery batch.
// The offer omits formats that a peer of version does not know, and changes of membership in which receiver has no part.
// It is sent even if that leaves it empty: a link has no negotiated version until a message has made it connect,
// and a voter keeps the offer of a withdrawn change until it gets another.
func (o *approvalOffer) buildMessage(receiver ledger.NodeID, version wire.ProtocolVersion) *wire.Message {
	pending, splits := o.listPending(), o.log.listOfferedSplits()
	if len(pending)+len(splits) == 0 {
		return nil
	}
	log := o.log
	offer := &wire.ChangeApprovals{AuthorityEpoch: log.directory.FindCompany(log.self.Cluster().Company).GetAuthorityEpoch()}
	for _, approval := range pending {
		if membership := approval.GetMembership(); membership != nil && !membership.HasApprover(receiver.Cluster().Company) {
			continue
		}
		// An adoption can name a later member, of which a removed one must not learn.
		if log.collection.IsWithdrawn(approval.Change) || approval.IsAuthorityChange() && log.collection.HasRemoved(receiver.Cluster().Company) {
			continue
		}
		if (approval.Seat == nil || o.canOfferSeat()) && approval.GetFormat().GetWireVersion() <= version {
			offer.Approvals = append(offer.Approvals, approval.Encode())
		}
	}
	for _, split := range splits {
		if len(offer.Approvals) < maxOfferedApprovals && split.GetFormat().GetWireVersion() <= version {
			offer.Approvals = append(offer.Approvals, &wire.ChangeApproval{Change: split.Encoded, Company: uint32(log.self.Cluster().Company)})
		}
	}
	return &wire.Message{Body: &wire.Message_Approvals{Approvals: offer}}
}

// canOfferSeat is false at a joining member until it has caught up, since every quorum needs it from that change on.
func (o *approvalOffer) canOfferSeat() bool {
	log := o.log
	return !log.isRecovering() && (!log.history.committed.IsJoining(log.self.Cluster().Company) || log.isCaughtUp())
}

// isChangePending reports whether the committed log could still take change.
func (l *collectionLog) isChangePending(change *ledger.Change) bool {
	return change.IsPending(l.history.committed)
}

func (o *approvalOffer) restart() {
	o.backoff.Reset()
	o.sendToVoters()
}

func (o *approvalOffer) sendToVoters() {
	log, message := o.log, o.buildMessage(o.log.self, wire.CurrentVersion)
	if message == nil {
		o.timer.Stop()
		return
	}
	o.timer.Reset(o.backoff.GetNextDelay())
	for _, peer := range log.listOtherVoters() {
		o.sendToVoter(peer)
	}
	if log.voter != nil {
		if err := log.voter.changes.handleOffer(log.self, message.GetApprovals()); err != nil {
			log.env.Fail(err)
		}
	}
}

// handleLinkUp repeats the offer to a voter, which forgets it when it restarts.
func (o *approvalOffer) handleLinkUp(peer ledger.NodeID) {
	if o.timer.IsRunning() && slices.Contains(o.log.committee.Voters, peer) {
		o.sendToVoter(peer)
	}
}

func (o *approvalOffer) sendToVoter(peer ledger.NodeID) {
	if message := o.buildMessage(peer, o.log.env.GetWireVersion(peer)); message != nil {
		o.log.send(message, peer)
	}
}

// countAwaitedChanges excludes a format change, without which the collection works fully, a withdrawn one, and those that no block can carry.
func (o *approvalOffer) countAwaitedChanges() int {
	if log := o.log; log.history.committed.Height < log.collection.GetFirstHeight() && log.directory.IsUnstartable(log.collection, log.self.Cluster().Company) {
		return 0
	}
	return len(slices.DeleteFunc(o.listPending(), func(approval *ledger.Approval) bool {
		return approval.IsFormatChange() || o.log.collection.IsWithdrawn(approval.Change)
	}))
}
