package client

import (
	"container/heap"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/retry"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

var errInvalidSignature = errors.New("invalid threshold signature")

// maxDependencyDelayDoublings limits the delay between two attempts of a read that awaits a dependency to 640 ms.
const maxDependencyDelayDoublings = 6

// callsPerScan bounds the calls whose contexts a scan checks, on average.
const callsPerScan = 1024

// route carries the requests of all identities for one shard of one collection.
// Callbacks never run under its mutex.
type route struct {
	target  *collectionState
	cluster *cluster
	workers *workerPool
	session sessionSlot
	size    queueSize
	inbox   inbox
	// queryShortageAt is when a reply last said that its block had no work left for a query.
	queryShortageAt atomic.Pointer[time.Time]
	// repliedAt is when the shard's executors last answered a submission.
	repliedAt atomic.Pointer[time.Time]
	// ordererClock is nil unless enough orderers report their clocks.
	ordererClock atomic.Pointer[clockReading]

	mutex        sync.Mutex
	isClosed     bool
	isProbingKey bool
	// requests holds the sealed requests, including those that are back in queue.
	requests           map[ledger.SubmissionID]*request
	replaced           replacedRequests
	queue              sendQueue
	window, readWindow creditWindow
	selector           ordererSelector
	retries            retry.Policy
	sizer              resultSizer

	lastScan windowScan
	// unstagedBytes are those of the transactions that have stopped waiting for this shard since unstagedSince.
	unstagedBytes int
	unstagedSince time.Time
}

// windowScan is what the last scanWindow found.
type windowScan struct {
	// No request that is in the window was first sent before oldestSentAt.
	scannedAt, oldestSentAt time.Time
	hasOverdue, hasUnsent   bool
}

func (t *route) enterWindow(r *request, now time.Time) {
	window := t.getWindow(r)
	r.windowShare, r.credits = len(r.calls), r.computeCredits()
	r.entry = window.bytes.addEntry(countTransferBytes(r.calls...), now)
	window.budget.addCalls(r.windowShare)
	window.addCredits(nil, r.credits)
}

func (t *route) leaveWindow(r *request) {
	window := t.getWindow(r)
	t.assignLink(r, nil)
	window.addCredits(nil, -r.credits)
	window.budget.addCalls(-r.windowShare)
	window.bytes.removeEntry(r.entry)
	r.windowShare, r.credits, r.entry, r.failedBy = 0, 0, windowEntry{}, 0
}

// assignLink sets the link of r, which is in the window. next may be nil.
func (t *route) assignLink(r *request, next *link) {
	window := t.getWindow(r)
	window.addCredits(r.link, -r.credits)
	window.addCredits(next, r.credits)
	if r.link != nil {
		t.selector.heldCounts[r.link.index] -= r.windowShare
	}
	if r.link = next; next != nil {
		t.selector.heldCounts[next.index] += r.windowShare
	}
}

func (t *route) removeRequest(r *request) {
	t.leaveWindow(r)
	if r.isRemoved = true; r.sealed != nil {
		delete(t.requests, r.sealed.ID)
	}
}

// returnToQueue takes back a request that the orderers do not accept now. Unless it only
// awaits a dependency, that is congestion at those orderers, and it is sent again before any later request.
func (t *route) returnToQueue(r *request, now time.Time) {
	failedBy := r.failedBy
	if r.link != nil {
		failedBy |= r.link.bit
	}
	t.leaveWindow(r)
	if r.isAwaitingMinimum {
		r.isAwaitingMinimum, r.readyAt = false, now.Add(computeBackoff(min(r.delayCount, maxDependencyDelayDoublings)))
		r.delayCount++
		t.queue.delayed = append(t.queue.delayed, r)
		return
	}
	heap.Push(&t.queue.waiting, r)
	for index, candidate := range t.selector.links {
		if failedBy&candidate.bit != 0 {
			t.getWindow(r).shares[index].recordRejection(now)
		}
	}
}

// resendRequest is sendRequest, unless r needs a new signature: because it is about to
// expire, its key is retired, or it has a cancelled transaction, which is never sent again.
func (t *route) resendRequest(r *request, now time.Time) {
	isExpiring := now.Sub(r.sealedAt) > maxResendAge
	if !isExpiring && !r.hasRetiredKey() && t.stopCalls(r, now) == 0 {
		t.sendRequest(r, now)
		return
	}
	renewed := r.renew(r.calls)
	if t.removeRequest(r); isExpiring {
		t.replaced.addRequest(r, renewed)
	}
	renewed.timeoutCount, renewed.delayCount = r.timeoutCount, r.delayCount
	// The window may be full of requests that were lost, so the renewed one keeps r's part of it.
	t.enterWindow(renewed, now)
	t.queue.renewed = append(t.queue.renewed, renewed)
}

// sendRequest sends r to the best orderer outside r.failedBy, if possible one with room in its share. If there is none, r
// waits for a connection that is being opened, or else returns to the queue.
func (t *route) sendRequest(r *request, now time.Time) {
	next := t.selectLinkWithRoom(t.getWindow(r), 0, r.failedBy, now)
	if next == nil {
		next = t.selector.selectLink(now, r.failedBy)
	}
	if t.assignLink(r, next); next == nil {
		if r.failedBy != 0 && t.selector.isExhausted(r.failedBy) {
			t.returnToQueue(r, now)
		}
		return
	}
	r.sentAt = now
	t.cluster.pings.submissionCount.Add(1)
	message := &wire.Message{Collection: uint64(t.target.ID), Body: &wire.Message_Submission{Submission: r.sealed.Encoded}}
	// The time in the queue counts, so that a request does not wait for one interval there and for another in the connection.
	if r.link.sendMessage(message, max(t.computeFlushInterval()-now.Sub(r.lastCallAt), 0)) != nil {
		t.returnToQueue(r, now)
	}
}

// moveToBack gives r, which is in no queue, a rank behind every request of its size class.
func (t *route) moveToBack(r *request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.rank = t.queue.ranks.assignRank(r.sizeClass, r.isFollowUp, countTransferBytes(r.calls...))
}

func (t *route) findRequest(submissionID []byte) *request {
	if len(submissionID) != len(ledger.SubmissionID{}) {
		return nil
	}
	return t.requests[ledger.SubmissionID(submissionID)]
}

// findAnswerableRequest is findRequest, but also returns a replaced request.
func (t *route) findAnswerableRequest(submissionID []byte) *request {
	if r := t.findRequest(submissionID); r != nil || len(submissionID) != len(ledger.SubmissionID{}) {
		return r
	}
	return t.replaced.requestByID[ledger.SubmissionID(submissionID)].request
}

// removeAnswered returns true to the first caller that verified a reply to r.
func (t *route) removeAnswered(r *request, from *link, replies []submission.Receipt, now time.Time) bool {
	if t.requests[r.sealed.ID] != r {
		return false
	}
	sentAt := r.firstSentAt
	if r.link == from {
		sentAt = r.sentAt
	}
	t.selector.recordAnswer(from, sentAt, r.timeoutCount > 0 && r.link != from)
	t.retries.RecordAnswer(sentAt, now)
	window := t.getWindow(r)
	if r.windowShare > 0 {
		window.bytes.recordAnswer(r.entry, now)
	}
	overBudgetCount := 0
	for index, pending := range r.calls {
		result := &replies[index].Result
		if result.Verdict == wire.Verdict_VERDICT_NOT_EXECUTED && result.Reason == wire.Reason_REASON_RESULT_TOO_LARGE {
			overBudgetCount++
		}
		t.sizer.recordResult(pending.shape, result)
		r.retrySteps = max(r.retrySteps, t.sizer.steps.RecordResult(pending.transaction, r.extraSteps, result))
		// A faulty orderer could order every read twice, and return only the second reply.
		if result.Reason == wire.Reason_REASON_REPLAYED {
			t.selector.recordRejection(from, now)
		}
	}
	t.removeRequest(r)
	window.budget.recordAnswer(len(r.calls), overBudgetCount)
	return true
}

func (t *route) handleInvalidReceipts(r *request, from *link, cause error) {
	now := time.Now()
	if !errors.Is(cause, errRetiredKey) {
		from.engine.invalidReceiptCount.Add(1)
		from.recordMisbehavior(fmt.Errorf("invalid receipt: %w", cause), now)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.answeredBy &^= from.bit
	r.forwardedBy &^= from.bit
	if t.requests[r.sealed.ID] == r && r.link == from {
		t.failOver(r, now)
	}
}

// failOver sends r to an orderer that has not failed it since it left the queue.
func (t *route) failOver(r *request, now time.Time) {
	r.failedBy |= r.link.bit
	t.resendRequest(r, now)
	t.scheduleFlush(now)
}

// handleRejection never trusts one orderer: a request ends only once f+1 of them
// gave a reason that a retry cannot remove, and then as unknown.
func (t *route) handleRejection(from *link, rejection *wire.Rejection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r, now := t.findRequest(rejection.GetSubmissionId()), time.Now()
	if r == nil || r.link != from {
		return
	}
	reason := convertRejectionReason(rejection.Reason)
	if reason == ReasonCertificateRevoked {
		if r.rejectedAsRevokedBy |= from.bit; r.rejectedAsRevokedBy.countMembers() > t.cluster.faultBound {
			reason = ReasonUnauthorized
		}
	}
	for _, pending := range r.calls {
		pending.setReason(reason)
	}
	if r.isAwaitingMinimum = reason == ReasonMinimumNotReached; !r.isAwaitingMinimum {
		t.selector.recordRejection(from, now)
	}
	switch reason {
	case ReasonMinimumNotReached:
		// The link has carried the request, and its repetitions must leave room for others.
		t.getWindow(r).bytes.recordTransfer(r.entry, now)
	case ReasonOverloaded:
		t.returnToQueue(r, now)
		t.scheduleFlush(now)
		return
	case ReasonUnauthorized:
		t.removeRequest(r)
		t.workers.post(func() { abandonCalls(r.calls, errors.New("the orderers report that this profile is revoked")) })
		return
	case ReasonMalformed, ReasonWrongCluster, ReasonUnknownCollection, ReasonExpired, ReasonDependencyClosed:
		if r.permanentlyRejectedBy |= from.bit; r.permanentlyRejectedBy.countMembers() > t.cluster.faultBound {
			t.removeRequest(r)
			t.workers.post(func() { r.handleRejectedCalls(reason) })
			return
		}
	}
	t.failOver(r, now)
}

// handleLinkChange resends what a broken connection lost, and what waited for a new one.
func (t *route) handleLinkChange(changed *link, isBroken bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if isBroken {
		t.window.shares[changed.index].limit, t.readWindow.shares[changed.index].limit = initialShare, initialShare
	}
	for _, r := range t.requests {
		if isBroken && r.link == changed {
			t.failOver(r, now)
		} else if r.link == nil && r.windowShare > 0 {
			t.resendRequest(r, now)
		}
	}
	t.scheduleFlush(now)
}

// scanRequests applies cancellations, delays and timeouts. It stands in for a timer per request.
func (t *route) scanRequests() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.requests)+len(t.replaced.requestByID)+len(t.queue.waiting)+len(t.queue.blockedReads)+len(t.queue.delayed)+len(t.queue.renewed) == 0 {
		return
	}
	now := time.Now()
	t.replaced.pruneRequests(now)
	if t.needsWindowScan(now) {
		t.scanWindow(now)
	}
	if t.lastScan.hasOverdue {
		t.cluster.pings.isAnswerOverdue.Store(true)
	}
	t.scanQueue(now)
	t.scheduleFlush(now)
}

