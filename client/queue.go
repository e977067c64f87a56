package client

import (
	"container/heap"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// requestsPerFlush is how many requests one task signs and then sends with one write.
	requestsPerFlush = 32
	// A write costs the client and the orderer more than a signature. A busy route or connection therefore collects
	// requests for a fraction of the route's latency beyond unloadedLatency. An idle one waits for nothing.
	// See journal/client-cost.md.
	unloadedLatency      = 20 * time.Millisecond
	flushIntervalDivisor = 32
	maxFlushInterval     = 6 * time.Millisecond
	// A shorter interval than minFlushInterval is not kept, since a timer of an idle process takes a millisecond.
	minFlushInterval = 400 * time.Microsecond
	// waitingPerScan bounds the waiting requests that a scan visits, on average.
	waitingPerScan = 1024
)

// requestHeap orders requests by rank, the lowest first.
type requestHeap []*request

func (h requestHeap) Len() int           { return len(h) }
func (h requestHeap) Less(a, b int) bool { return h[a].rank < h[b].rank }
func (h requestHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *requestHeap) Push(r any)        { *h = append(*h, r.(*request)) }

func (h *requestHeap) Pop() any {
	lastIndex := len(*h) - 1
	r := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return r
}

// batchKey identifies the calls of one route that can share a submission.
type batchKey struct {
	owner        *Client
	isCrossShard bool
	isKeyProbe   bool
	isFollowUp   bool
	sizeClass    int
	// isKeyClaimed is submission.Draft.IsKeyClaimed. A claim sets it too, to share submissions with claimed transactions.
	isKeyClaimed bool
	// checkedShards is submission.Draft.CheckedShards. Only a retry has any.
	checkedShards uint64
	// allowsStaleReads is submission.Draft.AllowsStaleReads. Only calls with a dependency have it.
	allowsStaleReads bool
	// extraSteps is submission.Draft.ExtraSteps.
	extraSteps int
	// A submission has one credential, and orderers reject all of it for one minimum position.
	credentialIndex, firstCredentialIndex int
	dependencyIDs                         string
}

func (c *call) buildBatchKey(isCrossShard bool) batchKey {
	var dependencyIDs []byte
	for _, dependency := range c.dependencies {
		dependencyIDs = binary.BigEndian.AppendUint64(dependencyIDs, uint64(dependency.ID))
	}
	return batchKey{
		owner: c.owner, isCrossShard: isCrossShard, dependencyIDs: string(dependencyIDs), firstCredentialIndex: c.firstCredentialIndex,
		credentialIndex:  c.owner.getIdentity().FindCredential(c.target.Collection, c.transaction, time.Now()),
		isFollowUp:       c.isFollowUp,
		allowsStaleReads: len(c.dependencies) > 0 && allowsStaleReads(c.ctx),
		isKeyClaimed:     !c.keyClaimedAt.IsZero() || c.transaction.Claim != nil,
	}
}

// sendQueue holds the requests of one route that no orderer has. A submission
// takes whatever its identity added before it was signed.
type sendQueue struct {
	waiting requestHeap
	// blockedReads holds the dependency reads that have reached the head of waiting while their window was closed.
	blockedReads requestHeap
	packer       packer
	// delayed holds the requests that rejoin waiting at their readyAt.
	delayed []*request
	// renewed holds the requests that are in the window, and need a new signature.
	renewed []*request
	ranks   fairRanks
	// flushCount is the number of flushRequests tasks that are queued or running.
	flushCount       int
	skippedScanCount int
	// A flush that is not full starts no earlier than nextFlushAt.
	nextFlushAt time.Time
	// flushTimer awaits wakeAt, unless that is zero.
	flushTimer *time.Timer
	wakeAt     time.Time
}

func (q *sendQueue) addCall(key batchKey, pending *call, latency time.Duration, now time.Time) {
	key.sizeClass = classifySize(pending)
	source, packingInterval := q.packer.recordCall(key, latency, now)
	r, rank := source.open, q.ranks.assignRank(key.sizeClass, key.isFollowUp, countTransferBytes(pending))
	if r == nil || !r.hasRoomFor(pending) {
		r = &request{batchKey: key, route: pending.route, rank: rank, sender: source, checkedAt: now}
		if source.open = r; packingInterval > 0 {
			r.readyAt, q.packer.collecting = now.Add(packingInterval), append(q.packer.collecting, r)
		} else {
			heap.Push(&q.waiting, r)
		}
	}
	// The calls of concurrent goroutines may arrive out of order.
	if r.appendCall(pending); now.After(r.lastCallAt) {
		r.lastCallAt = now
	}
}

func (r *request) isOpen() bool { return r.sender != nil && r.sender.open == r }

func (r *request) closeBatch() {
	if r.isOpen() {
		r.sender.open = nil
	}
}

// addRetry queues an unsealed request at its readyAt, or now if that is zero.
func (t *route) addRetry(r *request) {
	t.mutex.Lock()
	isClosed := t.isClosed
	switch {
	case isClosed:
	case r.readyAt.IsZero():
		heap.Push(&t.queue.waiting, r)
		t.scheduleFlush(time.Now())
	default:
		t.queue.delayed = append(t.queue.delayed, r)
	}
	t.mutex.Unlock()
	if isClosed {
		abandonCalls(r.calls, ErrClosed)
	}
}

// canSend holds only while an orderer is connected, so that calls stay "not sent" until then.
func (t *route) canSend(now time.Time) bool {
	return len(t.queue.waiting) > 0 && t.isOpen(t.getWindow(t.queue.waiting[0]), now) && !t.isAwaitingKey(t.queue.waiting[0], now)
}

