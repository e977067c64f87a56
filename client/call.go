package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// call is one transaction from submission to outcome.
type call struct {
	ctx         context.Context
	owner       *Client
	target      *collectionState
	transaction *contract.Transaction
	done        func(Result)
	route       *route
	// isCallerTransaction lets a resolver take over the call. It is false for the steps of a resolver, and for queries.
	isCallerTransaction bool
	// isUnbound is set if a resolver must choose the encoding.
	isUnbound bool
	// hasFreshKey is set from the generation of the idempotency key until the first result.
	hasFreshKey bool
	// snapshotPosition is the position of the contractSnapshot that gave the calls their versions, or zero.
	snapshotPosition uint64
	// startedAt is when the application submitted the transaction, or zero for a call of the client itself.
	startedAt time.Time
	// keyClaimedAt precedes the claim that was granted for the idempotency key, or is zero.
	keyClaimedAt time.Time
	// firstCredentialIndex is submission.Draft.FirstCredentialIndex.
	firstCredentialIndex int
	// isExempt is set if the queue limit does not apply.
	isExempt bool
	shape    resultShape
	// dependencies are the collections whose minimum positions the transaction needs, and claims raise those.
	dependencies []*collectionState
	claims       []*positionClaim
	// reservedBytes is the size that the next submission reserves for the result.
	reservedBytes          int
	hasEnlargedReservation bool
	// staged is the form of transaction without its large values, while the shards are expected to have those.
	staged atomic.Pointer[contract.Transaction]
	// isFollowUp is set for the later submissions of a staged transaction, once a window has admitted its first part.
	isFollowUp bool
	// onAdmitted is set for that first part. It runs in a goroutine of its own, each time that a window admits the part.
	onAdmitted func()
	// probedPosition is the position of a key probe, once it has its reply.
	probedPosition atomic.Uint64

	// mutex orders markSent against completion, so that "not sent" is always true.
	mutex  sync.Mutex
	isDone bool
	sentAt time.Time
	reason Reason
}

// start queues the call, or ends it if the client is closed or the queue is full.
func (c *call) start() {
	if c.isUnbound || c.isCallerTransaction && c.needsKeyLookup(c.transaction) {
		c.isDone = true
		c.startResolver(nil, c.sentAt)
		return
	}
	shard, isCrossShard := c.transaction.Locate(len(c.target.routes))
	c.route, c.shape = c.target.routes[shard], getResultShape(c.transaction)
	if c.isExempt = c.ctx.Value(resolverKey{}) != nil; c.isExempt {
		c.route.size.exemptCount.Add(1)
	}
	isWithinLimits := c.isExempt || c.route.size.addCall(len(c.transaction.Encoded), c.owner.engine.queueLimit)
	switch {
	case c.owner.isClosed.Load() && !c.isExempt, c.owner.engine.ctx.Err() != nil:
		c.abandon(ErrClosed)
	case !isWithinLimits:
		c.abandon(ErrQueueFull)
	default:
		c.setDependencies()
		if err := c.target.CheckReadCount(len(c.dependencies)); err != nil {
			c.abandon(err)
		} else if !isCrossShard || !c.stageValues() {
			c.route.addCall(c, c.buildBatchKey(isCrossShard))
		}
	}
}

func (c *call) setDependencies() {
	addDependency := func(dependency *collectionState) {
		if dependency != nil && !slices.Contains(c.dependencies, dependency) {
			c.dependencies = append(c.dependencies, dependency)
		}
	}
	for index := range c.transaction.Keys {
		if id := c.transaction.Keys[index].Collection; id != 0 {
			addDependency(c.target.findSuperset(id))
		}
	}
	c.claims = c.owner.listClaims(c.target, c.dependencies)
	for _, claim := range c.claims {
		addDependency(claim.source)
	}
	slices.SortFunc(c.dependencies, func(a, b *collectionState) int { return cmp.Compare(a.ID, b.ID) })
}

func (c *call) waitForResult() (*Receipt, error) { return c.startAwaited().waitForResult(c.ctx) }

// awaitedCall is a started call whose result one goroutine will take.
type awaitedCall struct {
	call    *call
	results chan Result
}

func (c *call) startAwaited() awaitedCall {
	results := make(chan Result, 1)
	c.done = func(result Result) { results <- result }
	c.start()
	return awaitedCall{c, results}
}

// waitForResult abandons the call if ctx ends first.
func (a awaitedCall) waitForResult(ctx context.Context) (*Receipt, error) {
	select {
	case result := <-a.results:
		return result.Receipt, result.Err
	case <-ctx.Done():
		a.call.abandon(ctx.Err())
	}
	result := <-a.results
	return result.Receipt, result.Err
}

