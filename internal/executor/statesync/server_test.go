package statesync

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// The store has the replaced records until its maintenance has run.
func TestRecordPageEndsAtInstalledBase(t *testing.T) {
	const id, baseHeight, lastHeight = 1, 3, 5
	store := records.NewStore(memorykv.New())
	require.NoError(t, store.Update(id, func(batch *records.Batch) {
		for height := range uint64(lastHeight) {
			batch.PutBlock(height+1, wire.Encode(&wire.BlockRecord{Sequence: height + 1}))
		}
	}))
	root := snapshot.ComputeRoot(nil)
	base := &wire.Snapshot{Height: baseHeight, Position: baseHeight, Root: root[:], Base: &wire.BaseOrigin{}}
	require.NoError(t, require.Value(store.NewSnapshotReceiver(id, base, nil)).Install(nil, nil))
	reader := peerReader{scope: scope{&Service{store: store, server: &server{}}, &ledger.Collection{ID: id}}}
	answer, _, err := reader.loadRecordPage(&wire.RecordRequest{Height: lastHeight, LowestHeight: 1}, 0)
	if recordCount := len(answer.GetRecordPage().GetFragments()); err != nil || recordCount != lastHeight-baseHeight {
		t.Fatalf("the page has %d records and the error %v, expected %d records", recordCount, err, lastHeight-baseHeight)
	}
}
