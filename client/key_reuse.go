package client

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// Executors look for an earlier use of an idempotency key only on the transaction's own shards, so that no shard waits
// for another. The client asks the other shards first, and has the replying one fence a key that they know.

// reuseSearch is the outcome queries of one idempotency key at the shards that a transaction does not check.
type reuseSearch struct {
	answers      chan reuseAnswer
	pendingCount int
	// isUsed is set once a shard has an outcome, and hasFailure once a query has failed.
	isUsed, hasFailure bool
}

type reuseAnswer struct {
	isUsed bool
	err    error
}

// waitForAnswers waits for at most timeout, and leaves half of the time until the deadline of ctx.
func (s *reuseSearch) waitForAnswers(ctx context.Context, timeout time.Duration) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	for expired := time.After(timeout); s.pendingCount > 0 && !s.isUsed; s.pendingCount-- {
		select {
		case answer := <-s.answers:
			s.isUsed, s.hasFailure = answer.isUsed, s.hasFailure || answer.err != nil
		case <-expired:
			return
		}
	}
}

// queryKeyUse counts an outcome that the profile may not read as a use.
func (c *call) queryKeyUse(ctx context.Context, shard int) reuseAnswer {
	outcome, err := c.owner.queryOutcome(ctx, c.target.Name, c.transaction.IdempotencyKey, []int{shard})
	if getQueryReason(err) == ReasonUnauthorized {
		return reuseAnswer{isUsed: true}
	}
	return reuseAnswer{err == nil && len(outcome.Executions) > 0, err}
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
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	search := reuseSearch{answers: make(chan reuseAnswer, len(c.target.routes)), pendingCount: bits.OnesCount64(shards)}
	for shard := range c.target.routes {
		if shards>>shard&1 != 0 {
			go func() { search.answers <- c.queryKeyUse(ctx, shard) }()
		}
	}
	startedAt := time.Now()
	if search.waitForAnswers(ctx, initialTimeout); search.pendingCount == 0 && !search.isUsed && !search.hasFailure {
		return nil
	}
	// The next query and the fence count in the transaction's place.
	size.pendingCount.Add(-1)
	defer size.pendingCount.Add(1)
	// The replying shard's latency tells a stopped shard from a slow collection.
	askedAt := time.Now()
	home := c.queryKeyUse(ctx, homeShard)
	if home.isUsed || home.err != nil {
		return f.convertSearchError(home.err, startedAt)
	}
	if search.waitForAnswers(ctx, 2*time.Since(askedAt)); !search.isUsed {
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
