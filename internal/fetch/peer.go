package fetch

import (
	"math"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	// A window holds what its link has delivered in about windowPeriod. It therefore doubles with each round trip
	// until the link is full, and other messages then wait behind chunks for at most that time.
	windowPeriod = 500 * time.Millisecond
	// A router toward another cluster may drop what exceeds about remoteWindowPeriod of its rate.
	remoteWindowPeriod = 100 * time.Millisecond
	maxWindowChunks    = 8 << 20 / ChunkBytes
	// An idle peer may be asked for initialLocalChunks in this cluster, and for one chunk in another.
	initialLocalChunks = 256 << 10 / ChunkBytes

	// A peer that has taken a time d is avoided for scoreFactor*d, up to maxScore.
	scoreFactor = 10
	maxScore    = 30 * time.Second
	// A peer that has sent an invalid response is not asked for minExclusionPeriod, which doubles each time up to maxScore.
	minExclusionPeriod = 500 * time.Millisecond
	// remoteScore is added to the score of each peer outside this cluster.
	remoteScore = maxScore / 2

	// maxIncompleteBytes bounds the memory for the responses that one peer has begun. An honest server holds half of that.
	maxIncompleteBytes = 2 * maxHeldBytes

	// chunkTimeLifetime is how long a measurement of a peer's rate replaces a new one.
	chunkTimeLifetime = 10 * time.Second
)

// window bounds the chunks that are requested and have not arrived.
type window struct {
	initialCount, pendingCount int
	// period is windowPeriod, unless the round trip is long.
	period *time.Duration
	// arrivedCount decays exponentially, and had this value at decayedAt.
	arrivedCount float64
	decayedAt    time.Duration
}

func (w *window) decayArrivals(now time.Duration) {
	if now != w.decayedAt {
		w.arrivedCount *= math.Exp(-float64(now-w.decayedAt) / float64(*w.period))
		w.decayedAt = now
	}
}

// noteArrival takes the share of a chunk by which the window grows.
func (w *window) noteArrival(share float64, now time.Duration) {
	w.decayArrivals(now)
	w.arrivedCount += share
}

func (w *window) countFreeChunks(now time.Duration) int {
	w.decayArrivals(now)
	return w.initialCount + int(math.Round(w.arrivedCount)) - w.pendingCount
}

// link is the path from one cluster. It has room for maxBusyCount of peers, so the faulty ones cannot fill it.
type link struct {
	window
	peers        []*peer
	maxBusyCount int
	// congestionDelay is a recent wait for an honest peer, beyond the round trip. On a full link, TCP stops single
	// connections for seconds. Further copies would add to the loss, so the timeouts for another cluster include it.
	congestionDelay time.Duration
	// roundTrip is the shortest one of peers.
	roundTrip time.Duration
	// usefulAvoidedUntil is the highest avoidedUntil that one useful response has caused.
	usefulAvoidedUntil time.Duration
}

// peer is what a Fetcher knows about one source, over all collections.
type peer struct {
	id       ledger.NodeID
	isRemote bool
	// hasLinkEvent is false until the first connection.
	hasLinkEvent bool
	attempts     []*attempt
	// A peer may use its own window, which grows with what it delivers, or an equal share of that of its link.
	window window
	link   *link
	// responseBytes is the size of the last response with data.
	responseBytes int

	// avoidedUntil yields the score.
	avoidedUntil, excludedUntil time.Duration
	rejectionCount              int
	// respondedAt is the time of the last part of any response, and recentWait a decaying maximum of the waits for one.
	respondedAt, recentWait time.Duration
	// delayForgottenAt yields the longest recent wait beyond the round trip.
	delayForgottenAt time.Duration
	// roundTrip is the shortest time from a query to its first part on this connection.
	roundTrip time.Duration
	// chunkTime is the time that the link took for each chunk, and is valid until chunkTimeExpiresAt.
	chunkTime, chunkTimeExpiresAt time.Duration

	// claimedKeys holds the share keys that a peer of this cluster is fetching.
	claimedKeys map[uint64]bool
	// failedClaimCount is the number of its recent claims that yielded no data, less those that did.
	failedClaimCount   int
	claimsIgnoredUntil time.Duration
}

