package client

import (
	"slices"
	"time"
)

// lateCallInterval is how long a call that would miss its deadline waits before it is considered again.
const lateCallInterval = 100 * time.Millisecond

// delayLateCalls takes the calls out of r, which is about to enter the window, that an overloaded link would not
// answer before their deadlines. They would end as unknown, and take the link from calls that still have time.
func (t *route) delayLateCalls(r *request, now time.Time) {
	large := &t.window.large
	if !large.isOverloaded(now) || r.sealed != nil || countTransferBytes(r.calls...) <= maxSmallSubmissionBytes {
		return
	}
	var timelyCalls, lateCalls []*call
	byteCount, minRemaining := 0, RetryWindow
	// All calls of a request are answered together. The newest usually have the most time, so they are selected first.
	for _, pending := range slices.Backward(r.calls) {
		remaining := minRemaining
		if deadline, hasDeadline := pending.ctx.Deadline(); hasDeadline {
			remaining = min(remaining, deadline.Sub(now))
		}
		// The samples may measure latency instead of transfer time, so they are not extrapolated to a larger call.
		callBytes := min(countTransferBytes(pending), large.lastAnsweredBytes)
		if total := byteCount + callBytes; large.estimateLatency(total) <= remaining {
			timelyCalls, byteCount, minRemaining = append(timelyCalls, pending), total, remaining
		} else {
			lateCalls = append(lateCalls, pending)
		}
	}
	if len(lateCalls) == 0 {
		return
	}
	slices.Reverse(timelyCalls)
	slices.Reverse(lateCalls)
	late := r.renew(lateCalls)
	late.retryAt = now.Add(lateCallInterval)
	t.queue.delayed, r.calls = append(t.queue.delayed, late), timelyCalls
}