// needsWindowScan reports whether a scan is due, or could find a request to resend or newly overdue. A scan
// visits every pending request, so one per scanInterval would cost a backlog more than its signatures.
func (t *route) needsWindowScan(now time.Time) bool {
	last, timeout := &t.lastScan, t.retries.GetTimeout()
	maxAge := now.Sub(last.oldestSentAt)
	switch {
	case now.Sub(last.scannedAt) >= healthyScanInterval || last.hasUnsent:
		return true
	case slices.ContainsFunc(t.selector.links, t.selector.hasStopped):
		return last.hasOverdue || now.Sub(t.retries.GetAnsweredAt()) > 2*scanInterval
	case last.hasOverdue:
		return maxAge >= timeout
	default:
		return maxAge > timeout/2 && now.Sub(t.retries.GetAnsweredAt()) > 2*scanInterval
	}
}

// scanWindow visits the requests in the window.
func (t *route) scanWindow(now time.Time) {
	scan := windowScan{scannedAt: now, oldestSentAt: now}
	for _, r := range t.requests {
		if r.windowShare > 0 {
			scan.hasOverdue = scan.hasOverdue || now.Sub(r.firstSentAt) > t.retries.GetTimeout()/2
			scan.hasUnsent = scan.hasUnsent || r.link == nil
		}
		if r.firstSentAt.Before(scan.oldestSentAt) {
			scan.oldestSentAt = r.firstSentAt
		}
		switch {
		case r.windowShare == 0:
		case t.checkAbandoned(r, now):
			if !t.mayStillBeAnswered(r, now) {
				t.removeAbandoned(r, now)
			}
		case r.link == nil:
			t.resendRequest(r, now)
		case r.answeredBy&r.link.bit != 0, r.isInTransit(now):
		case r.timeoutCount == 0 && t.selector.hasStopped(r.link):
			r.timeoutCount++
			t.failOver(r, now)
		case t.retries.ClaimTimeout(r.sentAt, len(r.sealed.Encoded), r.timeoutCount, now):
			r.timeoutCount++
			t.selector.recordTimeout(r.link, r.sentAt, now)
			r.failedBy = r.link.bit
			t.resendRequest(r, now)
		}
	}
	t.lastScan = scan
	t.retries.FinishScan()
}

