package records

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// putBlock stores a block with the only position height, which overwrites one key.
func putBlock(t *testing.T, store *Store, height uint64) {
	require.NoError(t, store.Update(testCollection, func(batch *Batch) {
		batch.PutWrites(height, []*wire.RecordWrite{{Key: []byte("key"), Position: height, Data: fmt.Appendf(nil, "value %050d", height)}})
		batch.PutBlock(height, wire.Encode(&wire.BlockRecord{Header: make([]byte, 100)}))
	}))
	finishMaintenance(t, store)
}

func installBase(t *testing.T, store *Store, height uint64) {
	installer := require.Value(store.NewBaseInstaller(testCollection, buildSnapshot(t, store, describeState(height, height), nil)))
	for isInstalled := false; !isInstalled; {
		isInstalled = require.Value(installer.RunStep())
	}
	finishMaintenance(t, store)
}

func requireErasedPosition(t *testing.T, store *Store, expected uint64) {
	t.Helper()
	require.NoError(t, store.Sync(testCollection))
	finishMaintenance(t, store)
	if position := store.GetErasedPosition(testCollection); position != expected {
		t.Errorf("the erased position is %d, expected %d", position, expected)
	}
}

// A state transfer writes the replaced blocks after one that the base keeps.
func TestMergeAndRestartReportNoErasureOfKeptSegment(t *testing.T) {
	backend := memorykv.New()
	store := NewStoreWithLimits(backend, tinyLimits)
	for height := uint64(20); height > 0; height-- {
		putBlock(t, store, height)
	}
	installBase(t, store, 10)
	for height := uint64(21); height < 1000; height++ {
		putBlock(t, store, height)
	}
	requireErasedPosition(t, store, 0)
	requireErasedPosition(t, NewStoreWithLimits(backend, tinyLimits), 0)
}

func TestErasureWaitsForSalvageAndDeletesTheImport(t *testing.T) {
	backend := filesOnDisk{memorykv.New(), t.TempDir()}
	importPath := filepath.Join(backend.path, FormatImportName(testCollection))
	require.NoError(t, os.Mkdir(importPath, 0o700))
	require.NoError(t, NewStore(backend).SalvageBlockRecords(testCollection, func(add func(uint64, []byte) error) error {
		return add(9, wire.Encode(&wire.BlockRecord{Header: []byte("header")}))
	}))
	store := NewStore(backend)
	putBlock(t, store, 1)
	require.NoError(t, store.Update(testCollection, (*Batch).StartSegments))
	putBlock(t, store, 2)
	installBase(t, store, 1)
	for isAbandoned, expectedPosition := range []uint64{0, 1} {
		require.Value(store.DropSalvagedSegment(testCollection, 2, func([]byte) bool { return isAbandoned == 1 }))
		requireErasedPosition(t, store, expectedPosition)
	}
	if !durable.IsAbsent(importPath) {
		t.Error("the imported records remain")
	}
}
