package gateway

import (
	"cmp"
	"slices"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/query"
)

// querySlots bounds the queries that one collection orders, so that its outage delays those of no other.
type querySlots struct {
	pages, streams *semaphore.Weighted
	// streamFetches bounds the streams that are waiting for pages, whose sizes are not yet known.
	streamFetches *semaphore.Weighted
	// streamReserve is used once gateway.streamPages is exhausted while a fetch is stalled.
	streamReserve *semaphore.Weighted
	// Once gateway.responseBytes is exhausted, /values uses valueBytes, and transactions and /outcome use outcomeBytes.
	valueBytes, outcomeBytes *semaphore.Weighted
	// bodyReserve is used once gateway.bodyBytes is exhausted. It holds the largest body.
	bodyReserve *semaphore.Weighted
	// byShard has the pages and streams of the queries that read only one shard. It is empty if there is only one.
	byShard []querySlots
	// crossShardPages is for /values with keys on several shards. Unlike a scan, it may not need a shard that is down.
	crossShardPages *semaphore.Weighted
}

func newQuerySlots() querySlots {
	return querySlots{
		pages: semaphore.NewWeighted(maxPageCount), streams: semaphore.NewWeighted(maxStreamCount),
		valueBytes: semaphore.NewWeighted(reservedResponseBytes), outcomeBytes: semaphore.NewWeighted(reservedResponseBytes),
		bodyReserve: semaphore.NewWeighted(clientjson.MaxOperationsBytes), streamFetches: semaphore.NewWeighted(maxPageCount),
		streamReserve: semaphore.NewWeighted(pagebudget.ReserveBytes),
	}
}

func newCollectionSlots(shardCount int) querySlots {
	slots := newQuerySlots()
	slots.crossShardPages = semaphore.NewWeighted(maxPageCount)
	for shardCount > 1 && len(slots.byShard) < shardCount {
		slots.byShard = append(slots.byShard, newQuerySlots())
	}
	return slots
}

// findSingleShard returns the shard of the request's keys or prefix, if they have exactly one.
func (e *exchange) findSingleShard(shardCount int) (shard int, isSingle bool) {
	keys := e.parameters["key"]
	if prefix := e.parameters.Get("prefix"); query.HasWholeTag([]byte(prefix)) {
		keys = []string{prefix}
	}
	if len(keys) == 0 || shardCount == 0 {
		return 0, false
	}
	shard = ledger.ComputeShard([]byte(keys[0]), shardCount)
	return shard, !slices.ContainsFunc(keys[1:], func(key string) bool { return ledger.ComputeShard([]byte(key), shardCount) != shard })
}

func (e *exchange) getQuerySlots() querySlots {
	if slots, isKnown := e.slotsByCollection[cmp.Or(e.parameters.Get("via"), e.collection)]; isKnown {
		if shard, isSingle := e.findSingleShard(len(slots.byShard)); isSingle {
			slots.pages, slots.streams = slots.byShard[shard].pages, slots.byShard[shard].streams
			slots.streamFetches, slots.streamReserve = slots.byShard[shard].streamFetches, slots.byShard[shard].streamReserve
		} else if len(slots.byShard) > 0 && len(e.parameters["key"]) > 1 {
			slots.pages = slots.crossShardPages
		}
		return slots
	}
	// The SDK rejects an unknown collection without waiting. Its body is read first, and so gets no reserve.
	slots := newQuerySlots()
	slots.bodyReserve = semaphore.NewWeighted(0)
	return slots
}

// acquireResponseBytes charges byteCount to the common budget, or else to reserve. A response that exceeds the size
// of reserve takes all of it.
func (e *exchange) acquireResponseBytes(reserve *semaphore.Weighted, byteCount int64) (release func(), err error) {
	if e.responseBytes.TryAcquire(byteCount) {
		return func() { e.responseBytes.Release(byteCount) }, nil
	}
	if reservedCount := min(byteCount, reservedResponseBytes); reserve.TryAcquire(reservedCount) {
		return func() { reserve.Release(reservedCount) }, nil
	}
	return nil, newProblem(codeOverloaded, "the responses in progress have reached the limit of %d bytes", maxPendingResponseBytes)
}

// acquirePageSlot waits for one of slots.
func (e *exchange) acquirePageSlot(slots *semaphore.Weighted) (release func(), err error) {
	if !slots.TryAcquire(1) && slots.Acquire(e.ctx, 1) != nil {
		return nil, newProblem(codeOverloaded, "the pages in progress have reached the limit of %d", maxPageCount)
	}
	return func() { slots.Release(1) }, nil
}
