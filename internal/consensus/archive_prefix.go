package consensus

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A member that a removal or a closure omits is not told of it, and cannot verify its certificates. Its other collections may
// still name the blocks before it, so an Archive serves that member the epoch through the last finalization of an ordinary term.

// maxPrefixAnnouncements bounds the announcements to one omitted voter per connection, since it may have closed the collection and never answer.
const maxPrefixAnnouncements = 8

// ordinaryPrefix is the part of an ended epoch that all of its members can verify.
type ordinaryPrefix struct {
	// finalization is nil until isLoaded, and if no stored block of the epoch has one.
	finalization        *wire.Votes
	isLoading, isLoaded bool
	// announcementCounts has, for each omitted neighbor, the announcements since its link came up.
	announcementCounts map[ledger.NodeID]int
}

func (a *Archive) isOmitted(peer ledger.NodeID) bool {
	company := peer.Cluster().Company
	return a.IsFormerMember(peer) && a.Collection.HasMember(company) && !a.CanProveEndTo(company)
}

// loadPrefix reports whether the prefix is known, and otherwise starts to read it. Its requesters repeat their messages.
func (a *Archive) loadPrefix() bool {
	if !a.prefix.isLoading {
		a.prefix.isLoading = true
		a.searchFinalization(a.endHeight)
	}
	return a.prefix.isLoaded
}

func (a *Archive) searchFinalization(height uint64) {
	if height <= a.committee.Genesis.Height {
		a.prefix.isLoaded = true
		return
	}
	a.storage.ReadCommitted(height, height, func(int, int) bool { return true }, func(blocks []*Block) {
		switch {
		case len(blocks) == 0:
			a.prefix.isLoading = false // The block is pruned, or not backfilled yet.
		case blocks[0].Certificate.GetKind() == kindFinalize && getTier(blocks[0].Certificate.Term) == 0 && height < a.endHeight:
			a.prefix.finalization, a.prefix.isLoaded = blocks[0].Certificate, true
		default:
			a.searchFinalization(height - 1)
		}
	})
}

// sendPrefix sends a status that answers no request. An answer would count as that of a voter which still takes part.
func (a *Archive) sendPrefix(request uint64, to ledger.NodeID) {
	finalization := a.prefix.finalization
	a.send(&wire.Message{Body: &wire.Message_Status{Status: &wire.Status{
		Request: request, Term: finalization.Term, CommittedHeight: finalization.Height,
		NotarizedTerm: finalization.Term, NotarizedHeight: finalization.Height, Certificates: []*wire.Votes{finalization},
	}}}, to)
}

// announcePrefix reaches the omitted neighbors that may wait for a block without knowing it. It reports whether any remains.
func (a *Archive) announcePrefix() (hasRemaining bool) {
	for _, peer := range a.listNeighbors() {
		if !a.isOmitted(peer) || a.prefix.announcementCounts[peer] >= maxPrefixAnnouncements || !a.SharesDependent(peer.Cluster().Company) || a.env.IsLinkDown(peer) {
			continue
		}
		a.prefix.announcementCounts[peer]++
		if hasRemaining = true; a.loadPrefix() && a.prefix.finalization != nil {
			a.sendPrefix(1, peer)
		}
	}
	return hasRemaining
}

func (a *Archive) handleOmittedMessage(from ledger.NodeID, message *wire.Message) {
	isKnown := a.loadPrefix() && a.prefix.finalization != nil
	lastHeight := max(a.prefix.finalization.GetHeight(), a.committee.Genesis.Height)
	if request := a.getWholeRequest(from, message); request != nil {
		a.Fetcher.ServeQuery(from, message, fetch.SelectPriority(request.FirstHeight, lastHeight), func(respond fetch.Responder) {
			a.serveBlocks(from, request, lastHeight, nil, respond)
		})
		return
	}
	switch status := message.GetStatus(); {
	case !isKnown || status == nil:
	case status.CommittedHeight >= lastHeight && slices.Contains(a.listNeighbors(), from):
		a.prefix.announcementCounts[from] = maxPrefixAnnouncements
	case status.CommittedHeight < lastHeight && status.Request != 0:
		a.sendPrefix(0, from)
	}
}