// mayStillBeAnswered reports whether r, whose calls have all ended, is probably still in the queue of a working link.
// A connection cannot take back a submission, so r then stays in the window. Its answer also measures the queueing
// delay, which the requests that meet their deadlines underestimate.
func (t *route) mayStillBeAnswered(r *request, now time.Time) bool {
	return r.link != nil && (r.isInTransit(now) || t.retries.IsDraining(now) && now.Sub(r.sentAt) < r.computeMaxTransferTime())
}

// removeAbandoned removes a request whose callers' deadlines preceded its timeout. Their next requests must avoid a silent orderer.
func (t *route) removeAbandoned(r *request, now time.Time) {
	switch {
	case r.link == nil:
	case len(r.sealed.Encoded) > maxSmallSubmissionBytes && now.Sub(r.sentAt) > t.retries.GetTimeout():
		t.selector.recordTimeout(r.link, r.sentAt, now)
	case !t.retries.GetAnsweredAt().After(r.sentAt):
		t.selector.recordAbandonment(r.link, r.sentAt, now)
	}
	t.removeRequest(r)
}

// checkAbandoned applies cancellations to r, and reports whether all of its calls have ended. It runs under the route's
// mutex, so the more calls are pending, the less often it visits each of them.
func (t *route) checkAbandoned(r *request, now time.Time) bool {
	if now.Sub(r.checkedAt) < scanInterval*time.Duration(t.size.pendingCount.Load()/callsPerScan) {
		return false
	}
	if t.stopCalls(r, now) == len(r.calls) {
		return true
	}
	r.checkedAt = now
	return false
}

// stopCalls abandons the calls of r that must not be sent again, and returns their count.
func (t *route) stopCalls(r *request, now time.Time) (stoppedCount int) {
	for _, pending := range r.calls {
		if pending.hasEnded() {
			stoppedCount++
		} else if cause := pending.findStopCause(now); cause != nil {
			stoppedCount++
			t.workers.post(func() { pending.abandon(cause) })
		}
	}
	return stoppedCount
}

func (t *route) close() {
	t.mutex.Lock()
	requests := slices.Concat(t.queue.waiting, t.queue.blockedReads, t.queue.packer.collecting, t.queue.delayed, t.queue.renewed)
	requests = slices.DeleteFunc(requests, func(r *request) bool { return r.isRemoved })
	for _, r := range t.requests {
		requests = append(requests, r)
	}
	for _, added := range t.inbox.takeCalls() {
		requests = append(requests, &request{calls: []*call{added.call}})
	}
	t.isClosed, t.queue, t.requests, t.replaced = true, sendQueue{}, nil, replacedRequests{}
	t.mutex.Unlock()
	for _, r := range requests {
		abandonCalls(r.calls, ErrClosed)
	}
}
