package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// Half of all key draws select one of the first hotKeyCount records.
	hotKeyCount = 3
	// The load skips its turn while maxPendingCount transactions have no receipt.
	maxPendingCount = 96
)

// CountReceipts returns the number of transactions with a final receipt.
func (w *World) CountReceipts() int { return len(w.transactions) - w.pendingCount }

// StartLoad submits bursts of random transactions from random clients, at
// intervals of up to maxInterval, until the returned function is called.
func (w *World) StartLoad(maxInterval time.Duration) (stop func()) {
	isStopped := false
	var submitBurst func()
	submitBurst = func() {
		if isStopped {
			return
		}
		clients := slices.DeleteFunc(slices.Clone(w.Clients), func(c *Client) bool { return !slices.ContainsFunc(w.Collections, c.canSubmitTo) })
		if w.pendingCount < maxPendingCount {
			c := drawElement(w.Random, clients)
			collection := w.drawCollection(c)
			arrivals := make([]*workload.Arrival, 1+w.Random.IntN(8))
			for index := range arrivals {
				arrivals[index] = w.DrawArrivalIn(collection)
			}
			c.Submit(arrivals...)
		}
		w.Network.Schedule(w.drawDuration(maxInterval/1024+1, maxInterval), submitBurst)
	}
	w.Network.Schedule(0, submitBurst)
	return func() { isStopped = true }
}

func (w *World) drawCollection(c *Client) *workload.Collection {
	for {
		if index := w.Random.IntN(len(w.Collections)); c.canSubmitTo(w.Collections[index]) {
			return &w.Workload.Collections[index]
		}
	}
}

// DrawArrival returns a random transaction that c may submit.
func (w *World) DrawArrival(c *Client) *workload.Arrival { return w.DrawArrivalIn(w.drawCollection(c)) }

// DrawArrivalIn returns a random transaction in an element of Workload.Collections.
func (w *World) DrawArrivalIn(collection *workload.Collection) *workload.Arrival {
	var sources []*workload.Collection
	for index := range w.Workload.Collections {
		if other := &w.Workload.Collections[index]; collection.DependsOn(other) && w.isReadable(w.FindCollection(collection.Name), w.Collections[index]) {
			sources = append(sources, other)
		}
	}
	operation := workload.Operations[drawWeighted(w.Random, 2, 2, 2, 4, 5*min(len(sources), 1))]
	arrival := &workload.Arrival{Operation: operation, Collection: collection}
	keyCount := 1 + drawWeighted(w.Random, 6, 2, 1)
	switch operation {
	case workload.Put:
		arrival.Document = make([]byte, 1+w.Random.IntN(w.MaxDocumentBytes>>(2*w.Random.IntN(4))))
		copy(arrival.Document, binary.BigEndian.AppendUint64(nil, w.Random.Uint64()))
	case workload.Add:
		arrival.Amount = 1
	case workload.Transfer:
		arrival.Amount, keyCount = 1+w.Random.Int64N(InitialBalance/2), keyCount+1
	case workload.Copy:
		arrival.Source, arrival.SourceKey = drawElement(w.Random, sources), w.drawKey(false)
	case workload.Get, workload.Insert:
	}
	for len(arrival.Keys) < keyCount {
		key := w.drawKey(operation == workload.Put || operation == workload.Get && w.Random.IntN(2) == 0)
		if !slices.Contains(arrival.Keys, key) {
			arrival.Keys = append(arrival.Keys, key)
		}
	}
	return arrival
}

func (w *World) drawKey(isDocument bool) workload.Key {
	index := w.Random.Uint64N(drawElement(w.Random, []uint64{hotKeyCount, RecordCount}))
	if isDocument {
		return workload.NewDocumentKey(index)
	}
	return workload.NewBalanceKey(index)
}

func (w *World) buildOperations(arrival *workload.Arrival) (operations []*wire.Operation) {
	var keys [][]byte
	for _, key := range arrival.Keys {
		keys = append(keys, key.AppendTo(nil))
	}
	switch arrival.Operation {
	case workload.Transfer:
		transfer := &wire.Transfer{Source: keys[0], Destinations: keys[1:], Amount: arrival.Amount}
		return []*wire.Operation{{Kind: &wire.Operation_Transfer{Transfer: transfer}}}
	case workload.Copy:
		source := uint64(w.FindCollection(arrival.Source.Name).ID)
		return []*wire.Operation{{Kind: &wire.Operation_Copy{Copy: &wire.Copy{Collection: source, Source: arrival.SourceKey.AppendTo(nil), Destinations: keys}}}}
	}
	for _, key := range keys {
		operation := &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Key: key}}}
		switch arrival.Operation {
		case workload.Put:
			operation.Kind = &wire.Operation_Put{Put: &wire.Put{Key: key, Value: arrival.Document}}
		case workload.Add:
			operation.Kind = &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: arrival.Amount}}
		}
		operations = append(operations, operation)
	}
	return operations
}

// submitReadback reads every key of every collection through each member.
func (w *World) submitReadback() {
	// Every second key is a document. The documents of one read fill at most half of a result.
	keysPerRead := ledger.MaxResultBytes / w.MaxDocumentBytes
	var keys []workload.Key
	for index := range uint64(RecordCount) {
		keys = append(keys, workload.NewBalanceKey(index), workload.NewDocumentKey(index))
	}
	for index, collection := range w.Collections {
		for _, c := range w.Clients {
			if c.Index != 0 || !c.canSubmitTo(collection) {
				continue
			}
			for chunk := range slices.Chunk(keys, keysPerRead) {
				arrival := &workload.Arrival{Operation: workload.Get, Collection: &w.Workload.Collections[index], Keys: chunk}
				c.submitInPhase(workload.ReadbackPhase, []*workload.Arrival{arrival})
			}
		}
	}
}
