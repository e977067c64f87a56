package gateway

import (
	"cmp"

	"golang.org/x/sync/semaphore"
)

// querySlots bounds the queries that one collection orders, so that its outage delays those of no other.
type querySlots struct{ pages, streams *semaphore.Weighted }

func newQuerySlots() querySlots {
	return querySlots{semaphore.NewWeighted(maxPageCount), semaphore.NewWeighted(maxStreamCount)}
}

func (e *exchange) getQuerySlots() querySlots {
	if slots, isKnown := e.slotsByCollection[cmp.Or(e.parameters.Get("via"), e.collection)]; isKnown {
		return slots
	}
	// The SDK rejects an unknown collection without waiting.
	return newQuerySlots()
}

// acquirePageSlot waits for one of slots.
func (e *exchange) acquirePageSlot(slots *semaphore.Weighted) (release func(), err error) {
	if !slots.TryAcquire(1) && slots.Acquire(e.ctx, 1) != nil {
		return nil, newProblem(codeOverloaded, "the pages in progress have reached the limit of %d", maxPageCount)
	}
	return func() { slots.Release(1) }, nil
}
