package sim

import (
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
)

// HasOutcomeExpiry reports whether the run of seed begins with outcomes that expire. It excludes the runs
// whose timers never stop, since a day of those would take too many events.
func HasOutcomeExpiry(seed uint64) bool {
	return seed%16 == 7 && !HasByzantineNodes(seed) && !HasCollectionChanges(seed)
}

// runOutcomeExpiry retries transactions at the end of the retry period, which must repeat their receipts. After the
// expiry it submits the same bytes as new transactions, which must execute. The faults then meet the merges that drop
// the expired records.
func (w *World) runOutcomeExpiry() error {
	w.Counters["run/outcome expiry"]++
	type submitted struct {
		client  *Client
		arrival *workload.Arrival
		*Transaction
	}
	var originals []submitted
	for range maxPendingCount {
		c := drawElement(w.Random, w.Clients)
		arrival := w.DrawArrival(c)
		originals = append(originals, submitted{c, arrival, c.Submit(arrival)[0]})
	}
	if err := w.advanceLogTime(ledger.RetryPeriod); err != nil {
		return err
	}
	for _, original := range originals {
		shard, isCrossShard := original.body.Locate(w.Parameters.ShardCount)
		r := original.client.newRequest(w.FindCollection(original.arrival.Collection.Name), shard, isCrossShard)
		r.transactions, r.draft.Transactions = append(r.transactions, original.Transaction), append(r.draft.Transactions, original.body)
		original.client.sendRequest(r)
	}
	if err := w.advanceLogTime(ledger.OutcomeRetention - ledger.RetryPeriod + 2*submissionLifetime); err != nil {
		return err
	}
	for _, original := range originals {
		original.client.reusedKey = original.body.IdempotencyKey
		original.client.Submit(original.arrival)
	}
	return w.violation
}

// advanceLogTime lets duration pass, with enough blocks in every collection for its log time to follow.
func (w *World) advanceLogTime(duration time.Duration) error {
	for end := w.Network.GetElapsed() + duration; w.Network.GetElapsed() < end; {
		if err := w.RunFor(min(ledger.MaxLogTimeStep-10*time.Second, end-w.Network.GetElapsed())); err != nil {
			return err
		}
		for index, collection := range w.Collections {
			for _, c := range w.Clients {
				if collection.HasMember(c.Company) {
					c.Submit(w.DrawArrivalIn(&w.Workload.Collections[index]))
					break
				}
			}
		}
		if err := w.AwaitReceipts(); err != nil {
			return err
		}
	}
	return nil
}
