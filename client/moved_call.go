package client

import "context"

// retryWithShards repeats calls of r, whose keys an upgrade has moved, as cross-shard transactions that check shards for an outcome.
// Those make the replying shard wait for the others, so a query first waits instead while one of them is down.
func (r *request) retryWithShards(calls []*call, shards uint64) {
	retry, target, resolvers := r.renew(nil), r.route.target, &r.owner.engine.resolvers
	retry.isCrossShard, retry.checkedShards = true, shards
	var queriedShards []int
	for shard := range target.routes {
		if shards>>shard&1 != 0 {
			queriedShards = append(queriedShards, shard)
		}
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
