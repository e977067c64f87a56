package gateway

import (
	"cmp"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/query"
)

// waitGroup is the pagebudget.Account.Group of a request.
type waitGroup struct {
	// collection orders the request.
	collection string
	// shards has a bit for each shard of the keys or the prefix in the URL. It is zero if the request may need any.
	shards           uint64
	isRead, isStream bool
}

func (e *exchange) findWaitGroup(isStream bool) waitGroup {
	group := waitGroup{collection: cmp.Or(e.parameters.Get("via"), e.collection), isRead: e.changesNothing(), isStream: isStream}
	keys := e.parameters["key"]
	if prefix := e.parameters.Get("prefix"); query.HasWholeTag([]byte(prefix)) {
		keys = []string{prefix}
	}
	for _, key := range keys {
		group.shards |= 1 << ledger.ComputeShard([]byte(key), e.ledger.GetShardCount())
	}
	return group
}

func (e *exchange) getAccount() *pagebudget.Account {
	if e.account == nil {
		e.account = &pagebudget.Account{Group: e.findWaitGroup(false), StartedAt: e.startedAt}
	}
	return e.account
}

func (e *exchange) getHeldBytes() *pagebudget.Holder {
	if e.heldBytes == nil {
		e.heldBytes = e.byteBudget.NewHolder(e.getAccount(), e.cancelWait)
	}
	return e.heldBytes
}

// cancelWait evicts a request that waits for the ledger or for a budget.
func (e *exchange) cancelWait() {
	e.cancel(newProblem(codeOverloaded, "the gateway is full, and ended this wait for a request of another collection, shard or kind"))
}

// acquireFetchSlot waits for the right to read pages, whose sizes are not yet known. chargeResult releases it.
func (e *exchange) acquireFetchSlot() error {
	if e.fetchSlot = e.fetchSlots.NewHolder(e.getAccount(), e.cancelWait); e.fetchSlot.Acquire(e.ctx, 1) != nil {
		return newProblem(codeOverloaded, "the pages in progress have reached the limit of %d for these shards, or %d in all", maxGroupFetchCount, maxFetchCount)
	}
	return nil
}

// chargeResult charges the byteCount bytes that a response holds, and returns its writer. It does not wait, since the
// waiting results would have no bound. It fails only for a query, because a transaction has taken effect.
func (e *exchange) chargeResult(byteCount int) (*deadlineWriter, error) {
	defer e.fetchSlot.Release()
	writer := &deadlineWriter{response: e.writer}
	if byteCount < writeChunkBytes && e.heldBytes == nil {
		return writer, nil
	}
	if e.changesNothing() && !e.byteBudget.HasOverdraftRoom(int64(byteCount)) {
		return nil, newProblem(codeOverloaded, "the responses in progress exceed the limit of %d bytes", maxHeldBytes)
	}
	writer.account = e.getAccount()
	e.getHeldBytes().StartCallerWait(writer.interruptWrites)
	e.heldBytes.Overdraw(int64(byteCount))
	return writer, nil
}
