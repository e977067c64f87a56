package executor

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// checkReorderedRetry returns an error if a reordered retry of two puts overwrites a later value. The first attempt
// follows transactions that load documentCount values of ledger.MaxValueBytes on shard 0, in the same block.
func checkReorderedRetry(t *testing.T, documentCount int) error {
	w := newWorld(t, getLargeFixture(), 1, maker)
	var requests []*request
	for _, index := range w.findIndexes(0, documentCount) {
		requests = append(requests, w.all.newRequest(newAdd(formatKeyOnShard(w, 1, 0), 1), newAdd(formatDocumentKey(index), 1)))
	}
	key := formatKeyOnShard(w, 0, 1)
	homePut, otherPut := newPut(formatKeyOnShard(w, 1, 1), []byte("first")), newPut(key, []byte("first"))
	requests = append(requests, w.all.newKeyedRequest("key", homePut, otherPut))
	w.requireApplied("the first attempt", w.executeBlock(w.all, requests...)[documentCount])
	w.requireApplied("the later put", w.executeBlock(w.all, w.all.newRequest(newPut(key, []byte("later"))))[0])
	retry := w.executeBlock(w.all, w.all.newKeyedRequest("key", otherPut, homePut))[0]
	if value := w.readRecord(w.all, getExecutorID(0, 0), key); string(value.Data) != "later" {
		return fmt.Errorf("the retry has %v and left the value %q, expected \"later\"", retry.Verdict, value.Data)
	}
	return nil
}

func TestReorderedRetryIsRefusedPastLoadBudget(t *testing.T) {
	require.SkipIfShort(t)
	require.NoError(t, checkReorderedRetry(t, 1))
	require.NoError(t, checkReorderedRetry(t, apply.LoadBudgetBytes/ledger.MaxValueBytes+2))
}
