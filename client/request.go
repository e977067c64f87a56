package client

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stephint"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	// submissionLifetime is the time from signing to the signed expiry.
	submissionLifetime = time.Minute
	// maxResendAge is the age after which a retry is signed again, with a new expiry.
	maxResendAge = submissionLifetime / 2
	// maxNotExecutedCount bounds the retries after "expired", a pending dependency or a rotation.
	maxNotExecutedCount = 12
	// maxImmediateRetryCount bounds the retries after "reservation_exceeded" or "replayed".
	maxImmediateRetryCount = 16
)

// request is one submission in progress. Its first fields are constant once it is sealed.
type request struct {
	batchKey
	route *route
	// rank orders the sendQueue. A renewed request keeps it, and a key probe has 0.
	rank  uint64
	calls []*call
	// byteCount and reservedBytes are the totals of calls, while calls are added.
	byteCount, reservedBytes int
	// lastCallAt is when the newest of calls was submitted.
	lastCallAt time.Time
	// sealed is nil until the request first enters the window.
	sealed   *submission.Sealed
	sealedAt time.Time
	// format is the one that sealed was built for.
	format ledger.Format
	retryCounts
	// retrySteps is the declaration for the calls that the reply reports short of steps.
	retrySteps int
	// isExpensive is set once a block had too few steps for one of the calls.
	isExpensive bool

	// The remaining fields are guarded by the route's mutex.

	// windowShare is the number of calls with which the request entered its window. It and credits are zero in the sendQueue.
	windowShare, credits int
	entry                windowEntry
	// sender is nil in a renewed request, which takes no further calls.
	sender *sender
	// checkedAt is when the request was last known to have a call that is not cancelled.
	checkedAt time.Time
	// isRemoved makes the sendQueue discard a request that ended or was renewed.
	isRemoved bool
	// link has the request, or is nil while it waits.
	link                *link
	firstSentAt, sentAt time.Time
	readyAt             time.Time
	timeoutCount        int
	// failedBy is reset by each return to the sendQueue; the other two never are.
	failedBy, permanentlyRejectedBy, rejectedAsRevokedBy ordererSet
	// answeredBy holds the orderers whose receipts are being verified.
	answeredBy ordererSet
	// forwardedBy holds the orderers whose unverified answer is being checked.
	forwardedBy ordererSet
	// isAwaitingMinimum is set if the last rejection was ReasonMinimumNotReached.
	isAwaitingMinimum bool
	delayCount        int
}

// retryCounts has a separate count for each limit, so that retries for one reason do not use up those for another.
type retryCounts struct{ notExecutedCount, budgetShortageCount, immediateRetryCount int }

// renew returns an unsealed request for some of r's calls.
func (r *request) renew(calls []*call) *request {
	return &request{
		batchKey: r.batchKey, route: r.route, rank: r.rank, calls: slices.Clone(calls), lastCallAt: r.lastCallAt,
		retryCounts: r.retryCounts, isExpensive: r.isExpensive,
	}
}

func (r *request) hasRoomFor(pending *call) bool {
	return len(r.calls) < stephint.ComputeMaxCallCount(r.extraSteps) &&
		r.byteCount+len(pending.getEncoding().Encoded) <= submission.MaxPayloadBytes &&
		r.reservedBytes+pending.reservedBytes <= ledger.MaxReservedBytes
}

func (r *request) appendCall(pending *call) {
	r.calls = append(r.calls, pending)
	r.byteCount += len(pending.getEncoding().Encoded)
	r.reservedBytes += pending.reservedBytes
}

// seal signs the calls that have not ended. If it leaves sealed nil, all have ended.
func (r *request) seal() {
	now := time.Now()
	var session *submission.Session
	var err error
	if !r.isKeyProbe {
		if session, err = r.getSession(); err != nil {
			abandonCalls(r.calls, err)
			return
		}
	}
	r.calls = slices.DeleteFunc(r.calls, func(pending *call) bool {
		if cause := pending.findStopCause(now); cause != nil {
			pending.abandon(cause)
		}
		return !pending.markSent(now)
	})
	if len(r.calls) == 0 {
		return
	}
	if r.isKeyProbe {
		r.sealed, err = r.sealKeyProbe(now)
	} else {
		r.format = r.route.target.getFormat()
		draft := r.buildDraft(now)
		r.sealed, err = r.owner.getIdentity().Seal(session, &draft)
	}
	if err != nil {
		abandonCalls(r.calls, err)
	}
	r.sealedAt = now
}

func (r *request) buildDraft(now time.Time) submission.Draft {
	draft := submission.Draft{
		Cluster:      r.route.cluster.id,
		IsCrossShard: r.isCrossShard,
		IsExpensive:  r.isExpensive,
		ExtraSteps:   r.extraSteps,
		IsKeyClaimed: r.isKeyClaimed,
		Now:          now,
		Expiry:       r.route.chooseExpiry(now, r.chooseLifetime()),
		Format:       r.format,
		ClockEra:     r.route.target.clockEra.getLatest(),
		Minimums:     r.listMinimums(),
		Transactions: make([]*contract.Transaction, len(r.calls)),
		ResultBytes:  make([]int, len(r.calls)),
	}
	draft.FirstCredentialIndex, draft.CheckedShards, draft.AllowsStaleReads = r.firstCredentialIndex, r.checkedShards, r.allowsStaleReads
	for index, pending := range r.calls {
		draft.Transactions[index], draft.ResultBytes[index] = pending.getEncoding(), pending.reservedBytes
	}
	return draft
}

