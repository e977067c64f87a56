package executor

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const (
	testLifetime = time.Minute
	// lastOutcomeTime is the last second in which an outcome of time 0 exists.
	lastOutcomeTime = testLifetime + time.Second + ledger.OutcomeRetention
)

// sealAtCurrentTime returns a submission of transaction that expires testLifetime after the next block.
func (l *testLog) sealAtCurrentTime(transaction *contract.Transaction) *request {
	draft := l.newDraft(maker, transaction)
	draft.Now = simnet.StartTime.Add(l.elapsedTime)
	draft.Expiry = draft.Now.Add(testLifetime)
	return l.sealDraft(draft)
}

// advanceLogTime commits blocks of putCount writes to shard 0, until the next block has the log time elapsedTime.
func (w *world) advanceLogTime(elapsedTime time.Duration, putCount int) {
	for log := w.all; log.elapsedTime < elapsedTime; log.elapsedTime = min(log.elapsedTime+9*time.Minute, elapsedTime) {
		requests := make([]*request, putCount)
		for index := range requests {
			requests[index] = log.sealAtCurrentTime(log.newTransaction(newPut(formatKeyOnShard(w, 0, 9), []byte("1"))))
		}
		w.commitBlock(log, requests...)
		w.network.RunFor(20 * time.Millisecond)
	}
}

// listPositions returns the positions of the indexed versions in [start, end) at one executor of shard.
func (w *world) listPositions(shard int, namespace records.Namespace, start, end []byte) (positions []uint64) {
	store := records.NewStore(w.stores[getExecutorID(shard, 0)])
	err := store.IterateVersions(uint64(w.all.collection.ID), namespace, start, end, func(v *records.VersionIterator) {
		for isValid := v.Seek(start, kv.LatestVersion); isValid; isValid = v.Next() {
			_, position := v.GetKey()
			positions = append(positions, position)
		}
	})
	if err != nil {
		w.t.Fatalf("iterate the versions of shard %d: %v", shard, err)
	}
	return positions
}

func TestOutcomeIsAbsentExactlyAfterItsExpiry(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	payment := w.all.newTransaction(newAdd(formatKeyOnShard(w, 0, 0), 1))
	lookup := require.Value(contract.Parse(wire.Encode(&wire.Transaction{
		IdempotencyKey: []byte("lookup"),
		Query:          &wire.Query{Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: payment.IdempotencyKey}}},
	})))
	for _, step := range []struct {
		elapsedTime time.Duration
		hasOutcome  bool
		expectedSum string
	}{
		{0, false, "1"},
		{lastOutcomeTime + 999*time.Millisecond, true, "1"},
		{lastOutcomeTime + time.Second, false, "2"},
		{lastOutcomeTime + time.Hour, true, "2"},
	} {
		w.advanceLogTime(step.elapsedTime, 0)
		results := w.executeBlock(w.all, w.all.sealAtCurrentTime(lookup), w.all.sealAtCurrentTime(payment))
		var page wire.QueryPage
		require.NoError(t, page.UnmarshalVT(results[0].Values[0].Data))
		if sum := string(results[1].Values[0].Data); sum != step.expectedSum || len(page.Outcome) > 0 != step.hasOutcome {
			t.Errorf("the sum is %s and the outcome has %d bytes, expected %+v", sum, len(page.Outcome), step)
		}
	}
}

