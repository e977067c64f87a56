package executor

import (
	"cmp"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// readDurableHeight returns the height of the shared collection that would survive a power loss.
func (w *world) readDurableHeight(id ledger.NodeID) uint64 {
	store := w.stores[id].Clone()
	store.Crash(0)
	var stored wire.ExecutorProgress
	encoded, _, err := records.NewStore(store).GetProgress(uint64(w.all.collection.ID))
	require.NoError(w.t, cmp.Or(err, stored.UnmarshalVT(encoded)))
	return stored.Height
}

// A process can stop between storing a checkpoint's block and the sync. Its successor signs that checkpoint.
func TestRestartSyncsWhatThePreviousProcessWrote(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	id := getExecutorID(0, 0)
	w.commitRandomBlocks(4)
	w.waitUntilIdle()
	height := w.getStatus(id, "all").Height
	if durableHeight := w.readDurableHeight(id); durableHeight >= height {
		t.Fatalf("height %d is durable before the restart, expected less than %d", durableHeight, height)
	}
	w.network.FindHost(id).Restart()
	if durableHeight := w.readDurableHeight(id); durableHeight != height {
		t.Errorf("height %d is durable after the restart, expected %d", durableHeight, height)
	}
}

func TestTransferredStateIsDurable(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	id := getExecutorID(0, 0)
	w.network.FindHost(id).Crash()
	w.commitRandomBlocks(60)
	w.waitUntilIdle()
	w.network.FindHost(id).Restart()
	if !w.network.RunUntil(time.Second, func() bool { return w.getStatus(id, "all").Height > 0 }) {
		t.Fatal("no state transfer has finished after one second")
	}
	if status := w.getStatus(id, "all"); w.readDurableHeight(id) < status.CheckpointHeight {
		t.Errorf("height %d is durable with status %+v", w.readDurableHeight(id), status)
	}
}