// listMinimums returns the positions that the identity has seen of the dependencies, which all calls of r have in
// common. The envelope is clear, so it names nothing but supersets. A minimum also declares the read, so it may be zero.
func (r *request) listMinimums() (minimums []*wire.MinimumPosition) {
	for _, dependency := range r.calls[0].dependencies {
		position := r.owner.getAccount(dependency).position.Load()
		for _, pending := range r.calls {
			for _, claim := range pending.claims {
				if claim.source == dependency {
					position = max(position, claim.position.Load())
				}
			}
		}
		minimums = append(minimums, &wire.MinimumPosition{Collection: uint64(dependency.ID), Position: position})
	}
	return minimums
}

// completeCalls ends the calls that have a final reply, and retries those that
// were not executed for a reason that a new submission can remove.
func (r *request) completeCalls(replies []submission.Receipt) {
	r.route.repliedAt.Store(new(time.Now()))
	var retries, immediateRetries []*call
	var retriesByShards map[uint64][]*call
	counts, extraSteps := r.retryCounts, max(r.extraSteps, r.retrySteps)
	for index, pending := range r.calls {
		result := &replies[index].Result
		if result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED {
			pending.complete(&replies[index])
			continue
		}
		if shards := r.checkedShards | result.RequiredShards; shards != r.checkedShards {
			if retriesByShards == nil {
				retriesByShards = map[uint64][]*call{}
			}
			retriesByShards[shards] = append(retriesByShards[shards], pending)
			continue
		}
		if r.isKeyProbe {
			pending.probedPosition.Store(replies[index].Position)
		}
		if result.Reason == wire.Reason_REASON_EXPIRED {
			r.route.target.clockEra.observeEra(result.ClockEra, replies[index].Position)
		}
		if result.Reason == wire.Reason_REASON_RESERVATION_EXCEEDED {
			pending.enlargeReservation(int(result.RequiredBytes))
		}
		needsOnlyNewSubmission := result.Reason == wire.Reason_REASON_RESERVATION_EXCEEDED || result.Reason == wire.Reason_REASON_REPLAYED
		if result.Reason == wire.Reason_REASON_CLIENT_TOO_OLD {
			r.route.target.format.observeFormat(r.format + 1)
			needsOnlyNewSubmission = r.format < ledger.CurrentFormat
		}
		if result.Reason == wire.Reason_REASON_VALUES_NOT_STAGED {
			needsOnlyNewSubmission = pending.staged.Swap(nil) != nil
		}
		if needsOnlyNewSubmission && r.immediateRetryCount < maxImmediateRetryCount {
			immediateRetries = append(immediateRetries, pending)
			continue
		}
		pending.setReason(convertReason(result.Reason))
		lacksBudget := result.Reason == wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED || result.Reason == wire.Reason_REASON_RESULT_TOO_LARGE
		if lacksBudget && pending.transaction.Query != nil {
			r.route.queryShortageAt.Store(new(time.Now()))
		}
		isTransient := result.Reason == wire.Reason_REASON_EXPIRED ||
			result.Reason == wire.Reason_REASON_DEPENDENCY_PENDING || result.Reason == wire.Reason_REASON_WRONG_KEY_EPOCH && !r.isKeyProbe
		switch {
		case isTransient && r.notExecutedCount < maxNotExecutedCount:
			retries, counts.notExecutedCount = append(retries, pending), r.notExecutedCount+1
		case lacksBudget: // Only the context and RetryWindow bound these retries.
			retries, counts.budgetShortageCount = append(retries, pending), r.budgetShortageCount+1
		default:
			pending.abandon(nil)
		}
	}
	r.retryImmediately(immediateRetries)
	for shards, calls := range retriesByShards {
		r.retryWithShards(calls, shards)
	}
	// Halving gets under a size budget, and the delay moves the retry to a later block.
	for calls := range slices.Chunk(retries, min((len(r.calls)+1)/2, stephint.ComputeMaxCallCount(extraSteps))) {
		retry := r.renew(calls)
		retry.extraSteps = extraSteps
		retry.readyAt = time.Now().Add(computeBackoff(r.notExecutedCount + r.budgetShortageCount))
		retry.retryCounts, retry.isExpensive = counts, counts.budgetShortageCount > 0
		if retry.isExpensive && !slices.ContainsFunc(calls, func(pending *call) bool { return pending.transaction.Query == nil }) {
			// Otherwise a backlog of large pages would fill the window until its last page is answered.
			r.route.moveToBack(retry)
		}
		r.route.addRetry(retry)
	}
}

// handleRejectedCalls ends the calls that f+1 orderers have rejected with reason. Like the executors' "expired", that of the
// orderers concerns only one signature, which a step of the clocks can outdate.
func (r *request) handleRejectedCalls(reason Reason) {
	if reason != ReasonExpired || r.notExecutedCount >= maxNotExecutedCount {
		abandonCalls(r.calls, nil)
		return
	}
	retry := r.renew(r.calls)
	retry.readyAt = time.Now().Add(computeBackoff(r.notExecutedCount))
	retry.notExecutedCount++
	r.route.addRetry(retry)
}

// retryImmediately queues calls of r in as few submissions as their reservations allow.
func (r *request) retryImmediately(calls []*call) {
	for len(calls) > 0 {
		retry := r.renew(nil)
		retry.immediateRetryCount++
		for len(calls) > 0 && (len(retry.calls) == 0 || retry.hasRoomFor(calls[0])) {
			retry.appendCall(calls[0])
			calls = calls[1:]
		}
		if retry.sizeClass = classifySize(retry.calls[0]); retry.sizeClass != r.sizeClass {
			r.route.moveToBack(retry) // Its reservation has grown.
		}
		r.route.addRetry(retry)
	}
}
