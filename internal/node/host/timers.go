package host

import (
	"container/heap"
	"math"
	"time"

	"pinegate.example/cordon/internal/node"
)

// maxTimerDelay keeps deadlines from overflowing.
const maxTimerDelay = time.Duration(math.MaxInt64 / 2)

// timerQueue is a heap of the running timers. Their deadlines count from epoch.
type timerQueue struct {
	epoch  time.Time
	timers timerHeap
}

type timer struct {
	queue    *timerQueue
	fire     func()
	deadline time.Duration
	// heapIndex is -1 while the timer is stopped.
	heapIndex int
}

// NewTimer implements node.Env.
func (h *host) NewTimer(fire func()) node.Timer {
	return &timer{queue: &h.timers, fire: fire, heapIndex: -1}
}

// fireTimers fires the timers that are due. One that is reset meanwhile waits for the next call.
func (h *host) fireTimers() {
	h.fireOrdinaryTimers()
	h.firePreciseTimer()
}

func (h *host) fireOrdinaryTimers() {
	now := h.timers.getElapsed()
	for !h.isStopping && len(h.timers.timers) > 0 && h.timers.timers[0].deadline < now {
		h.timers.fireFirst()
	}
}

func (q *timerQueue) fireFirst() { heap.Pop(&q.timers).(*timer).fire() }

func (q *timerQueue) getElapsed() time.Duration { return time.Since(q.epoch) }

// getNextDeadline returns the zero time if no timer is running.
func (q *timerQueue) getNextDeadline() time.Time {
	if len(q.timers) == 0 {
		return time.Time{}
	}
	return q.epoch.Add(q.timers[0].deadline)
}

// Reset implements node.Timer.
func (t *timer) Reset(delay time.Duration) {
	t.deadline = t.queue.getElapsed() + min(max(delay, 0), maxTimerDelay)
	if t.IsRunning() {
		heap.Fix(&t.queue.timers, t.heapIndex)
	} else {
		heap.Push(&t.queue.timers, t)
	}
}

// Stop implements node.Timer.
func (t *timer) Stop() {
	if t.IsRunning() {
		heap.Remove(&t.queue.timers, t.heapIndex)
	}
}

// IsRunning implements node.Timer.
func (t *timer) IsRunning() bool { return t.heapIndex >= 0 }

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].heapIndex, timers[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.heapIndex = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.heapIndex = nil, (*h)[:last], -1
	return t
}
