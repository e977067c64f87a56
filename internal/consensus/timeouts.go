package consensus

import (
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	minRelayTimeout  = 100 * time.Millisecond
	minLeaderTimeout = 300 * time.Millisecond
	maxLatencySample = 2 * time.Second
	// A term's first commit follows three syncs, each of which may wait for an earlier one.
	syncsPerLeaderTimeout = 6

	relayTimeoutsPerLeaderTimeout = minLeaderTimeout / minRelayTimeout
)

// timeouts derives the timeouts from the observed time between a vote and its certificate.
type timeouts struct {
	latency timing.LatencyEstimator
	// ceiling keeps a faulty leader from teaching voters to tolerate it: within a
	// term, the leader timeout at most doubles from its lowest value.
	ceiling time.Duration
	// syncLatencies has this voter's last syncs of its voting record.
	syncLatencies *timing.MedianWindow
	getExtension  func() time.Duration
}

func newTimeouts(getExtension func() time.Duration) timeouts {
	return timeouts{ceiling: 2 * minLeaderTimeout, syncLatencies: timing.NewMedianWindow(3), getExtension: getExtension}
}

// getSyncTimeout returns the time that a commit may take if every disk is as slow as this voter's.
func (t *timeouts) getSyncTimeout() time.Duration {
	return syncsPerLeaderTimeout * min(t.syncLatencies.GetMedian(), maxLatencySample)
}

// addSample counts at most the relay timeout, so that one stall does not lengthen the next.
func (t *timeouts) addSample(sample time.Duration) {
	t.latency.AddSample(min(sample, t.getBaseTimeout()/relayTimeoutsPerLeaderTimeout, maxLatencySample))
	t.ceiling = min(t.ceiling, 2*t.getBaseTimeout())
}

func (t *timeouts) startTerm() { t.ceiling = 2 * t.getBaseTimeout() }

func (t *timeouts) getLeaderTimeout() time.Duration {
	return t.getBaseTimeout() + t.getExtension()
}

// getBaseTimeout returns the leader timeout without an overload.
func (t *timeouts) getBaseTimeout() time.Duration {
	return min(max(minLeaderTimeout, 10*t.latency.GetSmoothed()), t.ceiling)
}

func (t *timeouts) getRelayTimeout() time.Duration {
	return t.getLeaderTimeout() / relayTimeoutsPerLeaderTimeout
}

// extensibleTimer is the timer of a timeout that includes 1/divisor of the extension. An overload is measured only
// after it has begun, so the timer also waits for what the extension has grown since Reset.
type extensibleTimer struct {
	node.Timer
	getExtension func() time.Duration
	// includedExtension is the part of the extension that the schedule includes.
	includedExtension time.Duration
}

func (r *Replica) newExtensibleTimer(divisor time.Duration, fire func()) node.Timer {
	t := &extensibleTimer{getExtension: func() time.Duration { return r.GetTimeoutExtension() / divisor }}
	t.Timer = r.newTimer(func() {
		if growth := t.getExtension() - t.includedExtension; growth > 0 {
			t.Reset(growth)
		} else {
			fire()
		}
	})
	return t
}

// Reset implements node.Timer. delay must include the current extension.
func (t *extensibleTimer) Reset(delay time.Duration) {
	t.includedExtension = t.getExtension()
	t.Timer.Reset(delay)
}
