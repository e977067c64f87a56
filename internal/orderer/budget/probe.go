package budget

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

const (
	// probePeriod is the delay of the timer whose lateness is measured.
	probePeriod = 23 * time.Millisecond
	// The node is overloaded once every sample for minOverloadDuration has been later than maxLateness.
	// A sample counts as at most half of that duration, so a single stall is no overload.
	maxLateness         = 5 * time.Millisecond
	minOverloadDuration = 100 * time.Millisecond
	// That duration is overloadCollectionTime divided by the active collections, if that is longer, up to maxOverloadDuration.
	overloadCollectionTime = 6 * time.Second
	maxOverloadDuration    = time.Second
	// peakHalfLife is the time in which the peak lateness halves.
	peakHalfLife = time.Second
)

// Probe measures how long an event waits for a core and for the event loop, as the lateness of a timer. Unlike the
// latency of a message, that includes neither the network nor any delay that a peer chooses.
type Probe struct {
	env          node.Env
	handleSample func(lateness time.Duration)
	timer        node.Timer
	dueAt        time.Time
	// lateDuration is the time that the consecutive late samples cover.
	lateDuration time.Duration
	// peakSeconds is the highest recent lateness.
	peakSeconds decayingValue
}

// NewProbe returns an idle probe that passes each sample to handleSample.
func NewProbe(env node.Env, handleSample func(lateness time.Duration)) *Probe {
	p := &Probe{env: env, handleSample: handleSample, peakSeconds: decayingValue{halfLife: peakHalfLife}}
	p.timer = env.NewTimer(p.finishSample)
	return p
}

// StartSample starts the timer unless it is running. It runs for each block, so an idle orderer runs no timer.
func (p *Probe) StartSample() {
	if !p.timer.IsRunning() {
		p.dueAt = p.env.Now().Add(probePeriod)
		p.timer.Reset(probePeriod)
	}
}

func (p *Probe) finishSample() {
	now := p.env.Now()
	lateness := max(now.Sub(p.dueAt), 0)
	if p.lateDuration += min(probePeriod+lateness, minOverloadDuration/2); lateness <= maxLateness {
		p.lateDuration = 0
	}
	p.peakSeconds.setValue(max(p.peakSeconds.getValue(now), min(lateness, time.Second).Seconds()), now)
	p.handleSample(lateness)
}

// getPeakLateness returns the highest recent lateness, which is at most one second.
func (p *Probe) getPeakLateness() time.Duration {
	return time.Duration(p.peakSeconds.getValue(p.env.Now()) * float64(time.Second))
}

// isOverloaded requires a longer delay if few collections are active. A virtual machine's other tenants cause short
// ones, and only the blocks of many collections can build a backlog before a longer one has been measured.
func (p *Probe) isOverloaded(activeCount int) bool {
	return p.lateDuration >= min(max(overloadCollectionTime/time.Duration(max(activeCount, 1)), minOverloadDuration), maxOverloadDuration)
}
