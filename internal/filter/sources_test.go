package filter

import (
	"testing"
	"time"
)

// Each orderer gets each block, and with it the batch, up to 18 ms late. No source is better than another.
func TestUnevenOrderersCostFewExtraCopies(t *testing.T) {
	const blockCount = 800
	w := newPacedWorld(t, blockCount, nil)
	counts := w.countBatchCopies()
	for height := 1; height <= blockCount; height++ {
		for _, orderer := range w.directory.ListOrderers(testCluster) {
			w.Schedule(time.Duration(w.GetRandom().IntN(19))*time.Millisecond, func() { w.setHeightLimit(orderer, 0, height) })
		}
		w.RunFor(blockInterval)
	}
	w.requireCompletion(noTimeoutBound)
	if count := counts[testCluster.Filter(0, 0)]; count.streamed+count.delivered > blockCount*5/4 {
		t.Errorf("row 0 got %+v copies of %d batches", count, blockCount)
	}
}
