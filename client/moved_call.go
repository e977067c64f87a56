package client

import (
	"context"
	"time"
)

// maxReplyAge is how long a reply shows that its shard executes.
const maxReplyAge = time.Second

// hasRepliedSince reports whether the shard's last reply is recent, and later than startedAt.
func (t *route) hasRepliedSince(startedAt time.Time) bool {
	repliedAt := t.repliedAt.Load()
	return repliedAt != nil && repliedAt.After(startedAt) && time.Since(*repliedAt) < maxReplyAge
}

// retryWithShards repeats calls of r, whose keys an upgrade has moved, as cross-shard transactions that check shards for an outcome.
// Those make the replying shard wait for the others, so a query first waits instead while one of them is down.
func (r *request) retryWithShards(calls []*call, shards uint64) {
	retry, target, resolvers := r.renew(nil), r.route.target, &r.owner.engine.resolvers
	retry.isCrossShard, retry.checkedShards = true, shards
	var queriedShards []int
	for shard, shardRoute := range target.routes {
		if shards>>shard&1 != 0 && !shardRoute.hasRepliedSince(calls[len(calls)-1].startedAt) {
			queriedShards = append(queriedShards, shard)
		}
	}
	if len(queriedShards) == 0 {
		retry.retryImmediately(calls)
		return
	}
	resolvers.addResolvers(1)
	go func() {
		defer resolvers.addResolvers(-1)
		for _, pending := range calls {
			defer context.AfterFunc(pending.ctx, func() { pending.abandon(pending.ctx.Err()) })()
		}
		for _, pending := range calls {
			// Any answer shows that the shards execute. The retry drops the calls that have ended.
			ctx := context.WithValue(pending.ctx, resolverKey{}, true)
			if _, _ = retry.owner.queryOutcome(ctx, target.Name, pending.transaction.IdempotencyKey, queriedShards); ctx.Err() == nil {
				break
			}
			pending.abandon(ctx.Err())
		}
		retry.retryImmediately(calls)
	}()
}
