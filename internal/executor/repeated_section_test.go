package executor

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const incompleteID = 2

// newStoreWithGap returns a store whose dependency lacks the version of key at position 1 until fetchHistory is called.
func newStoreWithGap(t *testing.T, key []byte) (store *records.Store, fetchHistory func()) {
	peer, store := records.NewStore(memorykv.New()), records.NewStore(memorykv.New())
	putHistory := func(batch *records.Batch) {
		batch.PutWrites(1, []*wire.RecordWrite{{Key: key, Position: 1}, {Key: key, Position: 2}})
	}
	require.NoError(t, peer.Update(incompleteID, putHistory))
	builder := require.Value(peer.NewSnapshotBuilder(incompleteID, &wire.Snapshot{Height: 1, Position: 2, ChunkCost: 512}))
	certified := require.Value(builder.RunStep())
	chunk, _, err := require.Value(peer.NewSnapshotChunkReader(incompleteID, 1, 0)).RunStep()
	receiver := require.Value(store.NewSnapshotReceiver(incompleteID, certified, require.Value(peer.GetSnapshotChunkList(incompleteID, 1))))
	require.NoError(t, errors.Join(err, receiver.AddChunk(0, chunk), receiver.Install(&wire.ChainPoint{}, nil)))
	return store, func() {
		require.NoError(t, errors.Join(store.Update(incompleteID, putHistory), store.ShrinkHistoryGap(incompleteID, &wire.BlockRange{})))
	}
}

// With one shard, a revocation is in the shard section. In format 1, a misplaced transaction of the cross section
// declares its keys all the same, and they are loaded after that revocation.
func TestRevocationIsWrittenByRepetitionAfterMissingHistory(t *testing.T) {
	key := []byte("key")
	store, fetchHistory := newStoreWithGap(t, key)
	// The fixture has neither one shard nor format 1, so its block only supplies the opened transaction.
	w := newWorld(t, getFixture(), 1, maker)
	w.pauseStorage(w.all)
	w.commitBlock(w.all, w.all.newRevocation(maker, maker, listUnusedKeys(2)...))
	w.network.RunFor(time.Second)
	p := w.findPipeline(getExecutorID(0, 0), w.all)
	b := &plan.Block{Scope: plan.Scope{ShardCount: 1}, Header: &ledger.Header{}}
	b.Header.FirstPosition, b.Header.FormatVersion = 1, ledger.Format1.Encode()
	b.Header.Dependencies, b.Header.DependencyPositions = []ledger.CollectionID{incompleteID}, []uint64{1}
	b.Local.Transactions = p.unstored[1].Block.Cross.Transactions
	b.Cross.Keys = []plan.Key{{Name: key, Space: plan.SpaceFirstDependency, Need: plan.NeedData}}
	state := apply.NewState(p.worker.directory, p.worker.collection, p.worker.cluster, store)

	if _, err := state.RunShardSection(b, nil); !errors.Is(err, records.ErrHistoryMissing) {
		t.Fatalf("the first run gave the error %v, expected %v", err, records.ErrHistoryMissing)
	}
	fetchHistory()
	if writeCount := require.Value(state.RunShardSection(b, nil)).CountWrites(); writeCount != 1 {
		t.Errorf("the second run has %d writes, expected 1", writeCount)
	}
}
