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
}

// pageLatencies compares the peers' times from a request to its page, since a
// faulty peer could otherwise keep a transfer by answering just before each timeout.
type pageLatencies struct {
	byPeer map[ledger.NodeID]latencyMeasurement
	// The current peer took totalLatency for the pageCount pages since its last measurement.
	totalLatency time.Duration
	pageCount    int
}

// addSample takes the wait for one page of the current peer, which a jump of the clock can make arbitrary.
func (l *pageLatencies) addSample(latency time.Duration) {
	l.totalLatency += min(max(latency, 0), maxTransferTimeout)
	l.pageCount++
}

// closeWindow attributes the samples to peer, and returns their average. There must be at least one.
func (l *pageLatencies) closeWindow(peer ledger.NodeID, now time.Time) time.Duration {
	average := l.totalLatency / time.Duration(l.pageCount)
	l.byPeer[peer] = latencyMeasurement{average, lifetimeFactor * l.totalLatency, now}
	l.totalLatency, l.pageCount = 0, 0
	return average
}

// recordFailure replaces the samples with one of timeout, and attributes that to peer.
func (l *pageLatencies) recordFailure(peer ledger.NodeID, timeout time.Duration, now time.Time) {
	l.totalLatency, l.pageCount = timeout, 1
	l.closeWindow(peer, now)
}

// getLatency returns zero for a peer without a current measurement.
func (l *pageLatencies) getLatency(peer ledger.NodeID, now time.Time) time.Duration {
	if m, isKnown := l.byPeer[peer]; isKnown && timing.GetRemaining(m.lifetime, m.measuredAt, now) > 0 {
		return m.pageLatency
	}
	return 0
}
