package host

import (
	"runtime"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/poller"
)

// A job on a worker costs two thread wake-ups, which is more than executing a small block. While its jobs are short, an
// executor therefore runs one job per round inline: on the event loop's goroutine, after the round's output is written.
//
// No job can stall the loop for longer than maxInlineDuration. A standby goroutine then takes over the loop, and the
// goroutine of the job becomes the standby afterwards. See journal/block-cost.md.
const (
	maxInlineDuration = 1500 * time.Microsecond
	// inlineBackoff is how long after a longer job all jobs go to workers.
	inlineBackoff = 50 * time.Millisecond
)

type job struct{ work, done func() }

// inlineJobs belongs to the event loop, except for isRunning and alarm.
type inlineJobs struct {
	// queued is the job for the end of this round, or nil.
	queued *job
	// isRunning is true during an inline job. The goroutine that resets it owns the event loop.
	isRunning  atomic.Bool
	alarm      *poller.Alarm
	hasStandby bool
	backoffEnd time.Duration
}

// usesInlineJobs is false for an orderer, whose jobs mostly wait for the disk, and for a filter, whose ticks no job may delay.
func (h *host) usesInlineJobs() bool {
	return h.self.Role() == ledger.RoleExecutor && runtime.GOMAXPROCS(0) > 1
}

// runLoopWithStandby returns once the machine stops. An inline job may still be running then.
func (h *host) runLoopWithStandby() (err error) {
	if h.inline.alarm, err = poller.NewAlarm(); err != nil {
		return err
	}
	h.inline.hasStandby = true
	loopEnded := make(chan struct{})
	alternateRoles := func(ownsLoop bool) {
		for ; ownsLoop || h.awaitLoop(loopEnded); ownsLoop = false {
			if hasStopped := h.runLoop(); hasStopped {
				close(loopEnded)
				h.inline.alarm.SetDeadline(time.Now())
				return
			}
		}
	}
	h.workerGroup.Go(func() { alternateRoles(false) })
	h.workerGroup.Go(func() { alternateRoles(true) })
	<-loopEnded
	return nil
}

// awaitLoop blocks until the caller has taken over the event loop, or loopEnded is closed.
func (h *host) awaitLoop(loopEnded <-chan struct{}) (ownsLoop bool) {
	for {
		h.inline.alarm.AwaitDeadline()
		if h.inline.isRunning.Swap(false) {
			h.inline.hasStandby = false
			return true
		}
		select {
		case <-loopEnded:
			return false
		default:
		}
	}
}

// queueInlineJob reports whether added will run inline. A job that it replaces goes to a worker, so jobs start in order.
func (h *host) queueInlineJob(added job) bool {
	if h.inline.queued != nil {
		h.startWorkerJob(*h.inline.queued)
		h.inline.queued = nil
	}
	if h.inline.hasStandby && h.timers.getElapsed() >= h.inline.backoffEnd {
		h.inline.queued = &added
	}
	return h.inline.queued != nil
}

// runInlineJob runs the queued job, and reports whether the caller still owns the event loop.
func (h *host) runInlineJob() (ownsLoop bool) {
	running := h.inline.queued
	h.inline.queued = nil
	h.inline.isRunning.Store(true)
	h.inline.alarm.SetDeadline(time.Now().Add(maxInlineDuration))
	running.work()
	if !h.inline.isRunning.Swap(false) {
		h.network.Post(func() {
			h.inline.hasStandby = true
			h.finishJob(running.done, maxInlineDuration)
		})
		return false
	}
	h.inline.alarm.CancelDeadline()
	h.finishJob(running.done, 0)
	return true
}

func (h *host) finishJob(done func(), duration time.Duration) {
	if duration >= maxInlineDuration {
		h.inline.backoffEnd = h.timers.getElapsed() + inlineBackoff
	}
	if done != nil && !h.isStopping {
		done()
	}
}

// closeAlarm runs after both goroutines have ended.
func (j *inlineJobs) closeAlarm() error {
	if j.alarm == nil {
		return nil
	}
	return j.alarm.Close()
}
