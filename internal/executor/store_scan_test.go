package executor

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const scannedCollection = 1

// newJoinedStore returns the store of a member that was added after block 7 and position 20.
func newJoinedStore() *records.Store {
	store := records.NewStore(memorykv.New())
	require.Value(store.InstallGenesisRecords(scannedCollection, []records.GenesisRecord{
		{Namespace: records.NamespaceUser, Key: []byte("kept"), Value: []byte("1"), Position: 10},
		{Namespace: records.NamespaceUser, Key: []byte("secret"), Value: []byte("2"), Position: 20},
	}))
	return store
}

// storeBlock stores a block with one transaction at position.
func storeBlock(t *testing.T, store *records.Store, height, position uint64, writes ...*wire.RecordWrite) {
	for _, write := range writes {
		write.Position = position
	}
	require.NoError(t, store.Update(scannedCollection, func(batch *records.Batch) {
		batch.PutWrites(height, writes)
		batch.PutBlock(height, wire.Encode(&wire.BlockRecord{Header: wire.Encode(&wire.Header{Height: height, FirstPosition: position}), Writes: writes}))
		batch.PutProgress(wire.Encode(&wire.ExecutorProgress{Height: height, Position: position}))
	}))
}

func requireScannedKeys(t *testing.T, store *records.Store, position uint64, expected string) {
	t.Helper()
	var keys []string
	require.NoError(t, ScanUnpurgedRecords(t.Context(), store, scannedCollection, position, func(key, _ []byte) error {
		keys = append(keys, string(key))
		return nil
	}))
	if actual := strings.Join(keys, " "); actual != expected {
		t.Errorf("position %d has the keys %q, expected %q", position, actual, expected)
	}
}

func TestOfflineScanOmitsRecordsThatWerePurgedLater(t *testing.T) {
	store, hash := newJoinedStore(), ledger.ComputeHash("purged key", []byte("secret"))
	const user, system = uint32(records.NamespaceUser), uint32(records.NamespaceSystem)
	storeBlock(t, store, 8, 21, &wire.RecordWrite{Namespace: user, Key: []byte("secret"), Deleted: true},
		&wire.RecordWrite{Namespace: system, Key: append([]byte("p"), hash[:]...)}, &wire.RecordWrite{Namespace: system, Key: []byte("p")})
	storeBlock(t, store, 9, 22, &wire.RecordWrite{Namespace: user, Key: []byte("secret"), Data: []byte("3")})
	requireScannedKeys(t, store, 20, "kept")
	requireScannedKeys(t, store, 22, "kept secret")
}

func TestOfflineScanFindsTheGenesisOfAnAddedMember(t *testing.T) {
	store := newJoinedStore()
	requireScannedKeys(t, store, 0, "kept secret")
	for height := uint64(8); height < 12; height++ {
		storeBlock(t, store, height, height+13, &wire.RecordWrite{Namespace: uint32(records.NamespaceUser), Key: []byte("later"), Data: []byte("3")})
	}
	requireScannedKeys(t, store, 0, "kept secret")
}

// A state transfer stores the blocks in descending order, and the progress last.
func TestOfflineScanRefusesAStoreInItsFirstStateTransfer(t *testing.T) {
	store := records.NewStore(memorykv.New())
	require.Value(store.InstallGenesisRecords(scannedCollection, nil))
	writes := []*wire.RecordWrite{{Namespace: uint32(records.NamespaceUser), Key: []byte("later"), Data: []byte("1"), Position: 9}}
	require.NoError(t, store.Update(scannedCollection, func(batch *records.Batch) {
		batch.PutWrites(9, writes)
		batch.PutBlock(9, wire.Encode(&wire.BlockRecord{Header: wire.Encode(&wire.Header{Height: 9, FirstPosition: 9}), Writes: writes}))
	}))
	require.ErrorIs(t, ScanUnpurgedRecords(t.Context(), store, scannedCollection, 0, func(key, _ []byte) error {
		t.Errorf("position 0 has the key %q", key)
		return nil
	}), records.ErrIncomplete)
}

// A start takes damage after the last recorded sync for a torn write, so a backup of v0.3.0 can end before its report.
func TestOfflineScanRefusesAPositionThatTheStoreLacks(t *testing.T) {
	store := newJoinedStore()
	storeBlock(t, store, 8, 21)
	require.ErrorIs(t, ScanUnpurgedRecords(t.Context(), store, scannedCollection, 22, func(_, _ []byte) error { return nil }), records.ErrIncomplete)
}

func TestReportedBlocksCountAsSynced(t *testing.T) {
	backend := memorykv.New()
	store := records.NewStore(backend)
	require.Value(store.InstallGenesisRecords(scannedCollection, nil))
	storeBlock(t, store, 1, 1)
	require.Value(ReportProgress(store, &ledger.Collection{ID: scannedCollection}))
	file := require.Value(backend.GetFiles().Open(require.Value(backend.GetFiles().List("values"))[0]))
	require.NoError(t, file.Truncate(file.GetSize()-1))
	require.ErrorIs(t, records.VerifyFiles(backend, func(string) bool { return true }), kv.ErrCorrupt)
}
