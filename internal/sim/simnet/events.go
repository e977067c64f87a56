package simnet

import (
	"container/heap"
	"fmt"
	"path"
	"reflect"
	"runtime"
	"slices"
	"time"
)

// event is a callback at a virtual time.
type event struct {
	at time.Duration
	// sequence orders the events of one instant.
	sequence uint64
	// owner is the host on whose event loop the event runs, or nil for the network itself.
	owner *Host
	// run is nil once the event is canceled.
	run func()
	// timer is set if the event fires one.
	timer *timer
	// isJob is set if the event runs off the event loop.
	isJob bool
	// heapIndex is -1 outside the queue.
	heapIndex int
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q eventQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].heapIndex, q[j].heapIndex = i, j
}

func (q *eventQueue) Push(value any) {
	pushed := value.(*event)
	pushed.heapIndex = len(*q)
	*q = append(*q, pushed)
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	popped := (*q)[last]
	(*q)[last], *q, popped.heapIndex = nil, (*q)[:last], -1
	return popped
}

func (n *Network) scheduleEvent(owner *Host, at time.Duration, run func()) *event {
	n.lastSequence++
	scheduled := &event{at: max(at, n.elapsed), sequence: n.lastSequence, owner: owner, run: run}
	heap.Push(&n.queue, scheduled)
	return scheduled
}

func (n *Network) cancelEvent(canceled *event) {
	canceled.run = nil
	if canceled.heapIndex >= 0 {
		heap.Remove(&n.queue, canceled.heapIndex)
	}
}

func (n *Network) cancelHostEvents(host *Host) {
	canceled := slices.Concat(host.deferred, host.processor.running, host.processor.loopQueue, host.processor.jobQueue)
	host.deferred = nil
	for _, queued := range n.queue {
		if queued.owner == host {
			canceled = append(canceled, queued)
		}
	}
	for _, each := range canceled {
		n.cancelEvent(each)
	}
}

// runNextEvent runs the first event, and returns false if none is due by deadline.
func (n *Network) runNextEvent(deadline time.Duration) bool {
	if len(n.queue) == 0 || n.queue[0].at > deadline {
		return false
	}
	next := heap.Pop(&n.queue).(*event)
	n.elapsed = max(n.elapsed, next.at)
	if next.owner != nil && next.owner.isPaused {
		next.owner.deferred = append(next.owner.deferred, next)
	} else if next.owner == nil || !next.owner.queueEvent(next) {
		n.runEvent(next)
	}
	return true
}

func (n *Network) runEvent(next *event) {
	if next.owner != nil {
		n.mixHash(uint64(next.owner.id))
	}
	n.eventCount++
	n.mixHash(uint64(n.elapsed))
	n.runningHost = next.owner
	next.run()
	n.runningHost = nil
	if n.OnEventEnd != nil && next.owner != nil {
		n.OnEventEnd(next.owner)
	}
}

// DescribeTimers returns the host, the deadline and the callback of each running timer.
func (n *Network) DescribeTimers() (lines []string) {
	for _, queued := range n.queue {
		if queued.timer != nil {
			callback := runtime.FuncForPC(reflect.ValueOf(queued.timer.fire).Pointer()).Name()
			lines = append(lines, fmt.Sprintf("%s in %v: %s", queued.owner.id, queued.at-n.elapsed, path.Base(callback)))
		}
	}
	return lines
}

// mixHash adds value to the event hash with one step of word-wise FNV-1a.
func (n *Network) mixHash(value uint64) { n.hash = (n.hash ^ value) * 0x100000001b3 }
