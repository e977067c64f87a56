package apply

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// installSnapshot gives destination the snapshot of source after block 2, and a history gap for that block.
func installSnapshot(t *testing.T, source, destination *records.Store, collection uint64) {
	var computed *wire.Snapshot
	for builder := require.Value(source.NewSnapshotBuilder(collection, &wire.Snapshot{Height: 2, Position: 2, ChunkCost: 512})); computed == nil; {
		computed = require.Value(builder.RunStep())
	}
	receiver := require.Value(destination.NewSnapshotReceiver(collection, computed, require.Value(source.GetSnapshotChunkList(collection, computed.Height))))
	for _, index := range receiver.ListMissingChunks() {
		var chunk []byte
		var err error
		for reader := require.Value(source.NewSnapshotChunkReader(collection, computed.Height, index)); chunk == nil; {
			chunk, _, err = reader.RunStep()
			require.NoError(t, err)
		}
		require.NoError(t, receiver.AddChunk(index, chunk))
	}
	require.NoError(t, receiver.Install(&wire.ChainPoint{Height: 1, Position: 1}, nil))
}

// The export of block 1 has an outcome, which the load budget excludes from the cross section of block 3. That section
// reads it later, where an error stops the executor, so the repeatable load must fail instead.
func TestCrossSectionWaitsForHistoryBeforeItReadsAnExportedOutcome(t *testing.T) {
	const collection = 1
	outcomeKey := plan.Key{Name: make([]byte, records.OutcomeKeyBytes), Space: plan.SpaceExpiring, Need: plan.NeedData}
	documentKey := plan.Key{Name: []byte("document"), Need: plan.NeedData}
	complete, withGap := records.NewStore(memorykv.New()), records.NewStore(memorykv.New())
	for _, store := range []*records.Store{complete, withGap} {
		require.Value(store.InstallGenesisRecords(collection, []records.GenesisRecord{
			{Namespace: records.NamespaceUser, Key: documentKey.Name, Value: make([]byte, ledger.MaxValueBytes), Position: 1},
			{Namespace: records.NamespaceExpiring, Key: outcomeKey.Name, Value: records.EncodeReducedOutcome(100, &wire.Outcome{TransactionDigest: []byte("digest")}), Position: 1},
		}))
	}
	require.NoError(t, complete.Update(collection, func(batch *records.Batch) {
		batch.PutWrites(2, []*wire.RecordWrite{{Key: []byte("later"), Position: 2, Data: []byte("value")}})
	}))
	installSnapshot(t, complete, withGap, collection)

	header := &ledger.Header{Header: wire.Header{Height: 3, FirstPosition: 3, FormatVersion: ledger.Format3.Encode()}}
	newRun := func(store *records.Store) *Run {
		block := &plan.Block{Scope: plan.Scope{ShardCount: 1}, Header: header}
		block.Cross.Keys = append(slices.Repeat([]plan.Key{documentKey}, loadBatchKeyCount), outcomeKey)
		return &Run{Block: block, loader: Loader{Store: store, Collection: collection}}
	}
	state := Snapshot{Height: 3, Position: 2, Rules: header.GetRules(), joinPosition: 1}
	run := newRun(complete)
	require.NoError(t, run.loadCrossValues(state))
	if run.cross.values[loadBatchKeyCount] != nil || !require.Value(run.loadCurrentExpiring(outcomeKey)).Exists {
		t.Fatal("the load budget has not excluded the outcome, or the export lacks it")
	}
	_, err := newRun(withGap).loadCurrentExpiring(outcomeKey)
	require.ErrorIs(t, err, records.ErrHistoryMissing)
	require.ErrorIs(t, newRun(withGap).loadCrossValues(state), records.ErrHistoryMissing)
}
