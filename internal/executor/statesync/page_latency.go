package statesync

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A peer's average latency is computed whenever the transfer has waited for it for latencyWindow.
	latencyWindow = time.Second
	// slowPageLatency is twice what a page of large records takes at a server's minimum rate.
	slowPageLatency = 2 * pageBytes * time.Second / minServedBytesPerSecond
	// A measurement expires after lifetimeFactor times the wait that it took. That
	// bounds the share of a transfer's time that each slow or silent peer gets.
	lifetimeFactor = 10
)

type latencyMeasurement struct {
	pageLatency, lifetime time.Duration
	measuredAt            time.Time
	isFailure             bool
}

// pageLatencies compares the peers' times from a request to its page, since a
// faulty peer could otherwise keep a transfer by answering just before each timeout.
type pageLatencies struct {
	byPeer map[ledger.NodeID]latencyMeasurement
	// The current peer took totalLatency for the pageCount pages since its last measurement.
	totalLatency time.Duration
	pageCount    int
}

// addSample takes the wait for one page of the current peer.
func (l *pageLatencies) addSample(latency time.Duration) {
	l.totalLatency += latency
	l.pageCount++
}

// closeWindow attributes the samples to peer, and returns their average. There must be at least one.
func (l *pageLatencies) closeWindow(peer ledger.NodeID, now time.Time) time.Duration {
	average := l.totalLatency / time.Duration(l.pageCount)
	l.byPeer[peer] = latencyMeasurement{average, lifetimeFactor * l.totalLatency, now, false}
	l.discardSamples()
	return average
}

func (l *pageLatencies) discardSamples() { l.totalLatency, l.pageCount = 0, 0 }

// recordFailure replaces the samples with one of timeout, and attributes that to peer.
func (l *pageLatencies) recordFailure(peer ledger.NodeID, timeout time.Duration, now time.Time) {
	l.discardSamples()
	l.penalizePeer(peer, timeout, now)
}

// penalizePeer records a wait for peer that yielded no verified data as one page. It never improves a measurement.
func (l *pageLatencies) penalizePeer(peer ledger.NodeID, waited time.Duration, now time.Time) {
	earlier := l.byPeer[peer]
	lifetime := max(lifetimeFactor*waited, timing.GetRemaining(earlier.lifetime, earlier.measuredAt, now))
	l.byPeer[peer] = latencyMeasurement{max(waited, l.getLatency(peer, now)), lifetime, now, true}
}

func (l *pageLatencies) hasFailed(peer ledger.NodeID, now time.Time) bool {
	return l.byPeer[peer].isFailure && l.getLatency(peer, now) > 0
}

// getLatency returns zero for a peer without a current measurement.
func (l *pageLatencies) getLatency(peer ledger.NodeID, now time.Time) time.Duration {
	if m, isKnown := l.byPeer[peer]; isKnown && timing.GetRemaining(m.lifetime, m.measuredAt, now) > 0 {
		return m.pageLatency
	}
	return 0
}