// findStopCause returns why the call must not be sent again, or nil.
func (c *call) findStopCause(now time.Time) error {
	if err := c.ctx.Err(); err != nil {
		return err
	}
	for _, claim := range c.claims {
		if claim.isRefuted.Load() {
			return fmt.Errorf("%w %s:%d", ErrPositionNotReached, claim.source.Name, claim.position.Load())
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.snapshotPosition != 0 && c.target.precedesRestart(c.snapshotPosition):
		return errContractsOutdated
	case isOlderThan(c.sentAt, RetryWindow, now):
		return ErrRetryWindow
	case isOlderThan(c.keyClaimedAt, ledger.ClaimValidity, now):
		return errClaimExpired
	}
	return nil
}

// isOlderThan is false for the zero instant. It uses both clocks, since executors forget by wall time, and the monotonic
// clock stops while a machine sleeps.
func isOlderThan(instant time.Time, age time.Duration, now time.Time) bool {
	return !instant.IsZero() && max(now.Sub(instant), time.Duration(now.UnixNano()-instant.UnixNano())) > age
}

// markSent must precede every send. It returns false if the call has ended.
func (c *call) markSent(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDone && c.sentAt.IsZero() {
		c.sentAt = now
	}
	return !c.isDone
}

func (c *call) getSentTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sentAt
}

func (c *call) hasEnded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isDone
}

func (c *call) setReason(reason Reason) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reason = reason
}

// claimCompletion returns true to exactly one caller, which must then call done.
func (c *call) claimCompletion() (sentAt time.Time, reason Reason, isClaimed bool) {
	c.mutex.Lock()
	sentAt, reason, isClaimed = c.sentAt, c.reason, !c.isDone
	c.isDone = true
	c.mutex.Unlock()
	if isClaimed && c.isExempt {
		c.route.size.exemptCount.Add(-1)
	} else if isClaimed {
		c.route.size.removeCall(len(c.transaction.Encoded))
	}
	return sentAt, reason, isClaimed
}

// complete ends the call with a verified final reply.
func (c *call) complete(reply *submission.Receipt) {
	c.owner.getAccount(c.target).observePosition(reply.Position)
	for index, position := range reply.DependencyPositions {
		if position == 0 {
			continue
		}
		if dependency := c.target.findSuperset(reply.Dependencies[index]); dependency != nil {
			c.owner.getAccount(dependency).observePosition(position)
		}
	}
	if sentAt, _, isClaimed := c.claimCompletion(); isClaimed {
		c.deliverResult(Result{Receipt: c.explainUnreachedPosition(buildReceipt(c.target, reply)), SentAt: sentAt})
	}
}

func (c *call) deliverResult(result Result) {
	if c.isCallerTransaction && c.needsResolver(result) {
		c.startResolver(new(result), result.SentAt)
	} else {
		c.done(result)
	}
}

// needsResolver reports whether further steps may replace result.
func (c *call) needsResolver(result Result) bool {
	if c.transaction.HasCall() && (mayConcernUpgrade(result) || errors.Is(result.Err, errContractsOutdated)) {
		return true
	}
	return lacksClaim(result) || hasUnknownReason(result.Err, ReasonDependencyClosed, ReasonHistoryPruned) && !c.transaction.IsReadOnly()
}

// abandon ends the call as not sent or unknown. cause is nil only after a send.
func (c *call) abandon(cause error) {
	sentAt, reason, isClaimed := c.claimCompletion()
	if !isClaimed {
		return
	}
	if reason == ReasonMinimumNotReached && c.transaction.HasCall() {
		c.target.contracts.snapshot.Load().needsRefresh.Store(true)
	}
	cause = c.route.explainCause(cause, reason)
	if sentAt.IsZero() {
		c.deliverResult(Result{Err: &NotSentError{Cause: cause}})
		return
	}
	c.deliverResult(Result{SentAt: sentAt, Err: c.buildUnknownError(reason, cause, sentAt)})
}

func (c *call) buildUnknownError(reason Reason, cause error, sentAt time.Time) *UnknownError {
	var denial string
	if reason == ReasonUnauthorized {
		denial = c.owner.getIdentity().ExplainDenial(c.target.Collection, c.target.getFormat(), c.transaction, time.Now())
	}
	return &UnknownError{
		denial:         denial,
		Reason:         reason,
		Cause:          cause,
		IdempotencyKey: string(c.transaction.IdempotencyKey),
		SentAt:         sentAt,
		owner:          c.owner,
		target:         c.target,
		transaction:    c.transaction,
		hasFreshKey:    c.hasFreshKey && !c.transaction.HasCall(),
	}
}

func abandonCalls(calls []*call, cause error) {
	for _, pending := range calls {
		pending.abandon(cause)
	}
}
