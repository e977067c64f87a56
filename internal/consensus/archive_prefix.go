package consensus

import (
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A member that a removal or a closure omits is not told of it, and cannot verify its certificates. Its other collections may
// still name the blocks before it, so an Archive serves that member the epoch through the last finalization of an ordinary term.

// ordinaryPrefix is the part of an ended epoch that all of its members can verify.
type ordinaryPrefix struct {
	// finalization is nil until isLoaded, and if no stored block of the epoch has one.
	finalization        *wire.Votes
	isLoading, isLoaded bool
	// lastHeight is that of the prefix's last block once isLoaded, and an upper bound before.
	lastHeight uint64
}

func (a *Archive) isOmitted(peer ledger.NodeID) bool {
	company := peer.Cluster().Company
	return a.IsFormerMember(peer) && a.Collection.HasMember(company) && !a.CanProveEndTo(company)
}

// loadPrefix reports whether the prefix is known, and otherwise starts to read it. Its requesters repeat their messages.
func (a *Archive) loadPrefix() bool {
	if !a.prefix.isLoading {
		a.prefix.isLoading = true
		a.searchFinalization(a.prefix.lastHeight)
	}
	return a.prefix.isLoaded
}

func (a *Archive) searchFinalization(height uint64) {
	if a.prefix.lastHeight = height; height <= a.committee.Genesis.Height {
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
	status := &wire.Status{Request: request, CommittedHeight: a.prefix.lastHeight}
	if finalization := a.prefix.finalization; finalization != nil {
		status.Term, status.Certificates = finalization.Term, []*wire.Votes{finalization}
		status.NotarizedTerm, status.NotarizedHeight = finalization.Term, finalization.Height
	}
	a.send(&wire.Message{Body: &wire.Message_Status{Status: status}}, to)
}

func (a *Archive) handleOmittedMessage(from ledger.NodeID, message *wire.Message) {
	isLoaded := a.loadPrefix()
	isKnown := isLoaded && a.prefix.finalization != nil
	lastHeight := max(a.prefix.finalization.GetHeight(), a.committee.Genesis.Height)
	if request := a.getWholeRequest(from, message); request != nil {
		a.Fetcher.ServeQuery(from, message, fetch.SelectPriority(request.FirstHeight, lastHeight), func(respond fetch.Responder) {
			a.serveBlocks(from, request, lastHeight, nil, respond)
		})
		return
	}
	switch status := message.GetStatus(); {
	case isLoaded && status.GetRequest() == archiveRequest:
		// Each side has omitted the other. One with the longer prefix would wait for good, unless it gets a request that only an archive sends.
		if status.CommittedHeight > a.prefix.lastHeight && a.SharesDependent(from.Cluster().Company) {
			a.sendPrefix(archiveRequest, from)
		} else {
			a.sendPrefix(0, from)
		}
	case isKnown && status.GetRequest() != 0 && status.CommittedHeight < lastHeight:
		a.sendPrefix(0, from)
	}
}
