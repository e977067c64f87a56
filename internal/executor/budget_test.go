package executor

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// retryUntilApplied commits requests, and retries those over a budget as a client
// would. After each block, checkEffect sees whether each request was executed.
func (w *world) retryUntilApplied(requests []*request, checkEffect func(index int, isApplied bool)) (blockCount int) {
	w.t.Helper()
	isApplied := make([]bool, len(requests))
	for open := requests; len(open) > 0; blockCount++ {
		w.commitBlock(w.all, open...)
		w.waitUntilIdle()
		receipts, openCount := w.collectReceipts(w.all), len(open)
		open = nil
		for index, r := range requests {
			result := &receipts[r][0].Result
			if isApplied[index] = result.Verdict == wire.Verdict_VERDICT_APPLIED; !isApplied[index] {
				if result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED || result.Reason != wire.Reason_REASON_RESULT_TOO_LARGE {
					w.t.Fatalf("request %d has result %v", index, result)
				}
				requests[index] = w.all.sealDraft(r.draft)
				open = append(open, requests[index])
			}
			checkEffect(index, isApplied[index])
		}
		if len(open) == openCount {
			w.t.Fatalf("none of %d transactions was executed", openCount)
		}
	}
	return blockCount
}

func formatKeyOnShard(w *world, shard, index int) []byte {
	return fmt.Appendf(nil, "copy/%d/{%d}", index, w.findIndexes(shard, 1)[0])
}

// checkWritten requires that all executors of key's shard, in every company, agree with isExpected.
func (w *world) checkWritten(key []byte, isExpected bool) {
	for _, id := range w.executors {
		if id.Cluster().Shard == ledger.ComputeShard(key, w.Parameters.ShardCount) && w.readRecord(w.all, id, key).Exists != isExpected {
			w.t.Fatalf("existence of %s at %s is not %t", key, id, isExpected)
		}
	}
}

func TestReplyBudgetBoundsBundle(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	var requests []*request
	for range 2 * apply.ReplyBudgetBytes / ledger.MaxValueBytes {
		requests = append(requests, w.all.newRequest(newGet(0, formatDocumentKey(0))))
	}
	if blockCount := w.retryUntilApplied(requests, func(int, bool) {}); blockCount != 3 {
		t.Errorf("the reads took %d blocks, expected 3", blockCount)
	}
}

func TestLoadBudgetIsAgreedAcrossShardsAndCompanies(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker, supplier)
	// One executor loses the pushed values, so the answers from storage must end at the same key.
	w.network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID() != getExecutorID(1, 0) || message.GetExecutor() == nil || w.network.GetElapsed() > time.Second
	}
	var requests []*request
	for index, document := range w.findIndexes(0, apply.LoadBudgetBytes/ledger.MaxValueBytes+8) {
		first, second := newAdd(formatKeyOnShard(w, 1, index), 1), newAdd(formatKeyOnShard(w, 0, index), 1)
		// The second transaction is refused, but makes the section load the document's value.
		requests = append(requests, w.all.sealDraft(w.all.newDraft(maker,
			w.all.newTransaction(first, second, newRequireExists(formatDocumentKey(document))),
			w.all.newTransaction(first, newAdd(formatDocumentKey(document), 1)))))
	}
	blockCount := w.retryUntilApplied(requests, func(index int, isApplied bool) {
		w.checkWritten(formatKeyOnShard(w, 0, index), isApplied)
		w.checkWritten(formatKeyOnShard(w, 1, index), isApplied)
	})
	if blockCount != 2 {
		t.Errorf("the transactions took %d blocks, expected 2", blockCount)
	}
}

func TestWriteBudgetBoundsShardSection(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	var requests []*request
	for index := range apply.WriteBudgetBytes / ledger.MaxValueBytes * 3 / 4 {
		requests = append(requests, w.all.newRequest(newCopy(0, formatDocumentKey(w.findIndexes(0, 1)[0]), formatKeyOnShard(w, 0, index))))
	}
	blockCount := w.retryUntilApplied(requests, func(index int, isApplied bool) { w.checkWritten(formatKeyOnShard(w, 0, index), isApplied) })
	if blockCount != 2 {
		t.Errorf("the copies took %d blocks, expected 2", blockCount)
	}
}

func TestWriteBudgetIsDividedInCrossSection(t *testing.T) {
	w := newWorld(t, getLargeFixture(), 1, maker)
	copied, put := formatKeyOnShard(w, 1, 0), formatKeyOnShard(w, 1, 1)
	requests := []*request{
		w.all.newRequest(newCopy(0, formatDocumentKey(w.findIndexes(0, 1)[0]), copied, formatKeyOnShard(w, 0, 0))),
		w.all.newRequest(newPut(put, bytes.Repeat([]byte{1}, ledger.MaxValueBytes)), newAdd(formatKeyOnShard(w, 0, 1), 1)),
	}
	for range 100 {
		requests = append(requests, w.all.newRequest(newAdd(formatKeyOnShard(w, 0, 2), 1), newAdd(formatKeyOnShard(w, 1, 2), 1)))
	}
	blockCount := w.retryUntilApplied(requests, func(index int, isApplied bool) {
		if index == 0 {
			w.checkWritten(copied, isApplied)
			w.checkWritten(formatKeyOnShard(w, 0, 0), isApplied)
		} else if !isApplied {
			t.Errorf("request %d does not amplify its size, but was not executed", index)
		}
	})
	if blockCount != 2 {
		t.Errorf("the transactions took %d blocks, expected 2", blockCount)
	}
}
