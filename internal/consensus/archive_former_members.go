package consensus

import (
	"math"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A former member's other collections may name blocks of this one that it has missed. An Archive announces its last block
// to such a member, and tracks whether that member has committed it.

const (
	// maxFormerVoterAnnouncements bounds the announcements to one voter per connection, since it may never answer.
	maxFormerVoterAnnouncements = 8
	// archiveRequest is the Status.Request of an archive for a former member. A replica answers it like a nonce.
	archiveRequest = 2
)

// formerVoter is the state of a former member's voter since its link came up.
type formerVoter struct {
	announcementCount int
	// committedHeight is that of its last status if hasStatus, or the maximum if it has ended the epoch.
	committedHeight uint64
	hasStatus       bool
}

// noteFormerVoterStatus accepts a nil status.
func (a *Archive) noteFormerVoterStatus(from ledger.NodeID, status *wire.Status) {
	if status == nil || !a.IsFormerMember(from) {
		return
	}
	voter := a.formerVoters[from]
	if voter.committedHeight, voter.hasStatus = status.CommittedHeight, true; status.Ended || status.Request == archiveRequest {
		voter.committedHeight = math.MaxUint64
	}
	a.formerVoters[from] = voter
}

// getLastServedHeight returns the height of the last block that peer can get, or an upper bound until the prefix is loaded.
func (a *Archive) getLastServedHeight(peer ledger.NodeID) uint64 {
	if a.isOmitted(peer) {
		return a.prefix.lastHeight
	}
	return a.endHeight
}

func (a *Archive) hasCommittedLastBlock(peer ledger.NodeID) bool {
	voter := a.formerVoters[peer]
	return voter.hasStatus && voter.committedHeight >= a.getLastServedHeight(peer)
}

// announceLastBlock also requests the status of peer.
func (a *Archive) announceLastBlock(peer ledger.NodeID) {
	if !a.isOmitted(peer) {
		a.sendStatus(&wire.Status{Request: archiveRequest}, peer)
	} else if a.loadPrefix() {
		a.sendPrefix(archiveRequest, peer)
	}
}

// announceToFormerMembers reaches the neighbors that may wait for a block without knowing it. It reports whether any remains.
func (a *Archive) announceToFormerMembers() (hasRemaining bool) {
	for _, peer := range a.listNeighbors() {
		voter, company := a.formerVoters[peer], peer.Cluster().Company
		if !a.IsFormerMember(peer) || !a.Collection.HasMember(company) || !a.SharesDependent(company) || a.env.IsLinkDown(peer) ||
			voter.announcementCount >= maxFormerVoterAnnouncements || a.hasCommittedLastBlock(peer) {
			continue
		}
		voter.announcementCount++
		a.formerVoters[peer], hasRemaining = voter, true
		a.announceLastBlock(peer)
	}
	return hasRemaining
}

// listLaggingVoters returns the voters of the former member company that may lack a block after horizon, or nil if those are at most f.
func (a *Archive) listLaggingVoters(company ledger.CompanyID, horizon uint64) (lagging []ledger.NodeID) {
	for _, peer := range a.peers {
		if peer.Cluster().Company == company && horizon < a.getLastServedHeight(peer) && !a.hasCommittedLastBlock(peer) {
			lagging = append(lagging, peer)
		}
	}
	if len(lagging) <= a.committee.faults {
		return nil
	}
	return lagging
}

// IsNeededBy reports whether the former member company may still fetch a block. It has all blocks through horizon.
func (a *Archive) IsNeededBy(company ledger.CompanyID, horizon uint64) bool {
	return len(a.listLaggingVoters(company, horizon)) > 0
}

// RequestStatuses asks the voters whose answers can make IsNeededBy false.
func (a *Archive) RequestStatuses(company ledger.CompanyID, horizon uint64) {
	for _, peer := range a.listLaggingVoters(company, horizon) {
		a.announceLastBlock(peer)
	}
}
