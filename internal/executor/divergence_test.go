package executor

import (
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// The private collection has no imported records, so its genesis root is the same everywhere.
func TestBlocksOfAnotherClusterOrDescriptorAreRefused(t *testing.T) {
	w, id := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	w.commitRandomBlocks(20)
	w.waitUntilIdle()
	p := w.findPipeline(id, w.private)
	for name, changeIdentity := range map[string]func(*worker){
		"shard":   func(other *worker) { other.cluster.Shard = 1 },
		"company": func(other *worker) { other.cluster.Company = supplier },
		"descriptor": func(other *worker) {
			other.collection = new(*other.collection)
			other.collection.GenesisHash[0]++
		},
	} {
		t.Run(name, func(t *testing.T) {
			other := *p.worker
			changeIdentity(&other)
			_, err := newPipeline(p.env, id, &other, p.sharedServices)
			require.ErrorIs(t, err, kv.ErrForeignStore)
		})
	}
}

func TestBlockWithAnotherParentIsNotExecuted(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.commitRandomBlocks(4)
	w.waitUntilIdle()
	w.private.header.Hash[0]++
	w.commitBlock(w.private)
	w.network.RunFor(time.Second)
	if err := w.network.CheckFailures(); err == nil || !strings.Contains(err.Error(), "another parent") {
		t.Errorf("failure is %v, expected one that names the parent", err)
	}
}

func TestDivergenceIsDetectedAfterPassingTheCheckpoint(t *testing.T) {
	w, id := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	p := w.findPipeline(id, w.private)
	p.progress.digest[0]++
	var withheld *wire.StableCheckpoint
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if probe := message.GetProbe(); to.GetID() == id && probe.GetCheckpoint() != nil {
			withheld, probe.Checkpoint = probe.Checkpoint, nil
		}
		return from.GetID() != id || message.GetRelease() == nil
	}
	for withheld == nil || w.Parameters.IsCheckpoint(w.private.header) {
		w.commitBlock(w.private, w.private.newRequest(newPut([]byte("key"), make([]byte, 1000))))
		w.network.RunFor(100 * time.Millisecond)
	}
	require.NoError(t, w.network.CheckFailures())
	w.network.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != id }
	w.network.RunFor(time.Minute)
	require.ErrorIs(t, w.network.CheckFailures(), statesync.ErrDiverged)
}
