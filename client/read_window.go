package client

import (
	"container/heap"
	"time"
)

// A dependency read stays in flight for as long as its dependency lags. Such reads therefore have a window of their own,
// and leave the head of the queue while it is closed.

// getWindow returns the window that r counts against.
func (t *route) getWindow(r *request) *congestionWindow {
	if r.dependencyIDs != "" {
		return &t.readWindow
	}
	return &t.window
}

// updateBlockedReads moves the oldest reads between the two heaps of the queue, as readWindow opens and closes.
func (t *route) updateBlockedReads(now time.Time) {
	q := &t.queue
	if t.readWindow.isOpen(now) {
		for range min(len(q.blockedReads), requestsPerFlush) {
			heap.Push(&q.waiting, heap.Pop(&q.blockedReads))
		}
		return
	}
	for len(q.waiting) > 0 && q.waiting[0].dependencyIDs != "" {
		heap.Push(&q.blockedReads, heap.Pop(&q.waiting))
	}
}
