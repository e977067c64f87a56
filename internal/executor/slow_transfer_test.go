package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Each answer arrives after the transfer has timed out and changed to the other peer.
func TestStateTransferFinishesWhenEveryAnswerIsLate(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 10 * time.Second, 45 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			w := newRejoinWorld(t, 0)
			// The records fill several pages.
			for range 20 {
				w.commitBlock(w.all, w.all.newRequest(newPut(w.getFirstShardKey(), make([]byte, ledger.MaxValueBytes))))
				w.waitUntilIdle()
			}
			conditions := w.network.DefaultConditions
			conditions.MinDelay, conditions.MaxDelay = delay, delay
			for _, peer := range []ledger.NodeID{w.firstPeer, w.secondPeer} {
				w.network.SetConditions(w.network.FindHost(peer), w.network.FindHost(w.emptied), conditions)
			}
			w.emptyDisk()
			p, checkpointHeight := w.findPipeline(w.emptied, w.all), w.getStatus(w.firstPeer, "all").CheckpointHeight
			if checkpointHeight == 0 {
				t.Fatal("the peers have no stable checkpoint")
			}
			startedAt := w.network.GetElapsed()
			for p.progress.height < checkpointHeight || !p.hasWholeHistory() {
				w.network.RunFor(time.Second)
				if require.NoError(t, w.network.CheckFailures()); w.network.GetElapsed() > startedAt+30*time.Minute {
					t.Fatalf("the transfer is unfinished: %+v", w.getStatus(w.emptied, "all"))
				}
			}
			t.Logf("the transfer took %v", w.network.GetElapsed()-startedAt)
		})
	}
}
