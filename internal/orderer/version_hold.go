package orderer

import (
	"math/bits"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A delay follows each proposal that starts or ends a hold, and does not commit. A faulty orderer can make the
// voters differ about the requests, and must not cause one leader change after another with that.
const minHoldRetryDelay, maxHoldRetryDelay = 2 * time.Second, time.Minute

// versionHold exchanges the requests for a hold of one collection's versions, and decides when a block starts or ends it.
// A hold starts if 2f+1 orderers of one cluster request it. It ends once 2f+1 orderers of every cluster of every member do not.
type versionHold struct {
	log *collectionLog
	// requesters and releasers have a bit for each orderer, by its last message.
	requesters, releasers map[ledger.ClusterID]uint32
	// isRequested is this orderer's last message, if hasSent.
	isRequested, hasSent bool
	// proposedAt and proposedTerm are those of the last of proposalCount proposals that toggle the hold, until the log has one.
	proposalCount int
	proposedAt    time.Time
	proposedTerm  uint64

	backoff                     timing.Backoff
	updateTimer, complaintTimer node.Timer
}

func newVersionHold(log *collectionLog) *versionHold {
	h := &versionHold{
		log: log, requesters: map[ledger.ClusterID]uint32{}, releasers: map[ledger.ClusterID]uint32{},
		backoff: timing.Backoff{Initial: minOfferPeriod, Max: maxOfferPeriod},
	}
	h.updateTimer, h.complaintTimer = log.env.NewTimer(h.sendRequest), log.env.NewTimer(h.checkLeader)
	return h
}

func countBits(orderers uint32) int { return bits.OnesCount32(orderers) }

// scheduleUpdate runs when this orderer's request, or a voter's knowledge of it, may have changed.
func (h *versionHold) scheduleUpdate() {
	if committed := h.log.history.committed; committed.VersionRetention != nil && len(h.log.collection.Committee) > 1 {
		h.hasSent = false
		h.backoff.Reset()
		h.updateTimer.Reset(advanceDelay)
	}
}

// noteCommitted takes each committed block of the log, and its parent.
func (h *versionHold) noteCommitted(header, parent *ledger.Header) {
	if header.HoldsVersions() != parent.HoldsVersions() {
		h.proposalCount, h.proposedTerm = 0, 0
		h.complaintTimer.Stop()
	}
	if header.HoldsVersions() != parent.HoldsVersions() || header.Change != nil {
		h.scheduleUpdate()
	}
	// The first block of an epoch can be the first one that an absent member misses.
	if header.Change != nil || parent.EndsEpoch() || parent.Height == 0 {
		h.log.updateDependencyHolds()
	}
}

// listLateMembers returns the members for which this orderer requests the hold.
func (h *versionHold) listLateMembers() (companies []ledger.CompanyID) {
	for _, dependent := range h.log.dependents {
		if company, found := dependent.findLateMember(h.log); found && dependent.mayOrderWithout(company) {
			companies = append(companies, company)
		}
	}
	return companies
}

// isInherited reports whether a closed copy still has the hold that was active at the closure. That hold may be for this company,
// in a dependent that its nodes do not know yet. No other member can request it any more, so only the company's approval ends it.
func (h *versionHold) isInherited() bool {
	committed := h.log.history.committed
	return committed.IsClosed() && committed.HoldsVersions() && !committed.VersionRetention.GetEndsHold()
}

// sendRequest tells the voters what this orderer needs, and repeats that while the log differs from it.
func (h *versionHold) sendRequest() {
	log := h.log
	// listLateMembers also saves the started members, which FindUnprotectedSeat needs in a format without holds.
	isRequested := len(h.listLateMembers()) > 0 || h.isInherited()
	if !log.history.committed.GetRules().HasVersionHolds {
		return
	}
	isHeld := log.history.committed.HoldsVersions()
	if isRequested != isHeld || !h.hasSent && (isRequested || h.isRequested) {
		h.isRequested, h.hasSent = isRequested, true
		log.send(&wire.Message{Body: &wire.Message_VersionHold{VersionHold: &wire.VersionHold{IsRequested: isRequested}}}, log.listOtherVoters()...)
		h.handleRequest(log.self, isRequested)
	}
	if isRequested != isHeld {
		h.updateTimer.Reset(h.backoff.GetNextDelay())
	}
}

func (h *versionHold) handleRequest(from ledger.NodeID, isRequested bool) {
	added, removed, cluster := h.releasers, h.requesters, from.Cluster()
	if isRequested {
		added, removed = removed, added
	}
	added[cluster] |= 1 << from.Index()
	removed[cluster] &^= 1 << from.Index()
	if v := h.log.voter; v != nil {
		v.retryDeferredBlock()
		if h.isToggleDue(h.log.history.committed) {
			node.StartTimer(h.complaintTimer, v.changes.getTimeout())
			v.replica.Advance()
		}
	}
}

// checkLeader replaces a leader that has not committed a due toggle.
func (h *versionHold) checkLeader() {
	if v := h.log.voter; v != nil && (v.replica.GetTerm() == h.proposedTerm || h.isToggleDue(h.log.history.committed)) {
		h.complaintTimer.Reset(v.changes.getTimeout())
		v.replica.Complain()
	}
}

// listHoldingMembers returns the members of which a cluster has not released the hold.
func (h *versionHold) listHoldingMembers() []ledger.CompanyID {
	return slices.DeleteFunc(slices.Clone(h.log.committee.Members), func(company ledger.CompanyID) bool {
		for shard := range h.log.directory.ShardCount {
			if countBits(h.releasers[ledger.ClusterID{Company: company, Shard: shard}]) <= 2*h.log.directory.OrdererFaults {
				return false
			}
		}
		return true
	})
}

// canToggle reports whether a child of parent may end its hold, or start one that requestCount orderers of a cluster request.
func (h *versionHold) canToggle(parent *ledger.Header, requestCount int) bool {
	if parent.HoldsVersions() {
		// The releases from before the closure do not count. A late company has always sent those.
		return !h.isInherited() && len(h.listHoldingMembers()) == 0
	}
	for cluster, requesters := range h.requesters { // The result does not depend on the order.
		if countBits(requesters) >= requestCount && slices.Contains(h.log.committee.Members, cluster.Company) {
			return parent.GetRules().HasVersionHolds
		}
	}
	return false
}

// isToggleDue reports whether a leader must start or end the hold in a child of parent.
func (h *versionHold) isToggleDue(parent *ledger.Header) bool {
	return h.canToggle(parent, 2*h.log.directory.OrdererFaults+1) && !h.isRetryDelayed()
}

func (h *versionHold) isRetryDelayed() bool {
	return h.proposalCount > 0 && timing.GetRemaining(timing.ComputeBackoff(minHoldRetryDelay, maxHoldRetryDelay, h.proposalCount-1), h.proposedAt, h.log.env.Now()) > 0
}

// checkProposal reports whether this voter knows the requests that justify the hold in header, a child of parent.
func (h *versionHold) checkProposal(header, parent *ledger.Header) bool {
	if header.HoldsVersions() == parent.HoldsVersions() {
		return true
	}
	isJustified := h.canToggle(parent, h.log.directory.OrdererFaults+1)
	if isJustified && header.Term != h.proposedTerm {
		h.noteProposal(header)
	}
	return isJustified
}

func (h *versionHold) noteProposal(header *ledger.Header) {
	h.proposalCount, h.proposedAt, h.proposedTerm = h.proposalCount+1, h.log.env.Now(), header.Term
	h.complaintTimer.Reset(h.log.voter.changes.getTimeout())
}

// listBlockers names the members that the hold waits for.
func (h *versionHold) listBlockers() (names []string) {
	if !h.log.history.committed.HoldsVersions() || h.log.voter == nil || h.isInherited() {
		return nil
	}
	companies := h.listLateMembers()
	if len(companies) == 0 {
		companies = h.listHoldingMembers()
	}
	for _, company := range slices.Compact(slices.Sorted(slices.Values(companies))) {
		names = append(names, h.log.directory.FormatCompanyName(company))
	}
	return names
}
