package consensus

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	minRelayTimeout  = 100 * time.Millisecond
	minLeaderTimeout = 300 * time.Millisecond
	maxLatencySample = 2 * time.Second
)

// timeouts derives the timeouts from the observed time between a vote and its certificate.
type timeouts struct {
	latency timing.LatencyEstimator
	// ceiling keeps a faulty leader from teaching voters to tolerate it: within a
	// term, the leader timeout at most doubles from its lowest value.
	ceiling time.Duration
}

func newTimeouts() timeouts { return timeouts{ceiling: 2 * minLeaderTimeout} }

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
