package client

import (
	"context"
	"errors"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// Executors look for an earlier use of an idempotency key only on the transaction's own shards, so that no shard waits
// for another. The client asks the other shards first, and has the replying one fence a key that they know.

// busyShardTimeout is the silence after which a shard that was answering during a search counts as stopped.
const busyShardTimeout = 10 * time.Second

// reuseSearchKey marks the context of a search. Its calls are exempt from the queue limit, which has admitted its transaction.
type reuseSearchKey struct{}

// reuseSearch is the outcome queries of one idempotency key at the shards that a transaction does not check.
type reuseSearch struct {
	answers chan reuseAnswer
	// pendingShards has a bit for each shard whose query is running.
	pendingShards uint64
	// answerCounts holds each route's reuseAnswerCount at the last hasBusyShard.
	answerCounts []int64
	// isUsed is set once a shard has an outcome, and hasFailure once a query has failed.
	isUsed, hasFailure bool
}

type reuseAnswer struct {
	shard  int
	isUsed bool
	err    error
}

// waitForAnswers waits for at most timeout, and leaves half of the time until the deadline of ctx.
func (s *reuseSearch) waitForAnswers(ctx context.Context, timeout time.Duration) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	for expired := time.After(timeout); s.pendingShards != 0 && !s.isUsed; {
		select {
		case answer := <-s.answers:
			s.pendingShards &^= 1 << answer.shard
			s.isUsed, s.hasFailure = answer.isUsed, s.hasFailure || answer.err != nil
		case <-expired:
			return
		}
	}
}

// hasBusyShard reports whether a pending shard has answered any search since the previous call.
func (s *reuseSearch) hasBusyShard(routes []*route) (isBusy bool) {
	for shard, current := range routes {
		count := current.size.reuseAnswerCount.Load()
		isBusy = isBusy || s.pendingShards>>shard&1 != 0 && count != s.answerCounts[shard]
		s.answerCounts[shard] = count
	}
	return isBusy
}

// waitForBusyShards waits for queries that are queued behind others. It starts no wait after half of the time that ctx had at startedAt.
func (s *reuseSearch) waitForBusyShards(ctx context.Context, routes []*route, startedAt time.Time) {
	deadline, hasDeadline := ctx.Deadline()
	for !s.isUsed && s.hasBusyShard(routes) && (!hasDeadline || time.Since(startedAt) < time.Until(deadline)) {
		s.waitForAnswers(ctx, busyShardTimeout)
	}
}

// queryKeyUse counts an outcome that the profile may not read as a use.
func (c *call) queryKeyUse(ctx context.Context, shard int) reuseAnswer {
	outcome, err := c.owner.queryOutcome(ctx, c.target.Name, c.transaction.IdempotencyKey, []int{shard})
	failure, _ := errors.AsType[*QueryError](err)
	if isOutsideScope := failure != nil && failure.isRefusal && failure.Reason == ReasonUnauthorized; err != nil && !isOutsideScope {
		return reuseAnswer{shard: shard, err: err}
	}
	c.target.routes[shard].size.reuseAnswerCount.Add(1)
	return reuseAnswer{shard: shard, isUsed: err != nil || len(outcome.Executions) > 0}
}

// findUncheckedShards returns, with one bit per shard, where an earlier use of the key would not stop encoding.
func (c *call) findUncheckedShards(encoding *contract.Transaction) uint64 {
	if !c.mayReuseKey || encoding.IsReadOnly() {
		return 0
	}
	_, checked := encoding.ComputeOutcomeShards(len(c.target.routes))
	return (1<<len(c.target.routes) - 1) &^ checked
}

// fenceReusedKey keeps encoding from executing if a shard that answers has an outcome under its idempotency key.
func (f *follower) fenceReusedKey(encoding *contract.Transaction) error {
	c := f.call
	shards := c.findUncheckedShards(encoding) &^ f.unusedShards
	if shards == 0 {
		return nil
	}
	homeShard, _ := encoding.Locate(len(c.target.routes))
	size := &c.target.routes[homeShard].size
	f.leaveQueue()
	defer size.removeCall(len(encoding.Encoded))
	if !size.addCall(len(encoding.Encoded), c.owner.engine.queueLimit) {
		return f.convertError(ErrQueueFull)
	}
	ctx, cancel := context.WithCancel(context.WithValue(c.ctx, reuseSearchKey{}, true))
	defer cancel()
	routes := c.target.routes
	search := reuseSearch{answers: make(chan reuseAnswer, len(routes)), pendingShards: shards, answerCounts: make([]int64, len(routes))}
	search.hasBusyShard(routes) // It initializes answerCounts.
	for shard := range c.target.routes {
		if shards>>shard&1 != 0 {
			go func() { search.answers <- c.queryKeyUse(ctx, shard) }()
		}
	}
	startedAt := time.Now()
	if search.waitForAnswers(ctx, initialTimeout); search.pendingShards == 0 && !search.isUsed && !search.hasFailure {
		return nil
	}
	// The replying shard's latency tells a stopped shard from a slow collection.
	askedAt := time.Now()
	home := c.queryKeyUse(ctx, homeShard)
	if home.isUsed || home.err != nil {
		return f.convertSearchError(home.err, startedAt)
	}
	search.waitForAnswers(ctx, 2*time.Since(askedAt))
	if search.waitForBusyShards(ctx, routes, startedAt); !search.isUsed {
		return nil
	}
	_, err := c.owner.submitBody(ctx, c.target, &wire.Transaction{IdempotencyKey: encoding.IdempotencyKey, FenceShard: new(uint32(homeShard))})
	return f.convertSearchError(err, startedAt)
}

// convertSearchError returns the error that the transaction would have had in the place of the failed query or fence.
func (f *follower) convertSearchError(err error, startedAt time.Time) error {
	reason, cause := getQueryReason(err), errors.Unwrap(err)
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		reason = unknown.Reason
	}
	switch {
	case err == nil, reason == ReasonUnauthorized, reason == ReasonMalformed:
		// The transaction is unauthorized too, or the collection has format 1, which has no fences.
		return nil
	case reason == "":
		return f.convertError(cause)
	case f.sentAt.IsZero():
		f.sentAt = startedAt
	}
	return f.call.buildUnknownError(reason, cause, f.sentAt)
}
