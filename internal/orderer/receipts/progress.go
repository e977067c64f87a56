package receipts

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

// A bundle that no client awaits only shows the executors' progress. Unless all filters of row 0 send it, as while one is down,
// it is verified after half of progressPeriod to all of it. The bundles of all collections then share two batches per period.
const progressPeriod = 50 * time.Millisecond

// progressScheduler decides when the collections verify such bundles.
type progressScheduler struct {
	env   node.Env
	timer node.Timer
	// waiting is in order of since.
	waiting []waitingReceiver
}

type waitingReceiver struct {
	receiver *Receiver
	since    time.Time
}

func (s *progressScheduler) addReceiver(r *Receiver) {
	if !slices.ContainsFunc(s.waiting, func(each waitingReceiver) bool { return each.receiver == r }) {
		s.waiting = append(s.waiting, waitingReceiver{r, s.env.Now()})
		s.resetTimer()
	}
}

func (s *progressScheduler) removeReceiver(r *Receiver) {
	s.waiting = slices.DeleteFunc(s.waiting, func(each waitingReceiver) bool { return each.receiver == r })
	s.resetTimer()
}

func (s *progressScheduler) resetTimer() {
	if len(s.waiting) == 0 {
		s.timer.Stop()
	} else {
		s.timer.Reset(timing.GetRemaining(progressPeriod, s.waiting[0].since, s.env.Now()))
	}
}

// takeDueReceivers runs when the timer fires.
func (s *progressScheduler) takeDueReceivers() (due []*Receiver) {
	for len(s.waiting) > 0 && timing.GetRemaining(progressPeriod/2, s.waiting[0].since, s.env.Now()) == 0 {
		due, s.waiting = append(due, s.waiting[0].receiver), s.waiting[1:]
	}
	s.resetTimer()
	return due
}

// verifyProgress starts one batch for all due collections.
func (v *Verifier) verifyProgress() {
	for _, r := range v.progress.takeDueReceivers() {
		r.queueUnawaited()
	}
	v.verifyOverdue()
}
