package consensus

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	minRelayTimeout  = 100 * time.Millisecond
	minLeaderTimeout = 300 * time.Millisecond
	maxLatencySample = 2 * time.Second
	// A term's first commit follows three syncs, each of which may wait for an earlier one.
	syncsPerLeaderTimeout = 6
)

// timeouts derives the timeouts from the observed time between a vote and its certificate.
type timeouts struct {
	latency timing.LatencyEstimator
	// ceiling keeps a faulty leader from teaching voters to tolerate it: within a
	// term, the leader timeout at most doubles from its lowest value.
	ceiling time.Duration
	// syncLatencies has this voter's last syncs of its voting record.
	syncLatencies *timing.MedianWindow
}

func newTimeouts() timeouts {
	return timeouts{ceiling: 2 * minLeaderTimeout, syncLatencies: timing.NewMedianWindow(3)}
}

// getSyncTimeout returns the time that a commit may take if every disk is as slow as this voter's.
func (t *timeouts) getSyncTimeout() time.Duration {
	return syncsPerLeaderTimeout * min(t.syncLatencies.GetMedian(), maxLatencySample)
}

// addSample counts at most the relay timeout, so that one stall does not lengthen the next.
func (t *timeouts) addSample(sample time.Duration) {
	t.latency.AddSample(min(sample, t.getRelayTimeout(), maxLatencySample))
	t.ceiling = min(t.ceiling, 2*t.getLeaderTimeout())
}

func (t *timeouts) startTerm() { t.ceiling = 2 * t.getLeaderTimeout() }

func (t *timeouts) getLeaderTimeout() time.Duration {
	return min(max(minLeaderTimeout, 10*t.latency.GetSmoothed()), t.ceiling)
}

func (t *timeouts) getRelayTimeout() time.Duration {
	return t.getLeaderTimeout() / (minLeaderTimeout / minRelayTimeout)
}