// scheduleFlush starts a task if there is none, or if those that exist are behind.
func (t *route) scheduleFlush(now time.Time) {
	q := &t.queue
	if q.packer.releaseCollected(&q.waiting, now); len(q.packer.collecting) > 0 {
		t.delayFlush(q.packer.collecting[0].readyAt, now)
	}
	if t.updateBlockedReads(now); len(q.waiting) > 0 {
		t.requestKeyReports(now)
	}
	unassignedCount := len(q.waiting) + len(q.renewed) - q.flushCount*requestsPerFlush
	switch {
	case unassignedCount <= 0 || q.flushCount >= t.workers.size:
	case unassignedCount < requestsPerFlush && now.Before(q.nextFlushAt):
		t.delayFlush(q.nextFlushAt, now)
	case len(q.renewed) > 0 || t.canSend(now):
		q.flushCount++
		q.nextFlushAt = now.Add(t.computeFlushInterval())
		t.workers.post(t.flushRequests)
	}
}

func (t *route) computeFlushInterval() time.Duration {
	interval := (t.retries.GetLatency() - unloadedLatency) / flushIntervalDivisor
	if interval >= minFlushInterval {
		return min(interval, maxFlushInterval)
	}
	return 0
}

// delayFlush has scheduleFlush run again no later than wakeAt.
func (t *route) delayFlush(wakeAt, now time.Time) {
	q := &t.queue
	switch {
	case q.flushTimer == nil:
		q.flushTimer = time.AfterFunc(wakeAt.Sub(now), t.resumeFlush)
	case q.wakeAt.IsZero() || wakeAt.Before(q.wakeAt):
		q.flushTimer.Reset(wakeAt.Sub(now))
	default:
		return
	}
	q.wakeAt = wakeAt
}

func (t *route) resumeFlush() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.queue.wakeAt = time.Time{}
	t.scheduleFlush(time.Now())
}

// flushRequests signs and sends the oldest requests that the window admits.
func (t *route) flushRequests() {
	requests := t.sealOldest()
	t.mutex.Lock()
	isClosed, now := t.isClosed, time.Now()
	for _, r := range requests {
		if isClosed || r.sealed == nil {
			t.leaveWindow(r)
			continue
		}
		t.requests[r.sealed.ID], r.firstSentAt = r, now
		t.sendRequest(r, now)
	}
	t.queue.flushCount--
	t.scheduleFlush(now)
	t.mutex.Unlock()
	if isClosed {
		for _, r := range requests {
			abandonCalls(r.calls, ErrClosed)
		}
		return
	}
	t.session.prepareKeys()
	t.target.crossSession.prepareKeys()
}

// sealOldest signs up to requestsPerFlush requests. It includes those that arrive while
// it signs, so that the end of a burst does not wait for the next flush.
func (t *route) sealOldest() []*request {
	requests := make([]*request, 0, requestsPerFlush)
	for {
		sealedCount := len(requests)
		if requests = t.takeUnsealed(requests); len(requests) == sealedCount {
			return requests
		}
		for _, r := range requests[sealedCount:] {
			r.seal()
		}
	}
}

// takeUnsealed moves the oldest requests into the window, and appends those that need a
// signature to requests, up to its capacity. It sends those that were signed before a rejection.
// It stops at a request that still takes calls, if it follows one of the same identity, so that more share its signature.
func (t *route) takeUnsealed(requests []*request) []*request {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	renewedCount := min(len(t.queue.renewed), cap(requests)-len(requests))
	requests = append(requests, t.queue.renewed[:renewedCount]...)
	t.queue.renewed = slices.Delete(t.queue.renewed, 0, renewedCount)
	for takenCount := len(requests); takenCount < cap(requests); takenCount++ {
		if t.updateBlockedReads(now); !t.canSend(now) {
			break
		}
		oldest := t.queue.waiting[0]
		if len(requests) > 0 && requests[len(requests)-1].batchKey == oldest.batchKey && oldest.isOpen() {
			break
		}
		if !oldest.isRemoved && oldest.needsKeyProbe() {
			t.startKeyProbe(oldest)
		}
		r := heap.Pop(&t.queue.waiting).(*request)
		r.closeBatch()
		if r.isRemoved {
			continue
		}
		t.queue.ranks.servedRank = max(t.queue.ranks.servedRank, r.rank)
		if t.fitIntoWindow(r, now); len(r.calls) == 0 {
			continue
		}
		if t.enterWindow(r, now); r.sealed == nil {
			requests = append(requests, r)
		} else {
			t.resendRequest(r, now)
		}
	}
	return requests
}

// scanQueue applies cancellations and ends delays. It visits a long queue less often.
func (t *route) scanQueue(now time.Time) {
	q := &t.queue
	removeIfStopped := func(r *request) bool {
		if !r.isRemoved && t.checkAbandoned(r, now) {
			r.closeBatch()
			t.removeRequest(r)
		}
		return r.isRemoved
	}
	q.packer.pruneSenders(now)
	q.delayed = slices.DeleteFunc(q.delayed, func(r *request) bool {
		isDue := !now.Before(r.readyAt)
		if isDue {
			heap.Push(&q.waiting, r)
		}
		return isDue || removeIfStopped(r)
	})
	if q.skippedScanCount++; q.skippedScanCount > (len(q.waiting)+len(q.blockedReads))/waitingPerScan {
		q.skippedScanCount = 0
		for _, requests := range []*requestHeap{&q.waiting, &q.blockedReads} {
			previousCount := len(*requests)
			if *requests = slices.DeleteFunc(*requests, removeIfStopped); len(*requests) < previousCount {
				heap.Init(requests)
			}
		}
	}
}
