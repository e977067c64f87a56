package peers

import (
	"math/bits"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// speedSampleCount is the number of rounds whose median is a peer's round trip.
	speedSampleCount = 9
	// A peer is slow if its round trip exceeds slowFactor times the reference by slowMargin.
	slowFactor = 2
	slowMargin = 8 * time.Millisecond
	// recoveryRoundCount is the number of consecutive rounds within half of that excess that clear a slow peer.
	recoveryRoundCount = 20
	// A peer is also slow if single answers were that late in minStallCount of
	// the last 64 rounds, and stallFactor times as often as the reference's.
	minStallCount = 8
	stallFactor   = 4
)

// SpeedTable compares the round trips to the other nodes of one cluster.
//
// Its reference is the slowest connected peer that remains without the faultBound slowest ones. At most faultBound connected
// peers are therefore above it, and a faulty peer cannot bring it below every honest peer's round trip. While a peer is
// disconnected, a quorum needs the slowest of the others, which should then neither lead nor relay.
//
// Two peers with few cores hide each other from that reference, so the jitter is compared with the best peer's.
// It must also exceed this node's own, so that a faulty peer gains nothing by answering promptly.
type SpeedTable struct {
	faultBound int
	peers      []*peerSpeed
	reference  time.Duration
	// quorumRoundTrip is the reference over all peers, connected or not.
	quorumRoundTrip time.Duration
	ownJitter       jitterMeter
}

type peerSpeed struct {
	id         ledger.NodeID
	roundTrips *timing.MedianWindow
	// stalls has a bit for each of the last 64 rounds, which is set if the peer alone was late.
	stalls        uint64
	jitter        jitterMeter
	hasHighJitter bool
	// remainingRoundCount is positive while the peer is slow.
	remainingRoundCount int
}

// NewSpeedTable returns a table in which none of peers is slow.
func NewSpeedTable(peers []ledger.NodeID, faultBound int) *SpeedTable {
	t := &SpeedTable{faultBound: faultBound}
	for _, id := range peers {
		t.peers = append(t.peers, &peerSpeed{id: id, roundTrips: timing.NewMedianWindow(speedSampleCount)})
	}
	return t
}

// AddOwnLateness records, once per round, by how much a timer of this node was late.
func (t *SpeedTable) AddOwnLateness(lateness time.Duration) { t.ownJitter.addSample(lateness) }

// AddRound records one round trip for every peer. There must be more than faultBound peers.
func (t *SpeedTable) AddRound(getRoundTrip func(peer ledger.NodeID) time.Duration, isDisconnected func(peer ledger.NodeID) bool) {
	compared := slices.DeleteFunc(slices.Clone(t.peers), func(peer *peerSpeed) bool { return isDisconnected(peer.id) })
	if len(compared) < 2*t.faultBound {
		compared = t.peers // The cluster has no quorum.
	}
	roundReference := findReference(compared, t.faultBound, func(peer *peerSpeed) time.Duration { return getRoundTrip(peer.id) })
	for _, peer := range t.peers {
		peer.roundTrips.AddSample(getRoundTrip(peer.id))
		peer.jitter.addSample(getRoundTrip(peer.id))
		peer.stalls <<= 1
		if getRoundTrip(peer.id)-roundReference > t.getMaxExcess(roundReference) {
			peer.stalls |= 1
		}
	}
	t.reference = findReference(compared, t.faultBound, (*peerSpeed).getMedian)
	t.quorumRoundTrip = findReference(t.peers, t.faultBound, (*peerSpeed).getMedian)
	maxExcess := t.getMaxExcess(t.reference)
	stallLimit := max(minStallCount, stallFactor*findReference(compared, t.faultBound, (*peerSpeed).countStalls))
	lowestJitter := maxJitterSample
	for _, peer := range compared {
		// A peer that never answers has a constant round trip.
		if peer.getMedian()-t.reference <= maxExcess {
			lowestJitter = min(lowestJitter, peer.jitter.computeMean())
		}
	}
	for _, peer := range t.peers {
		peer.hasHighJitter = peer.jitter.computeMean() > slowFactor*max(lowestJitter, t.ownJitter.computeMean())+jitterMargin
		excess, isSlow := peer.roundTrips.GetMedian()-t.reference, peer.remainingRoundCount > 0
		switch {
		case !peer.roundTrips.IsFull():
		case excess > maxExcess, isSlow && excess > maxExcess/2, peer.countStalls() >= stallLimit, peer.hasHighJitter:
			peer.remainingRoundCount = recoveryRoundCount
		case isSlow:
			peer.remainingRoundCount--
		}
	}
}

func (p *peerSpeed) getMedian() time.Duration { return p.roundTrips.GetMedian() }

func (p *peerSpeed) countStalls() int { return bits.OnesCount64(p.stalls) }

// getMaxExcess grows with this node's own jitter, since its peers may stall as much, and equal peers then differ by chance.
func (t *SpeedTable) getMaxExcess(reference time.Duration) time.Duration {
	return (slowFactor-1)*reference + slowMargin + slowFactor*t.ownJitter.computeMean()
}

// findReference returns the highest value of peers without the faultBound highest.
func findReference[V time.Duration | int](peers []*peerSpeed, faultBound int, getValue func(*peerSpeed) V) V {
	values := make([]V, len(peers))
	for index, peer := range peers {
		values[index] = getValue(peer)
	}
	slices.Sort(values)
	return values[len(values)-1-faultBound]
}

// IsSlow reports whether id is a peer that has recently been much slower than the others.
func (t *SpeedTable) IsSlow(id ledger.NodeID) bool {
	return slices.ContainsFunc(t.peers, func(peer *peerSpeed) bool { return peer.id == id && peer.remainingRoundCount > 0 })
}

// HasHighJitter reports whether id is a peer that is slow by its jitter, which covers the last 64 rounds.
func (t *SpeedTable) HasHighJitter(id ledger.NodeID) bool {
	return slices.ContainsFunc(t.peers, func(peer *peerSpeed) bool { return peer.id == id && peer.hasHighJitter })
}

// GetRoundTrip returns the time in which all but faultBound peers answer.
func (t *SpeedTable) GetRoundTrip() time.Duration { return t.quorumRoundTrip }

// GetExcess returns by how much the round trip to id exceeds the reference, or zero if id is no peer.
func (t *SpeedTable) GetExcess(id ledger.NodeID) time.Duration {
	for _, peer := range t.peers {
		if peer.id == id {
			return max(peer.roundTrips.GetMedian()-t.reference, 0)
		}
	}
	return 0
}
