package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// missTimeout is that of stream.ComputeMissTimeout for a small block.
const missTimeout = 8 * time.Millisecond

// Each orderer gets each block, and with it the batch, up to 18 ms late. No source is better than another.
func TestUnevenOrderersCostFewExtraCopies(t *testing.T) {
	const blockCount = 800
	w := newPacedWorldWithBatches(t, blockCount, largeBatchBytes, nil)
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

// The other filter of row 0 is silent, so every block depends on the one whose source is slow.
func TestSmallBlockDoesNotWaitForSlowSource(t *testing.T) {
	const blockCount, threeHops = 40, 3 * time.Millisecond
	for _, sourceDelay := range []time.Duration{missTimeout / 2, 5 * missTimeout, time.Hour} {
		w, target := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{testCluster.Filter(0, 1): sendNothing}), testCluster.Filter(0, 0)
		source, executor := w.listSources(target)[0], w.peers[testCluster.Executor(0)].logs[0]
		w.wasFaulty[source], w.behaviors[source] = true, func(w *world, message *wire.Message, send func(*wire.Message)) {
			w.Schedule(sourceDelay, func() { send(message) })
		}
		for height := 1; height <= blockCount; height++ {
			if w.commitBlock(height); !w.RunUntil(threeHops, func() bool { return executor.next > uint64(height) }) {
				t.Fatalf("sourceDelay %v: block %d has not reached the executor after %v", sourceDelay, height, threeHops)
			}
		}
		if sources := w.listSources(target); len(sources) != 1 || (sources[0] == source) != (sourceDelay < missTimeout) {
			t.Errorf("sourceDelay %v: the sources are %v, and the first was %s", sourceDelay, sources, source)
		}
	}
}