func TestRefusalOfReusedKeyOutlastsTheFirstOutcome(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	first, second := newAdd(formatKeyOnShard(w, 0, 0), 1), newAdd(formatKeyOnShard(w, 1, 1), 1)
	var payments, reuses []*contract.Transaction
	for _, operations := range [][]*wire.Operation{{first, first}, {second, first}} {
		payment := w.all.newTransaction(first)
		reuse := wire.Encode(&wire.Transaction{IdempotencyKey: payment.IdempotencyKey, Operations: operations})
		payments, reuses = append(payments, payment), append(reuses, require.Value(contract.Parse(reuse)))
		w.requireApplied("the payment", w.executeBlock(w.all, w.all.sealAtCurrentTime(payment))[0])
	}
	for _, elapsedTime := range []time.Duration{lastOutcomeTime - time.Hour, lastOutcomeTime + time.Hour} {
		w.advanceLogTime(elapsedTime, 0)
		for _, result := range w.executeBlock(w.all, w.all.sealAtCurrentTime(reuses[0]), w.all.sealAtCurrentTime(reuses[1])) {
			w.requireResult("the reuse after "+elapsedTime.String(), result, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED)
		}
	}
	for index, payment := range payments {
		lookup := require.Value(contract.Parse(wire.Encode(&wire.Transaction{
			IdempotencyKey: []byte("lookup"),
			Query:          &wire.Query{Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: payment.IdempotencyKey}}},
		})))
		var page wire.QueryPage
		var outcome wire.Outcome
		require.NoError(t, page.UnmarshalVT(w.executeBlock(w.all, w.all.sealAtCurrentTime(lookup))[0].Values[0].Data))
		if require.NoError(t, outcome.UnmarshalVT(page.Outcome)); outcome.Position != uint64(index+1) {
			t.Errorf("the outcome of position %d now has position %d", index+1, outcome.Position)
		}
		for _, result := range []*wire.Result{outcome.Result, w.executeBlock(w.all, w.all.sealAtCurrentTime(payment))[0]} {
			if actual := result.Values[0].Position; actual != uint64(index+1) {
				t.Errorf("the value in the result of position %d now has position %d", index+1, actual)
			}
		}
	}
}

func TestReadMarkerOutlivesItsSubmission(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	read := w.all.sealAtCurrentTime(w.all.newTransaction(newGet(0, formatKeyOnShard(w, 0, 0))))
	w.requireApplied("the first copy", w.executeBlock(w.all, read)[0])
	w.all.elapsedTime = testLifetime + 999*time.Millisecond
	w.requireResult("the last valid copy", w.executeBlock(w.all, read)[0], wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_REPLAYED)
	w.all.elapsedTime = testLifetime + time.Second
	w.requireResult("a later copy", w.executeBlock(w.all, read)[0], wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_EXPIRED)
}

// Shard 0 has the outcomes and needs no value of shard 1, so it runs ahead until its index has dropped them.
func TestLaggingShardAgreesOnRetriesAtTheExpiry(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	counter, mirror := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 1)
	payment := w.all.newTransaction(newAdd(counter, 1), newCopy(0, counter, mirror))
	commitPayment := func(elapsedTime time.Duration) (position uint64) {
		w.advanceLogTime(elapsedTime, 0)
		w.commitBlock(w.all, w.all.sealAtCurrentTime(payment))
		return w.all.header.GetLastPosition()
	}
	firstPosition := commitPayment(0)
	w.waitUntilIdle()
	laggingIDs := w.Parameters.ListExecutors(getExecutorID(1, 0).Cluster())
	for _, id := range laggingIDs {
		w.network.FindHost(id).Crash()
	}
	commitPayment(lastOutcomeTime)
	secondPosition := commitPayment(lastOutcomeTime + time.Second)
	commitPayment(lastOutcomeTime + 2*time.Second)
	w.advanceLogTime(lastOutcomeTime+12*time.Hour, 24)
	indexed := w.listPositions(0, records.NamespaceExpiring, nil, nil)
	if slices.Contains(indexed, firstPosition) || !slices.Contains(indexed, secondPosition) {
		t.Fatalf("the index has %d outcomes, expected that of position %d without that of %d", len(indexed), secondPosition, firstPosition)
	}
	expirySeconds := uint64(simnet.StartTime.Add(lastOutcomeTime).Unix())
	err := records.NewStore(w.stores[getExecutorID(0, 0)]).CheckExpiryHorizon(uint64(w.all.collection.ID), expirySeconds)
	if !errors.Is(err, records.ErrBeforeExpiryHorizon) {
		t.Errorf("a read at the dropped outcome's expiry got the error %v", err)
	}

	for _, id := range laggingIDs {
		w.network.FindHost(id).Restart()
	}
	w.waitUntilIdle()
	actual := w.listPositions(1, records.NamespaceUser, mirror, append(slices.Clip(mirror), 0))
	if expected := []uint64{secondPosition, firstPosition}; !slices.Equal(actual, expected) {
		t.Errorf("shard 1 applied the payment at the positions %v, expected %v", actual, expected)
	}
}
