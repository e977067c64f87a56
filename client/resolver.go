package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
)

// resolver finds the one final receipt of a transaction that takes several steps: it looks up the idempotency key
// (key_owner.go and key_search.go), and follows upgrades of the called contracts (contract_retry.go).
type resolver struct {
	call *call
	// ctx is that of call, with resolverKey.
	ctx    context.Context
	sentAt time.Time
	reason Reason
	// queue counts the transaction with queuedBytes, instead of its steps.
	queue       *queueSize
	queuedBytes int
	// results holds, by the digest of an encoding with calls, its result for which mayConcernUpgrade holds.
	results map[ledger.Hash]Result
	// answeredAt is when the latest result arrived.
	answeredAt time.Time
	// unclaimedCount counts the results with ReasonKeyNotClaimed.
	unclaimedCount int
	// mayHaveExecuted is set once a result has left open that the key has an outcome record.
	mayHaveExecuted bool
	// wasValid is set once replaced versions are known to accept the calls, with keys that the profile permits.
	wasValid bool
	// ownOutcomeReason is that of the last result which stated that another encoding may have executed, or "".
	ownOutcomeReason Reason
	// snapshot is the one in use, or nil.
	snapshot *contractSnapshot
	// uncheckedRefusal is a refusal whose versions have yet to be compared with the installed ones, or nil.
	uncheckedRefusal *encodingRefusal
	// keyRecordSteps holds the claims and fences that were started.
	keyRecordSteps []*call
}

// resolverKey marks the context of a resolver. Its transaction was admitted, so neither the queue limit nor the Close
// of a client that does not own the connections stops its steps.
type resolverKey struct{}

// startResolver ends c, which no route holds, on a goroutine. first is the result of c.transaction, or nil.
func (c *call) startResolver(first *Result, sentAt time.Time) {
	r := &resolver{call: c, ctx: context.WithValue(c.ctx, resolverKey{}, true), sentAt: sentAt, reason: ReasonNoReply}
	queue := &c.target.contracts.queueSize
	if !c.isUnbound {
		queue = c.target.getHomeQueue(c.transaction)
	}
	err := r.moveToQueue(queue)
	if first == nil && c.owner.isClosed.Load() {
		err = r.convertError(ErrClosed)
	}
	// A transaction with a result was admitted to a queue before.
	if first == nil && err != nil {
		r.finishCall(nil, err)
		return
	}
	resolvers := &c.owner.engine.resolvers
	resolvers.addResolvers(1)
	go func() {
		defer resolvers.addResolvers(-1)
		if first != nil {
			r.noteResult(c.transaction, *first)
		}
		if first != nil && hasUnknownReason(first.Err, ReasonHistoryPruned) {
			r.finishCall(nil, r.addPrunedExecution(first.Err))
			return
		}
		receipt, err := r.findReceipt()
		if hasUnknownReason(err, ReasonDependencyClosed) {
			r.finishCall(r.findStoredOutcome(err))
			return
		}
		r.finishCall(receipt, r.addPrunedExecution(err))
	}()
}

// finishCall requires that all steps have ended. A claim or a fence that was sent may keep other operations from
// using the idempotency key, so the transaction then does not count as not sent.
func (r *resolver) finishCall(receipt *Receipt, err error) {
	if notSent, isNotSent := errors.AsType[*NotSentError](err); isNotSent {
		for _, step := range r.keyRecordSteps {
			r.sentAt = cmp.Or(r.sentAt, step.getSentTime())
		}
		if !r.sentAt.IsZero() {
			err = r.convertError(notSent.Cause)
		}
	}
	r.queue.removeCall(r.queuedBytes)
	r.call.done(Result{Receipt: receipt, Err: err, SentAt: r.sentAt})
}

func (c *collectionState) getHomeQueue(encoding *contract.Transaction) *queueSize {
	homeShard, _ := encoding.Locate(len(c.routes))
	return &c.routes[homeShard].size
}

// moveToQueue counts the transaction in queue instead of r.queue, and fails if queue is then over its limits.
func (r *resolver) moveToQueue(queue *queueSize) error {
	if queue == r.queue {
		return nil
	}
	if r.queue != nil {
		r.queue.removeCall(r.queuedBytes)
	}
	r.queue, r.queuedBytes = queue, len(r.call.transaction.Encoded)
	if !queue.addCall(r.queuedBytes, r.call.owner.engine.queueLimit) {
		return r.convertError(ErrQueueFull)
	}
	return nil
}

