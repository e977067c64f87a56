package statesync

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

// maxBackgroundPause keeps background work going on an overloaded machine, and after a jump of the clock.
const maxBackgroundPause = 250 * time.Millisecond

// pacer runs background jobs one at a time, and pauses after each in proportion to its duration. That
// includes the job's wait for a processor, so the work slows down when the node is busy.
type pacer struct {
	scope  scope
	timer  node.Timer
	resume func()
}

func newPacer(scope scope) *pacer {
	p := &pacer{scope: scope}
	p.timer = scope.env.NewTimer(func() { p.resume() })
	return p
}

// runJob runs work and then finish, pauses for pauseFactor times as long as work took, and then calls resume.
func (p *pacer) runJob(work func() error, finish func() (pauseFactor int), resume func()) {
	start := p.scope.env.Now()
	p.scope.runJob(work, func() {
		elapsed := min(p.scope.env.Now().Sub(start), maxBackgroundPause)
		if pause := min(time.Duration(finish())*elapsed, maxBackgroundPause); pause > 0 {
			p.resume = resume
			p.timer.Reset(pause)
		} else {
			resume()
		}
	})
}
