package gateway

import (
	"cmp"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/clientjson"
)

// querySlots bounds the queries that one collection orders, so that its outage delays those of no other.
type querySlots struct {
	pages, streams *semaphore.Weighted
	// Once gateway.responseBytes is exhausted, /values uses valueBytes, and transactions and /outcome use outcomeBytes.
	valueBytes, outcomeBytes *semaphore.Weighted
	// bodyReserve is used once gateway.bodyBytes is exhausted. It holds the largest body.
	bodyReserve *semaphore.Weighted
}

func newQuerySlots() querySlots {
	return querySlots{
		pages: semaphore.NewWeighted(maxPageCount), streams: semaphore.NewWeighted(maxStreamCount),
		valueBytes: semaphore.NewWeighted(reservedResponseBytes), outcomeBytes: semaphore.NewWeighted(reservedResponseBytes),
		bodyReserve: semaphore.NewWeighted(clientjson.MaxOperationsBytes),
	}
}

func (e *exchange) getQuerySlots() querySlots {
	if slots, isKnown := e.slotsByCollection[cmp.Or(e.parameters.Get("via"), e.collection)]; isKnown {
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
