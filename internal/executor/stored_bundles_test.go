package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
)

// loseShares makes the filters of shard 0 resume from their stable checkpoints, as after a restart.
// A release that comes again must still equal its first copy.
func (w *world) loseShares() {
	for _, c := range w.channels {
		if c.cluster.Shard == 0 {
			c.next = c.checkpoint.Sequence + 1
			for _, signers := range c.signers {
				clear(signers)
			}
		}
	}
}

func TestBundlesBeforeStableCheckpointsAreDeleted(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.commitLargeBlocks(2)
	w.commitRandomBlocks(100)
	w.waitUntilIdle()
	id := getExecutorID(0, 0)
	if _, found, err := records.NewStore(w.stores[id]).GetBundle(uint64(w.all.collection.ID), 2); found || err != nil {
		t.Fatalf("the bundle of block 2: found %v, error %v", found, err)
	}
	// A restarted filter asks for the first release until it gets the checkpoint.
	for _, c := range w.channels {
		if c.cluster.Shard == 0 {
			c.next = 1
		}
	}
	w.network.FindHost(id).Restart()
	w.network.RunFor(5 * time.Second)
	require.NoError(t, w.network.CheckFailures())
	w.loseShares()
	w.network.FindHost(getExecutorID(0, 1)).Restart()
	w.network.FindHost(getExecutorID(0, 2)).Crash()
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}
