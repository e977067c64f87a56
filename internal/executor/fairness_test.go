package executor

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func newRequireExists(key []byte) *wire.Operation {
	condition := &wire.Require{Key: key, Condition: wire.Condition_CONDITION_EXISTS}
	return &wire.Operation{Kind: &wire.Operation_Require{Require: condition}}
}

func (l *testLog) newSupplierRequest(operations ...*wire.Operation) *request {
	return l.sealDraft(l.newDraft(supplier, l.newTransaction(operations...)))
}

// executeBlock commits requests, and returns the result of each one's first transaction.
func (w *world) executeBlock(log *testLog, requests ...*request) (results []*wire.Result) {
	w.t.Helper()
	w.commitBlock(log, requests...)
	w.waitUntilIdle()
	receipts := w.collectReceipts(log)
	for _, r := range requests {
		results = append(results, &receipts[r][0].Result)
	}
	return results
}

func (w *world) requireResult(name string, actual *wire.Result, verdict wire.Verdict, reason wire.Reason) {
	w.t.Helper()
	if actual.Verdict != verdict || actual.Reason != reason {
		w.t.Fatalf("%s has %v and %v, expected %v and %v", name, actual.Verdict, actual.Reason, verdict, reason)
	}
}

func (w *world) requireApplied(name string, actual *wire.Result) {
	w.t.Helper()
	w.requireResult(name, actual, wire.Verdict_VERDICT_APPLIED, wire.Reason_REASON_UNSPECIFIED)
}

// dropPushedValues makes one executor of shard 1 request the values of the next block from its siblings' storage.
func (w *world) dropPushedValues() {
	end := w.network.GetElapsed() + time.Second
	w.network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID() != getExecutorID(1, 0) || message.GetExecutor().GetSliceValues() == nil ||
			w.network.GetElapsed() > end
	}
}

// runWithSecondShard calls test with the shard of a second key, when the first is on shard 0.
func runWithSecondShard(t *testing.T, test func(t *testing.T, otherShard int)) {
	for otherShard, name := range []string{"shard section", "cross section"} {
		t.Run(name, func(t *testing.T) { test(t, otherShard) })
	}
}

// newLargeReads returns count of the maker's transactions. Each loads another document of shard 0, and returns nothing.
func (w *world) newLargeReads(otherShard, count int) (requests []*request) {
	for _, index := range w.findIndexes(0, count) {
		condition := &wire.Require{Key: formatDocumentKey(index), Condition: wire.Condition_CONDITION_EQUALS}
		requests = append(requests, w.all.newRequest(
			&wire.Operation{
				Kind: &wire.Operation_Require{Require: condition},
			},
			newGet(0, formatKeyOnShard(w, otherShard, 1000)),
		))
	}
	return requests
}

func TestReaderCannotSpendAnotherClientsLoadBudget(t *testing.T) {
	require.SkipIfShort(t)
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getLargeFixture(), 1, maker, supplier)
		w.dropPushedValues()
		first, second := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, otherShard, 1)
		// The reader is also the first to declare the writer's keys.
		requests := append(w.newLargeReads(otherShard, 85), w.all.newRequest(newGet(0, first), newGet(0, second)),
			w.all.newSupplierRequest(newAdd(first, 1), newAdd(second, 1)))
		w.requireApplied("the other client's write", w.executeBlock(w.all, requests...)[len(requests)-1])
		w.checkWritten(first, true)
		w.checkWritten(second, true)
	})
}

func TestRevokedReaderSpendsNoLoadBudget(t *testing.T) {
	require.SkipIfShort(t)
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getLargeFixture(), 1, maker, supplier)
		// This executor asks for the values of the last block before it has executed the revocation.
		lagging := w.network.FindHost(getExecutorID(1, 0))
		lagging.Crash()
		w.commitBlock(w.all, w.all.newRevocation(maker, maker, w.clientKeys[maker]))
		written := formatKeyOnShard(w, otherShard, 0)
		requests := w.newLargeReads(otherShard, 108)
		for index, r := range requests[45:] {
			requests[45+index] = w.all.sealDraft(w.all.newDraft(supplier, r.draft.Transactions...))
		}
		requests = append(requests, w.all.newSupplierRequest(newAdd(written, 1), newAdd(formatKeyOnShard(w, 0, 1), 1)))
		results := w.executeBlock(w.all, requests...)
		w.requireResult(
			"the last read",
			results[len(results)-2],
			wire.Verdict_VERDICT_REFUSED,
			wire.Reason_REASON_CONDITION_FAILED,
		)
		lagging.Restart()
		w.waitUntilIdle()
		w.checkWritten(written, true)
	})
}

