package statesync

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// maxWaitLead is how much longer a transfer waits for one peer's copy of a record than for another peer's.
const maxWaitLead = 2 * time.Second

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

// balanceWaits changes to a peer that has had less time for the unfinished record, and has not failed recently.
func (t *recordTransfer) balanceWaits() {
	source := t.source
	maxWaited := t.getPartial(source.current).waited - maxWaitLead
	source.selectPeer(func(peer ledger.NodeID) bool {
		return t.getPartial(peer).waited <= maxWaited && !source.latencies.hasFailed(peer, source.env.Now())
	})
}

// removeVerifiedPartials counts the time of each other peer's copy of the records that supplier sent as a failure.
func (t *recordTransfer) removeVerifiedPartials(supplier ledger.NodeID) {
	t.partials = slices.DeleteFunc(t.partials, func(partial *partialRecord) bool {
		isVerified := partial.height > t.verified.height
		if isVerified && partial.peer != supplier && partial.waited > 0 {
			t.source.latencies.penalizePeer(partial.peer, partial.waited, t.source.env.Now())
		}
		return isVerified
	})
}

// removeInvalidPartials follows an invalid record from supplier. The other peers keep their copies of that record.
func (t *recordTransfer) removeInvalidPartials(supplier ledger.NodeID) {
	var waited time.Duration
	t.partials = slices.DeleteFunc(t.partials, func(partial *partialRecord) bool {
		if partial.peer == supplier {
			waited += partial.waited
		}
		return partial.peer == supplier || partial.height != t.requestHeight
	})
	t.getPartial(supplier).waited = waited
	t.source.latencies.penalizePeer(supplier, waited, t.source.env.Now())
}
