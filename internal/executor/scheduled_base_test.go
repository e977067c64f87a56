package executor

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// A restore returns to the checkpoint that scheduled the installed base. That checkpoint certifies none.
func TestExecutorsContinueFromBaseThatTheCheckpointHasOnlyScheduled(t *testing.T) {
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, 8<<10, 0), 1, maker)
	id := uint64(w.all.collection.ID)
	c := w.channels[slices.IndexFunc(w.channels, func(c *channel) bool { return c.log == w.all })]
	w.all.change = ledger.NewRetentionChange(w.all.collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 8})
	w.executeBlock(w.all)
	checkpoints := map[uint64]ledger.Checkpoint{}
	for slices.ContainsFunc(w.executors, func(executor ledger.NodeID) bool { return w.getStatus(executor, "all").ErasedPosition == 0 }) {
		for _, log := range []*testLog{w.all, w.private} {
			log.elapsedTime += 250 * time.Millisecond
			w.executeBlock(log, log.newRequest(newPut(formatDocumentKey(0), make([]byte, 4<<10))))
		}
		checkpoints[c.checkpoint.Height] = c.checkpoint
	}
	c.checkpoint = checkpoints[require.Value(records.NewStore(w.stores[w.executors[0]]).ReadBase(id)).Base.Height]
	for _, executor := range w.executors {
		w.network.FindHost(executor).Crash()
		require.NoError(t, records.DiscardBlocksAfter(w.stores[executor], id, c.checkpoint.Height-1))
	}
	for index := range c.senders {
		filter := w.network.FindHost(c.cluster.Filter(1, index))
		filter.Crash()
		filter.Restart()
		w.network.RunFor(time.Millisecond)
		c.senders[index].SetCheckpoint(c.checkpoint)
		c.senders[index].SetRange(c.checkpoint.Height+1, w.all.header.Height+1)
	}
	for _, executor := range w.executors {
		w.network.FindHost(executor).Restart()
	}
	w.network.RunFor(time.Minute)
	require.NoError(t, w.network.CheckFailures())
	for _, executor := range w.executors {
		if status := w.getStatus(executor, "all"); status.Height != w.all.header.Height {
			t.Errorf("%s is at block %d and waits for %s, expected block %d", executor, status.Height, status.WaitingFor, w.all.header.Height)
		}
	}
}
