package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

const (
	// probePeriod is the delay of the timer whose lateness is measured.
	probePeriod = 23 * time.Millisecond
	// peakHalfLife is the time in which the peak lateness halves.
	peakHalfLife = time.Second
)

// probe measures how long an event waits for a core and for the event loop, as the lateness of a timer. Unlike the
// latency of a message, that includes neither the network nor any delay that a peer chooses.
type probe struct {
	env          node.Env
	handleSample func(lateness time.Duration)
	timer        node.Timer
	dueAt        time.Time
	// peakSeconds is the highest recent lateness.
	peakSeconds decayingValue
}

// newProbe returns an idle probe that passes each sample to handleSample.
func newProbe(env node.Env, handleSample func(lateness time.Duration)) *probe {
	p := &probe{env: env, handleSample: handleSample, peakSeconds: decayingValue{halfLife: peakHalfLife}}
	p.timer = env.NewTimer(p.finishSample)
	return p
}

// startSample starts the timer unless it is running.
func (p *probe) startSample() {
	if !p.timer.IsRunning() {
		p.dueAt = p.env.Now().Add(probePeriod)
		p.timer.Reset(probePeriod)
	}
}

func (p *probe) finishSample() {
	now := p.env.Now()
	lateness := max(now.Sub(p.dueAt), 0)
	p.peakSeconds.setValue(max(p.peakSeconds.getValue(now), min(lateness, time.Second).Seconds()), now)
	p.handleSample(lateness)
}

// getPeakLateness returns the highest recent lateness, which is at most one second.
func (p *probe) getPeakLateness() time.Duration {
	return time.Duration(p.peakSeconds.getValue(p.env.Now()) * float64(time.Second))
}
