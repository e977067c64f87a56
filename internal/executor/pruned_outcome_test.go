package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// No executor of this test has the base, which does not say what a transaction has read.
func TestOutcomeBeforeTheEarliestPositionIsPrunedInEveryScope(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	first := w.private.newRequest(newCopy(w.all.collection.ID, formatBalanceKey(0), formatBalanceKey(0)))
	w.requireApplied("the transaction", w.executeBlock(w.private, first)[0])
	w.private.change = ledger.NewRetentionChange(w.private.collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 1})
	for range 4 {
		w.executeBlock(w.private, w.private.newRequest(newPut(formatBalanceKey(1), nil)))
		w.private.elapsedTime += time.Second
	}
	lookup := w.private.newDraft(maker, require.Value(contract.Parse(wire.Encode(&wire.Transaction{
		IdempotencyKey: []byte("lookup"),
		Query: &wire.Query{Shard: uint32(first.Cluster.Shard), Kind: &wire.Query_Outcome{
			Outcome: &wire.OutcomeQuery{IdempotencyKey: first.draft.Transactions[0].IdempotencyKey},
		}},
	}))))
	identity := w.issueIdentity(0, provision.ClientSpec{Name: "client", Scopes: []provision.Scope{{Collection: "maker"}}})
	if result := w.executeBlock(w.private, w.private.sealDraftAs(identity, lookup))[0]; result.Reason != wire.Reason_REASON_HISTORY_PRUNED || len(result.Values) > 0 {
		t.Errorf("a lookup without the dependency has the result %v, expected %v without a status", result, wire.Reason_REASON_HISTORY_PRUNED)
	}
	if result := w.executeBlock(w.private, w.private.sealDraft(lookup))[0]; len(result.Values) != 1 {
		t.Errorf("a lookup with the dependency has the result %v, expected a status", result)
	}
}

// A reuse of the idempotency key extends the outcome, but not the vector of its block.
func TestReceiptOfPlainWriteIsKeptForTheRetryPeriod(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	log, key := w.private, formatKeyOnShard(w, 0, 0)
	write := log.newTransaction(newPut(key, []byte("1")))
	reuse := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: write.IdempotencyKey, Operations: []*wire.Operation{newPut(key, nil)}})))
	w.requireApplied("the write", w.executeBlock(log, log.sealAtCurrentTime(write))[0])
	log.change = ledger.NewRetentionChange(log.collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 1})
	advanceTo := func(elapsedTime time.Duration) {
		for ; log.elapsedTime < elapsedTime; log.elapsedTime = min(log.elapsedTime+9*time.Minute, elapsedTime) {
			w.commitBlock(log, log.sealAtCurrentTime(log.newTransaction(newPut(key, nil))))
			w.network.RunFor(20 * time.Millisecond)
		}
	}
	advanceTo(lastOutcomeTime)
	results := w.executeBlock(log, log.sealAtCurrentTime(write), log.sealAtCurrentTime(reuse))
	w.requireApplied("the retry in the outcome's last second", results[0])
	advanceTo(lastOutcomeTime + time.Second)
	w.requireResult("a later retry", w.executeBlock(log, log.sealAtCurrentTime(write))[0], wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_HISTORY_PRUNED)
}
