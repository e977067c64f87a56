package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestEachVerdictOfLargeJobReachesItsBatch(t *testing.T) {
	v := newTestVoter("maker")
	batches := make([]*ledger.Batch, 301)
	for index := range batches {
		batches[index] = v.findBatchFor(v.Self, false, index%7 == 0)
	}
	v.receiveBatches(t, batches[0].Origin, wire.Fanout_FANOUT_TO_ALL, batches...)
	v.network.RunFor(100 * time.Millisecond)
	for index, batch := range batches {
		if isKept := v.FindBatch(batch.Digest) != nil; isKept == (index%7 == 0) {
			t.Errorf("batch %d has isKept=%t, and every seventh one is forged", index, isKept)
		}
	}
}