func TestOneClientCannotSpendTheWriteAndReplyBudgets(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	document := formatDocumentKey(w.findIndexes(0, 1)[0])
	var requests []*request
	for index := range 70 {
		requests = append(
			requests,
			w.all.newRequest(newCopy(0, document, formatKeyOnShard(w, 0, index))),
			w.all.newRequest(newGet(0, document)),
		)
	}
	draft := w.all.newDraft(maker, w.all.newTransaction(newCopy(0, document, formatKeyOnShard(w, 0, 100))))
	requests = append(requests, w.all.sealDraftAs(w.newClientIssuer()(), draft))
	w.requireApplied("the other client's copy", w.executeBlock(w.all, requests...)[len(requests)-1])
}

func TestTransactionOnManyLargeRecordsHasFinalOutcome(t *testing.T) {
	require.SkipIfShort(t)
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getLargeFixture(), 1, maker)
		w.dropPushedValues()
		conditions := []*wire.Operation{newAdd(formatKeyOnShard(w, otherShard, 0), 1)}
		additions := slices.Clone(conditions)
		for _, index := range w.findIndexes(0, 85) {
			conditions = append(conditions, newRequireExists(formatDocumentKey(index)))
			additions = append(additions, newAdd(formatDocumentKey(index), 1))
		}
		w.requireApplied("the transaction with conditions", w.executeBlock(w.all, w.all.newRequest(conditions...))[0])
		w.requireResult("the transaction that uses the values", w.executeBlock(w.all, w.all.newRequest(additions...))[0],
			wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_RESULT_TOO_LARGE)
	})
}

func TestRetryOfLargeWriteAppliesInBusyCrossSection(t *testing.T) {
	w := newWorld(t, getLargeFixture(), 1, maker)
	var destinations [][]byte
	for index := range 8 {
		destinations = append(destinations, formatKeyOnShard(w, 1, index))
	}
	var requests []*request
	for range 100 {
		requests = append(
			requests,
			w.all.newRequest(newAdd(formatKeyOnShard(w, 0, 9), 1), newAdd(formatKeyOnShard(w, 1, 9), 1)),
		)
	}
	draft := w.all.newDraft(maker, w.all.newTransaction(newCopy(0, formatDocumentKey(w.findIndexes(0, 1)[0]), destinations...)))
	draft.IsExpensive = true
	w.requireApplied("the retry", w.executeBlock(w.all, append(requests, w.all.sealDraft(draft))...)[len(requests)])
}

func TestOneClientCannotSpendTheQueryBudget(t *testing.T) {
	w := newWorld(t, getLargeFixture(), 1, maker)
	var requests []*request
	for range 5 {
		requests = append(requests, w.all.newQueryRequest())
	}
	requests[4] = w.all.sealDraftAs(w.newClientIssuer()(), requests[4].draft)
	w.requireApplied("the other client's query", w.executeBlock(w.all, requests...)[4])
}

