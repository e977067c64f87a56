package host

import (
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/transport/poller"
)

const (
	// inputGuard is how long before a precise timer the event loop stops taking input. It exceeds an ordinary turn of the loop.
	inputGuard = 400 * time.Microsecond
	// wakeUpLead is how long before a precise timer a waiting event loop is woken.
	wakeUpLead = inputGuard + poller.MaxLateness
	// maxJitter bounds a secret delay, which masks what input leaves behind in caches and in the scheduler.
	maxJitter = 400 * time.Microsecond
)

// NewPreciseTimer implements node.Env.
func (h *host) NewPreciseTimer(fire func()) node.Timer {
	return &timer{queue: &h.preciseTimers, fire: fire, heapIndex: -1}
}

// getWakeUpTime returns when the event loop must run for a timer, or the zero time if none is running.
func (h *host) getWakeUpTime() time.Time {
	ordinary, precise := h.timers.getNextDeadline(), h.preciseTimers.getNextDeadline()
	if early := precise.Add(-wakeUpLead); !precise.IsZero() && (ordinary.IsZero() || early.Before(ordinary)) {
		return early
	}
	return ordinary
}

// firePreciseTimer waits for the next precise timer, if that is near, fires it and writes its messages.
//
// Input would otherwise move those writes: it makes a waiting loop punctual, and a busy one late.
// The loop therefore spends the last moments in a system call that no input interrupts.
func (h *host) firePreciseTimer() {
	queue := &h.preciseTimers
	if h.isStopping || len(queue.timers) == 0 || queue.timers[0].deadline-queue.getElapsed() > wakeUpLead {
		return
	}
	h.flushUnlessFailed()
	// A sum has no sharp edges, at which a small shift would show. The generator is ChaCha8 with a secret seed.
	jitter := rand.N(maxJitter/2) + rand.N(maxJitter/2) //nolint:gosec // See above.
	h.network.SleepUntil(queue.getNextDeadline().Add(jitter))
	queue.fireFirst()
	h.flushUnlessFailed()
}

func (h *host) flushUnlessFailed() {
	if h.failure == nil {
		h.network.Flush()
	}
}