func (r *resolver) findReceipt() (*Receipt, error) {
	transaction := r.call.transaction
	if isOlderThan(r.sentAt, RetryWindow, time.Now()) {
		return nil, r.convertError(ErrRetryWindow)
	}
	if transaction.HasCall() {
		return r.followUpgrades()
	}
	for {
		use, err := r.acquireKey(transaction)
		if err == nil {
			err = r.blockUsedKey(transaction, use)
		}
		if err != nil {
			return nil, err
		}
		if result := r.submitEncoding(transaction, use); !r.shouldRepeatLookup(result) {
			return result.Receipt, result.Err
		}
	}
}

// submitEncoding sends encoding, under the claim in use if there is one, unless r.results has its result.
func (r *resolver) submitEncoding(encoding *contract.Transaction, use keyUse) Result {
	result, isAnswered := r.results[encoding.Digest]
	if isAnswered {
		return result
	}
	if result.Err = r.moveToQueue(r.call.target.getHomeQueue(encoding)); result.Err != nil {
		return result
	}
	if encoding.NeedsDiscovery {
		result = r.sendWithDiscovery(encoding, r.snapshot, use)
	} else {
		result = r.sendEncoding(encoding, use)
	}
	r.noteResult(encoding, result)
	return result
}

func (r *resolver) sendEncoding(encoding *contract.Transaction, use keyUse) (result Result) {
	step := r.newStep(encoding)
	if step.sentAt, step.keyClaimedAt = r.sentAt, use.claimedAt; r.snapshot != nil {
		step.snapshotPosition = r.snapshot.position
	}
	result.Receipt, result.Err = step.waitForResult()
	r.sentAt = step.sentAt
	return result
}

func (r *resolver) newStep(transaction *contract.Transaction) *call {
	return &call{ctx: r.ctx, owner: r.call.owner, target: r.call.target, transaction: transaction, reason: ReasonNoReply, startedAt: r.call.startedAt}
}

func (r *resolver) noteResult(encoding *contract.Transaction, result Result) {
	r.call.hasFreshKey, r.answeredAt = false, time.Now()
	if unknown, isUnknown := errors.AsType[*UnknownError](result.Err); isUnknown {
		r.reason = unknown.Reason
	} else if result.Receipt != nil && result.Receipt.Reason == ReasonContractUpgraded {
		r.reason = ReasonContractUpgraded
	}
	if lacksClaim(result) {
		r.unclaimedCount++
		r.call.target.observeKeyOwnership(ownershipPartial)
	}
	if !encoding.HasCall() || !mayConcernUpgrade(result) {
		return
	}
	if result.Receipt != nil && precedesVersionCheck(result.Receipt.Reason) && !result.Receipt.reply.Result.Provisional {
		r.uncheckedRefusal = &encodingRefusal{encoding, result.Receipt}
		return
	}
	if r.results == nil {
		r.results = make(map[ledger.Hash]Result)
	}
	r.results[encoding.Digest] = result
	r.wasValid = r.wasValid || result.Receipt != nil
	r.mayHaveExecuted = r.mayHaveExecuted || result.Receipt == nil || result.Receipt.Reason != ReasonContractUpgraded
	if receipt := result.Receipt; receipt != nil && receipt.reply.Result.Provisional && receipt.Reason == ReasonIdempotencyKeyReused {
		r.ownOutcomeReason = receipt.Reason
	} else if hasUnknownReason(result.Err, ReasonKeyUsedBeforeUpgrade) {
		r.ownOutcomeReason = ReasonKeyUsedBeforeUpgrade
	}
}

// getQueryReason returns the reason of the *QueryError in err, or "".
func getQueryReason(err error) Reason {
	if failure, isQueryError := errors.AsType[*QueryError](err); isQueryError {
		return failure.Reason
	}
	return ""
}

// convertError returns the error of the transaction after a step has failed with cause.
func (r *resolver) convertError(cause error) error {
	reason := cmp.Or(getQueryReason(cause), r.reason)
	switch {
	case !r.sentAt.IsZero():
		return r.call.buildUnknownError(reason, cause, r.sentAt)
	case reason == ReasonUnauthorized && !r.call.hasFreshKey:
		// The executors would answer the transaction likewise, and an earlier attempt may have applied.
		r.sentAt = time.Now()
		return r.call.buildUnknownError(reason, cause, r.sentAt)
	default:
		return &NotSentError{Cause: cause}
	}
}

// resolverSet counts the goroutines of resolvers and of checkClaims. Unlike a WaitGroup, it may grow during a wait.
type resolverSet struct {
	mutex   sync.Mutex
	count   int64
	onEmpty chan struct{}
}

func (s *resolverSet) addResolvers(delta int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count += delta; s.count == 0 && s.onEmpty != nil {
		close(s.onEmpty)
		s.onEmpty = nil
	}
}

func (s *resolverSet) waitUntilEmpty() {
	onEmpty := make(chan struct{})
	s.mutex.Lock()
	s.onEmpty = onEmpty
	s.mutex.Unlock()
	s.addResolvers(0)
	<-onEmpty
}
