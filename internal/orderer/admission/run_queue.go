package admission

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

const (
	// runQueueProbePeriod is the delay of the timer whose lateness is measured.
	runQueueProbePeriod = 23 * time.Millisecond
	// maxLatenessSample keeps one stall from counting as a shortage of cores.
	maxLatenessSample = 20 * time.Millisecond
	// latenessSmoothing is the number of recent samples that the average mostly depends on.
	latenessSmoothing = 32
)

// runQueueProbe estimates how long this process waits for a core, from the lateness of a timer. Unlike the latency
// of a message, that includes neither the network nor the filters' deadlines.
type runQueueProbe struct {
	timer           node.Timer
	dueAt           time.Time
	averageLateness time.Duration
}

// startSample starts the timer unless it is running. It is called for each delivery, so an idle orderer runs no timer.
func (p *runQueueProbe) startSample(env node.Env) {
	if p.timer == nil {
		p.timer = env.NewTimer(func() { p.addLateness(env.Now().Sub(p.dueAt)) })
	}
	if !p.timer.IsRunning() {
		p.dueAt = env.Now().Add(runQueueProbePeriod)
		p.timer.Reset(runQueueProbePeriod)
	}
}

func (p *runQueueProbe) addLateness(lateness time.Duration) {
	p.averageLateness += (min(max(lateness, 0), maxLatenessSample) - p.averageLateness) / latenessSmoothing
}
