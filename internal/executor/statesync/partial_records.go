package statesync

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// maxWaitLead is how much longer a transfer waits for one peer's copy of a record than for another peer's.
	maxWaitLead = 2 * time.Second
	// The other peers then have up to maxTurnDuration for one page.
	maxTurnDuration = 8 * time.Second
)

// partialRecord is what one peer has sent of one record. Only a whole record can be verified, so a large one from a
// slow peer looks like an endless one from a faulty peer. The peers therefore get equal time, and each keeps its progress.
type partialRecord struct {
	peer   ledger.NodeID
	height uint64
	prefix []byte
	// waited is the time for all of these pages, including discarded ones.
	waited time.Duration
}

// getPartial returns the entry of peer for the record at requestHeight, which it adds if necessary.
func (t *recordTransfer) getPartial(peer ledger.NodeID) *partialRecord {
	for _, partial := range t.partials {
		if partial.peer == peer && partial.height == t.requestHeight {
			return partial
		}
	}
	t.partials = append(t.partials, &partialRecord{peer: peer, height: t.requestHeight})
	return t.partials[len(t.partials)-1]
}

// balanceWaits lets the last sender continue its unfinished record, whose start another peer would send again, until it has had its time.
func (t *recordTransfer) balanceWaits() {
	partial := t.getPartial(t.lastSender)
	isBehind := func(peer ledger.NodeID) bool { return t.getPartial(peer).waited+maxWaitLead <= partial.waited }
	switch {
	case len(partial.prefix) == 0:
	case slices.ContainsFunc(t.peers, isBehind):
		t.avoidedPeers = slices.DeleteFunc(slices.Clone(t.peers), isBehind)
	default:
		t.ranges[0].request.PreferSource(t.lastSender)
	}
}

func (t *recordTransfer) listSources(r *recordRange) []ledger.NodeID {
	if !t.isFirstRange(r) {
		return t.peers
	}
	if timing.GetRemaining(maxTurnDuration, r.requestedAt, t.env.Now()) == 0 {
		t.stopAvoidingPeers()
	}
	return slices.DeleteFunc(slices.Clone(t.peers), func(peer ledger.NodeID) bool { return slices.Contains(t.avoidedPeers, peer) })
}

// stopAvoidingPeers charges a whole turn to the other peers, which have supplied no page.
func (t *recordTransfer) stopAvoidingPeers() {
	for _, peer := range t.peers {
		if len(t.avoidedPeers) > 0 && !slices.Contains(t.avoidedPeers, peer) {
			t.getPartial(peer).waited += maxTurnDuration
		}
	}
	t.avoidedPeers = nil
}

func (t *recordTransfer) removeVerifiedPartials() {
	t.partials = slices.DeleteFunc(t.partials, func(partial *partialRecord) bool { return partial.height > t.verified.height })
}

// removeInvalidPartials follows an invalid record from supplier. The other peers keep their copies of that record.
func (t *recordTransfer) removeInvalidPartials(supplier ledger.NodeID) {
	t.partials = slices.DeleteFunc(t.partials, func(partial *partialRecord) bool {
		return partial.peer == supplier || partial.height != t.requestHeight
	})
}
