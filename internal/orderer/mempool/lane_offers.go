package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// laneOfferDelay passes before a voter other than the leader fetches an offered batch of a lane. A sample, or an offer
// after the leader's failure, overtakes the reports. Every voter would otherwise fetch the latest batches of every origin.
const laneOfferDelay = 40 * time.Millisecond

type deferredOffer struct {
	offer
	receivedAt time.Time
}

// deferredOffers holds the offers that wait for laneOfferDelay, oldest first.
type deferredOffers struct {
	queue        []deferredOffer
	digestCounts map[ledger.NodeID]int
	timer        node.Timer
}

// deferLaneOffer drops the offer if its sender has reached senderQuota. An honest one repeats it.
func (m *Mempool) deferLaneOffer(received offer, missingDigests []byte) {
	d := &m.deferredOffers
	if len(missingDigests) == 0 || d.digestCounts[received.sender] >= senderQuota.batchCount {
		return
	}
	m.noteUnreportedOffer(received)
	received.batches, received.digests = nil, slices.Collect(ledger.SplitDigests(missingDigests))
	d.queue = append(d.queue, deferredOffer{received, m.env.Now()})
	d.digestCounts[received.sender] += len(received.digests)
	node.StartTimer(d.timer, laneOfferDelay)
}

func (m *Mempool) retryDeferredOffers() {
	d := &m.deferredOffers
	for len(d.queue) > 0 {
		next := d.queue[0]
		if remaining := timing.GetRemaining(laneOfferDelay, next.receivedAt, m.env.Now()); remaining > 0 {
			d.timer.Reset(remaining)
			return
		}
		d.queue = d.queue[1:]
		d.digestCounts[next.sender] -= len(next.digests)
		m.fetchOfferedBodies(next.offer, m.addOffer(next.offer))
	}
}

// closeLaneFetches ends the fetches of offered batches that are now reported or ordered. The copy that a relay
// receives ends the fetch of a body by itself, but a voter never receives the copies for its company's other clusters.
func (m *Mempool) closeLaneFetches() {
	if len(m.laneFetches) == 0 {
		return
	}
	// Closing one can commit a block, and so call this function again.
	fetches, ancestors := m.laneFetches, m.getCommittedChain()
	m.laneFetches = nil
	fetches = slices.DeleteFunc(fetches, func(closeIfHeld func(chain) bool) bool { return closeIfHeld(ancestors) })
	m.laneFetches = append(m.laneFetches, fetches...)
}
