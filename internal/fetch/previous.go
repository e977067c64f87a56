package fetch

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// A peer of version 0.2.0 exchanges the same queries and responses, as whole messages without a FetchHeader.

// These timeouts are long, since such a response shows no progress and cannot be canceled.
const (
	minPreviousVersionTimeout = 250 * time.Millisecond
	maxPreviousVersionTimeout = 16 * time.Second
)

// IsPreviousVersion reports whether peer may run version 0.2.0. A query to it must have only the fields of that version.
func (f *Fetcher) IsPreviousVersion(peer ledger.NodeID) bool {
	return f.env.GetWireVersion(peer) == wire.Version2
}

// IsConnected is false before the first connection to peer too, when IsPreviousVersion is true for any peer.
func (f *Fetcher) IsConnected(peer ledger.NodeID) bool {
	return f.getPeer(peer).hasLinkEvent && !f.env.IsLinkDown(peer)
}

// canProbePreviousVersion waits long, since such a peer answers a probe with a whole copy.
func (t *Transfer) canProbePreviousVersion(now time.Duration) bool {
	return now >= t.awaitedSince+maxPreviousVersionTimeout
}

// isServingCollection matters for a peer of version 0.2.0, which keeps only the latest waiting query of each collection.
func (p *peer) isServingCollection(collection ledger.CollectionID) bool {
	return slices.ContainsFunc(p.attempts, func(a *attempt) bool { return !a.isStalled && a.transfer.request.Collection == collection })
}

// getPreviousVersionTimeout doubles with each timeout of a response that may still be in transit, which one on a broken link is not.
func (a *attempt) getPreviousVersionTimeout() time.Duration {
	stallCount := 0
	for _, each := range a.transfer.attempts {
		stallCount += each.stallCount
	}
	return timing.ComputeBackoff(max(minPreviousVersionTimeout, 3*a.peer.recentWait), maxPreviousVersionTimeout, stallCount)
}

// handlePreviousResponse passes message to the oldest attempt that it answers, and reports whether there is one.
func (f *Fetcher) handlePreviousResponse(from ledger.NodeID, message *wire.Message) bool {
	p := f.peerByID[from]
	if p == nil {
		return false
	}
	for _, a := range p.attempts {
		isResponse := a.transfer.request.IsPreviousResponse
		if a.query.Fetch == nil && a.query.Collection == message.Collection && isResponse != nil && isResponse(message) {
			a.handleWholeResponse(message)
			return true
		}
	}
	return false
}