func (f *Fetcher) getPeer(id ledger.NodeID) *peer {
	if p := f.peerByID[id]; p != nil {
		return p
	}
	p := &peer{id: id, isRemote: id.Cluster() != f.config.Self.Cluster(), window: window{initialCount: initialLocalChunks}}
	if p.isRemote {
		p.window.initialCount = 1
	}
	if p.link = f.linkByCluster[id.Cluster()]; p.link == nil {
		p.link = &link{maxBusyCount: f.config.FaultBound + 1}
		p.link.initialCount = p.link.maxBusyCount * p.window.initialCount
		p.link.period = new(windowPeriod)
		f.linkByCluster[id.Cluster()] = p.link
	}
	p.window.period = p.link.period
	p.resetConnection()
	f.peerByID[id], p.link.peers = p, append(p.link.peers, p)
	return p
}

// resetConnection keeps the score, since a faulty peer can reconnect at any time.
func (p *peer) resetConnection() {
	p.delayForgottenAt = 0
	p.recentWait, p.roundTrip, p.chunkTimeExpiresAt, p.claimedKeys = 0, never, 0, nil
}

// noteRoundTrip lets the windows of a distant cluster grow too. A faulty peer cannot raise the shortest round trip.
func (p *peer) noteRoundTrip(roundTrip time.Duration) {
	p.roundTrip = min(p.roundTrip, roundTrip)
	for _, other := range p.link.peers {
		roundTrip = min(roundTrip, other.roundTrip)
	}
	p.link.roundTrip = roundTrip
	if *p.link.period = max(windowPeriod, 4*roundTrip); p.isRemote {
		*p.link.period = max(remoteWindowPeriod, 4*roundTrip)
	}
}

func (p *peer) findAttempt(requestID uint64) *attempt {
	for _, a := range p.attempts {
		if a.requestID == requestID {
			return a
		}
	}
	return nil
}

func (p *peer) countFreeChunks(now time.Duration) int {
	linkCount := p.link.countFreeChunks(now)
	// A window can shrink below the chunks that faulty peers already owe.
	pendingPeerCount := 0
	for _, other := range p.link.peers {
		pendingPeerCount += min(other.window.pendingCount, 1)
	}
	if p.window.pendingCount == 0 && pendingPeerCount < p.link.maxBusyCount {
		linkCount = max(linkCount, 1)
	}
	equalShare := int(p.link.arrivedCount)/p.link.maxBusyCount - p.window.pendingCount
	return min(max(p.window.countFreeChunks(now), equalShare), linkCount)
}

// countUnrequestedChunks returns what the running attempts will need beyond their pending chunks.
func (p *peer) countUnrequestedChunks() (chunkCount int) {
	for _, a := range p.attempts {
		chunkCount += a.countUnrequestedChunks()
	}
	return chunkCount
}

func (p *peer) countIncompleteBytes() (byteCount int) {
	for _, a := range p.attempts {
		byteCount += a.byteCount
	}
	return byteCount
}

// hasRoom reports whether a further attempt would not just slow the running ones. A probe needs only one chunk.
func (p *peer) hasRoom(isProbe bool, now time.Duration) bool {
	if freeCount := p.countFreeChunks(now); freeCount <= 0 || isProbe || freeCount <= p.countUnrequestedChunks() {
		return freeCount > 0 && isProbe
	}
	busyCount := 0
	for _, other := range p.link.peers {
		if other.countUnrequestedChunks() > max(other.countFreeChunks(now), 0) {
			busyCount++
		}
	}
	return busyCount < p.link.maxBusyCount
}

func (p *peer) addPendingChunks(count int) {
	p.window.pendingCount += count
	p.link.pendingCount += count
}

// growWindows takes a chunk or a whole response.
func (p *peer) growWindows(now time.Duration) {
	p.window.decayArrivals(now)
	share := min(1, maxWindowChunks-p.window.arrivedCount)
	p.window.noteArrival(share, now)
	p.link.noteArrival(share, now)
}

// chargeTime takes the time that a request has spent on the peer, with or without a result. Peers therefore get equal
// times instead of equal numbers of requests. Many short times add up, but only to the score of the slowest useful
// peer on the link, so that the scores of busy peers do not all reach maxScore.
func (p *peer) chargeTime(duration, now time.Duration) {
	charge := min(scoreFactor*duration, maxScore)
	p.avoidedUntil = max(p.avoidedUntil, now+charge, min(p.avoidedUntil+charge, p.link.usefulAvoidedUntil+1))
}

// getScore is lower for a better source.
func (p *peer) getScore(now time.Duration) time.Duration {
	score := max(p.avoidedUntil-now, 0)
	if len(p.attempts) > 0 {
		score = max(score, min(now-p.attempts[0].startedAt, maxScore))
	}
	if !p.hasLinkEvent {
		score += 2 * maxScore // A query would wait for the connection.
	}
	if p.isRemote {
		score += remoteScore
	}
	return score
}
