package executor

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func TestOnlyAbandonedBlocksOfSalvageAreErasable(t *testing.T) {
	collection := &ledger.Collection{ID: 1, Restarts: ledger.Restarts{{Height: 10, LastPosition: 20, NextPosition: 1000}}}
	w := &worker{collection: collection, store: records.NewStore(memorykv.New())}
	isErasable := func(height, firstPosition uint64) bool {
		return w.isErasableAfterRestore(wire.Encode(&wire.BlockRecord{Header: wire.Encode(&wire.Header{Height: height, FirstPosition: firstPosition})}))
	}
	if isErasable(11, 21) {
		t.Error("an abandoned block is erasable without a base")
	}
	base := &wire.Snapshot{Height: 1, Base: &wire.BaseOrigin{}}
	base = require.Value(require.Value(w.store.NewSnapshotBuilder(1, base)).RunStep())
	require.Value(require.Value(w.store.NewBaseInstaller(1, base)).RunStep())
	for block, expected := range map[[2]uint64]bool{{10, 20}: false, {11, 21}: true, {500, 900}: true, {11, 1000}: false, {500, 1500}: false} {
		if actual := isErasable(block[0], block[1]); actual != expected {
			t.Errorf("block %d from position %d is erasable: %t, expected %t", block[0], block[1], actual, expected)
		}
	}
}
