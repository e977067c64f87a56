package client

import (
	"context"
	"errors"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// askAnyShard returns the first result of a read that every shard of target can answer. It starts with the shard that
// answered last, and adds the next one whenever the latest is silent for initialTimeout, unreachable or full.
func askAnyShard[T any](ctx context.Context, target *collectionState, askShard func(context.Context, int) (T, error)) (T, error) {
	type answer struct {
		shard int
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shardCount, firstShard := len(target.routes), int(target.answeringShard.Load())
	answers, startedCount, fullCount := make(chan answer, shardCount), 0, 0
	var latest *route
	var startedAt time.Time
	askNextShard := func() {
		if startedCount == shardCount {
			return
		}
		shard := (firstShard + startedCount) % shardCount
		latest, startedAt, startedCount = target.routes[shard], time.Now(), startedCount+1
		go func() {
			value, err := askShard(ctx, shard)
			answers <- answer{shard, value, err}
		}()
	}
	ticker := time.NewTicker(scanInterval)
	defer ticker.Stop()
	for askNextShard(); ; {
		select {
		case <-ticker.C:
			if time.Since(startedAt) >= initialTimeout || latest.findLinkError() != nil {
				askNextShard()
			}
		case first := <-answers:
			if first.err == nil {
				target.answeringShard.Store(int32(first.shard))
			}
			if fullCount++; !errors.Is(first.err, ErrQueueFull) || fullCount == shardCount {
				return first.value, first.err
			}
			askNextShard()
		}
	}
}

// submitInspection selects a shard by the idempotency key, since an inspection has no other key.
func (c *Client) submitInspection(ctx context.Context, target *collectionState, sourceDigest []byte) (*Receipt, error) {
	return askAnyShard(ctx, target, func(ctx context.Context, shard int) (*Receipt, error) {
		key := []byte(NewIdempotencyKey())
		for ledger.ComputeShard(key, len(target.routes)) != shard {
			key = []byte(NewIdempotencyKey())
		}
		return c.submitBody(ctx, target, &wire.Transaction{IdempotencyKey: key, Inspection: &wire.Inspection{SourceDigest: sourceDigest}})
	})
}
