package client

import (
	"container/heap"
	"time"
)

const (
	// The requests in flight may take minWindowBytes, or what was answered in one maxQueueDelay.
	minWindowBytes = 2 << 20
	// maxQueueDelay is how long the bytes in flight may delay a further request, so that none expires on a slow link.
	maxQueueDelay = 4 * time.Second
	// A call may spend 1/deadlineDivisor of its remaining time behind other bytes. The rest is for its own round trip.
	deadlineDivisor = 2
	// minTransferBytesPerSecond bounds the estimate, since a stalled cluster delays few bytes by much.
	minTransferBytesPerSecond = 64 << 10
	// Each answer takes 1/sampleDecayDivisor off the weight of the earlier ones.
	sampleDecayDivisor = 8
	// lateCallInterval is how long a call that would miss its deadline waits before it is considered again.
	lateCallInterval = 100 * time.Millisecond
)

// byteWindow bounds the bytes of one route's requests in flight, reservations included, by the delay that they cause.
// See journal/client-congestion.md.
type byteWindow struct {
	inFlightBytes int
	// answeredBytes covers the time since periodStart, and previousAnsweredBytes the period before it.
	periodStart                          time.Time
	answeredBytes, previousAnsweredBytes int
	// baseLatency is the lowest latency since a request last had the window to itself.
	baseLatency time.Duration
	// Requests with sampledBytes ahead of them took sampledDelay longer than baseLatency.
	sampledBytes int
	sampledDelay time.Duration
}

// windowEntry describes a request in a byteWindow.
type windowEntry struct {
	byteCount, bytesAhead int
	enteredAt             time.Time
}

func countTransferBytes(calls ...*call) (byteCount int) {
	for _, pending := range calls {
		byteCount += len(pending.getEncoding().Encoded) + pending.reservedBytes
	}
	return byteCount
}

func (w *byteWindow) addEntry(byteCount int, now time.Time) windowEntry {
	w.inFlightBytes += byteCount
	return windowEntry{byteCount, w.inFlightBytes - byteCount, now}
}

func (w *byteWindow) removeEntry(entry windowEntry) { w.inFlightBytes -= entry.byteCount }

// recordTransfer notes that the link has carried entry.
func (w *byteWindow) recordTransfer(entry windowEntry, now time.Time) {
	if now.Sub(w.periodStart) > maxQueueDelay {
		w.periodStart, w.previousAnsweredBytes, w.answeredBytes = now, w.answeredBytes, 0
	}
	w.answeredBytes += entry.byteCount
}

// recordAnswer samples only the latency above the base, which tells a slow link from a distant cluster.
func (w *byteWindow) recordAnswer(entry windowEntry, now time.Time) {
	w.recordTransfer(entry, now)
	latency := now.Sub(entry.enteredAt)
	if entry.bytesAhead == 0 || latency < w.baseLatency {
		w.baseLatency = latency
	}
	// Without a queue only the delay decays, so an estimate from an earlier overload fades.
	w.sampledDelay += latency - w.baseLatency - w.sampledDelay/sampleDecayDivisor
	if entry.bytesAhead > 0 {
		w.sampledBytes += entry.bytesAhead - w.sampledBytes/sampleDecayDivisor
	}
}

// estimateDelay returns how long a request would wait for the bytes in flight and addedBytes.
func (w *byteWindow) estimateDelay(addedBytes int) time.Duration {
	delayPerByte := min(float64(w.sampledDelay)/float64(max(w.sampledBytes, 1)), float64(time.Second)/minTransferBytesPerSecond)
	return time.Duration(delayPerByte * float64(w.inFlightBytes+addedBytes))
}

// hasRoomAfter reports whether a call of any size may follow addedBytes. That is always true in an empty window.
func (w *byteWindow) hasRoomAfter(addedBytes int) bool {
	return w.inFlightBytes+addedBytes < max(minWindowBytes, w.answeredBytes, w.previousAnsweredBytes) && w.estimateDelay(addedBytes) < maxQueueDelay
}

// isLateAfter reports whether c would miss its deadline after a wait of delay. The first part of a staged transaction also
// needs the time for the later rounds.
func (c *call) isLateAfter(delay time.Duration, now time.Time) bool {
	if c.onAdmitted != nil {
		delay *= stagedRoundCount
	}
	deadline, hasDeadline := c.ctx.Deadline()
	return hasDeadline && delay > max(deadline.Sub(now)/deadlineDivisor, 0)
}

// fitIntoWindow leaves in r, which is about to enter the window, only the calls that the window admits. A call that would
// miss its deadline lets later ones pass, since it would end as unknown and take the link from calls that have time.
func (t *route) fitIntoWindow(r *request, now time.Time) {
	if r.sealed != nil {
		return
	}
	window, calls := &t.getWindow(r).bytes, r.calls
	var lateCalls []*call
	r.calls = calls[:0]
	for index, addedBytes := 0, 0; index < len(calls); index++ {
		if !window.hasRoomAfter(addedBytes) {
			rest := r.renew(calls[index:])
			rest.rank += uint64(addedBytes)
			heap.Push(&t.queue.waiting, rest)
			break
		}
		pending, delay := calls[index], window.estimateDelay(addedBytes)
		if pending.isLateAfter(delay, now) {
			lateCalls = append(lateCalls, pending)
			continue
		}
		r.calls, addedBytes = append(r.calls, pending), addedBytes+countTransferBytes(pending)
		if pending.onAdmitted != nil {
			go pending.onAdmitted()
		}
	}
	if len(lateCalls) > 0 {
		late := r.renew(lateCalls)
		late.readyAt = now.Add(lateCallInterval)
		t.queue.delayed = append(t.queue.delayed, late)
	}
}