// The greedy client comes first in every block, and light clients make the equal shares small. All of them also have a
// later transaction, so no unused share has returned to the pool, and only the rotating priority helps.
func TestLargeTransactionsApplyBehindAGreedyClient(t *testing.T) {
	require.SkipIfShort(t)
	for _, name := range []string{"loads", "reply", "writes"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, getLargeFixture(), 1, maker)
			documents, issueClient := w.findIndexes(0, 65), w.newClientIssuer()
			var operations []*wire.Operation
			switch source := formatDocumentKey(documents[0]); name {
			case "loads":
				for _, index := range documents {
					operations = append(operations, newRequireExists(formatDocumentKey(index)))
				}
			case "reply":
				operations = slices.Repeat([]*wire.Operation{newGet(0, source)}, 7)
			default:
				var destinations [][]byte
				for index := range 7 {
					destinations = append(destinations, formatKeyOnShard(w, 0, index))
				}
				operations = append(operations, newCopy(0, source, destinations...))
			}
			newDraft := func() *submission.Draft {
				draft := w.all.newDraft(maker, w.all.newTransaction(operations...))
				draft.IsExpensive = true
				if name == "reply" {
					draft.ResultBytes = []int{ledger.MaxResultBytes}
				}
				return draft
			}
			draft, client, isApplied := newDraft(), issueClient(), false
			for attempt := 0; attempt < 2 && !isApplied; attempt++ {
				var requests []*request
				if name == "loads" {
					requests = w.newLargeReads(0, 115)
					slices.Reverse(requests)
				}
				for len(requests) < 10 {
					requests = append(requests, w.all.sealDraft(newDraft()))
				}
				largeIndex := len(requests)
				requests = append(requests, w.all.sealDraftAs(client, draft), w.all.sealDraft(newDraft()))
				for range 8 {
					light := w.all.newDraft(maker, w.all.newTransaction(newAdd(formatKeyOnShard(w, 0, 9), 1)))
					requests = append(requests, w.all.sealDraftAs(issueClient(), light))
				}
				result := w.executeBlock(w.all, requests...)[largeIndex]
				isApplied = result.Verdict == wire.Verdict_VERDICT_APPLIED
			}
			if !isApplied {
				t.Error("the transaction applied in neither of two consecutive blocks")
			}
		})
	}
}

func TestReaderOfTheSameKeysDoesNotRaiseAnotherTransactionsNeed(t *testing.T) {
	require.SkipIfShort(t)
	runWithSecondShard(t, func(t *testing.T, otherShard int) {
		w := newWorld(t, getLargeFixture(), 1, maker)
		w.dropPushedValues()
		client, counter := w.newClientIssuer()(), newAdd(formatKeyOnShard(w, otherShard, 0), 1)
		conditions, deletions := []*wire.Operation{counter}, []*wire.Operation{counter}
		for _, index := range w.findIndexes(0, 110) {
			key := formatDocumentKey(index)
			conditions = append(conditions, newRequireExists(key))
			deletions = append(deletions, &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: key}}})
		}
		for _, operations := range [][]*wire.Operation{conditions, deletions} {
			draft := w.all.newDraft(maker, w.all.newTransaction(operations...))
			// The first attempt may be in a block in which the reader has priority.
			first := w.executeBlock(w.all, append(w.newLargeReads(otherShard, 110), w.all.sealDraftAs(client, draft))...)
			results := w.executeBlock(w.all, append(w.newLargeReads(otherShard, 110), w.all.sealDraftAs(client, draft))...)
			w.requireApplied("the second attempt", results[110])
			for _, result := range slices.Concat(first[:110], results[:110]) {
				if result.Verdict == wire.Verdict_VERDICT_APPLIED {
					t.Fatal("a document whose data was not loaded compared equal to the empty value")
				}
			}
		}
	})
}

// No share holds one document, and half of the reads reserve too little for it.
func TestReplyBudgetIsNotWasted(t *testing.T) {
	w := newWorld(t, getLargeFixture(), 1, maker)
	issueClient := w.newClientIssuer()
	var requests []*request
	for index := range 160 {
		draft := w.all.newDraft(maker, w.all.newTransaction(newGet(0, formatDocumentKey(0))))
		if index%2 == 0 {
			draft.ResultBytes = []int{1000}
		}
		requests = append(requests, w.all.sealDraftAs(issueClient(), draft))
	}
	appliedCount := 0
	for index, result := range w.executeBlock(w.all, requests...) {
		if result.Verdict == wire.Verdict_VERDICT_APPLIED {
			appliedCount++
		} else if index%2 == 0 && result.RequiredBytes < ledger.MaxValueBytes {
			t.Fatalf("read %d has the result %v, expected the size that it must reserve", index, result)
		}
	}
	if maxCount := apply.ReplyBudgetBytes / ledger.MaxValueBytes; appliedCount < maxCount-2 || appliedCount > maxCount {
		t.Errorf("%d reads were answered, expected about %d", appliedCount, maxCount)
	}
}
