package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

type listCountingStore struct {
	kv.Store
	listCount int
}

type listCountingDirectory struct {
	files.Directory
	store *listCountingStore
}

func (s *listCountingStore) GetFiles() files.Directory {
	return listCountingDirectory{s.Store.GetFiles(), s}
}

func (d listCountingDirectory) List(prefix string) ([]string, error) {
	d.store.listCount++
	return d.Directory.List(prefix)
}

func TestOpeningAndFirstWritesListDirectoryOnce(t *testing.T) {
	backend, ids := &listCountingStore{Store: memorykv.New()}, []uint64{1, 2, 3}
	putWrites(t, NewStore(backend.Store), 4, 1, &wire.RecordWrite{Position: 1})
	store := NewStore(backend)
	require.NoError(t, store.OpenCollections(ids, func(_ int, err error) error { return err }))
	for _, id := range ids {
		putWrites(t, store, id, 1, &wire.RecordWrite{Position: 1})
	}
	if backend.listCount != 1 {
		t.Errorf("%d collections caused %d listings, expected 1", len(ids), backend.listCount)
	}
}
