package records

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// readOnlyBackend refuses every write, as the spooled copy of an export does.
type readOnlyBackend struct {
	kv.Store
	directory files.SectionDirectory
}

func (b readOnlyBackend) GetFiles() files.Directory { return b.directory }
func (readOnlyBackend) Apply(*kv.Batch) error       { return errors.ErrUnsupported }
func (readOnlyBackend) Sync() error                 { return errors.ErrUnsupported }

func copyReadOnly(t *testing.T, backend *memorykv.Store) readOnlyBackend {
	path, copied := t.TempDir(), readOnlyBackend{backend.Clone(), files.SectionDirectory{}}
	require.NoError(t, files.CopyAll(files.NewDiskDirectory(path), backend.GetFiles()))
	for _, entry := range require.Value(os.ReadDir(path)) {
		content := require.Value(os.ReadFile(filepath.Join(path, entry.Name())))
		copied.directory[entry.Name()] = io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	}
	return copied
}

func listExportedRecords(t *testing.T, store *Store, position uint64) (exported []string) {
	t.Helper()
	require.NoError(t, store.ExportRecords(testCollection, position, func(record GenesisRecord) error {
		exported = append(exported, fmt.Sprintf("%x", record))
		return nil
	}))
	return exported
}

func TestReadOnlyStoreRebuildsIndexThatAnEarlierReleaseMerged(t *testing.T) {
	const lastPosition, horizonSeconds = 400, 50
	backend := memorykv.New()
	store := NewStore(backend)
	// Each key has an unexpired version, and then an expired one.
	for position := uint64(1); position <= lastPosition; position++ {
		key, data := encodeNumber((position+1)/2), AppendExpiry(nil, horizonSeconds-1+2*(position%2))
		putWrites(t, store, testCollection, position,
			&wire.RecordWrite{Namespace: uint32(NamespaceExpiring), Key: key, Position: position, Data: data},
			&wire.RecordWrite{Namespace: uint32(NamespaceUser), Key: key, Position: position, Data: make([]byte, position%3*maxInlineBytes)})
	}
	expected := listExportedRecords(t, store, lastPosition)
	store.findCollection(testCollection).freezeMemtable()
	finishMaintenance(t, store)
	mergeAsEarlierRelease(t, store, horizonSeconds)
	if slices.Equal(listExportedRecords(t, store, lastPosition), expected) {
		t.Fatal("the earlier release's index exposes no replaced version")
	}
	// A crash leaves a torn frame and the table of an unfinished merge.
	c := store.findCollection(testCollection)
	require.Value(c.log.appendFrame([]byte("torn frame")))
	require.Value(c.directory.Create(c.indexSeries.formatName(c.nextTableNumber)))

	for _, limits := range []Limits{DefaultLimits(), tinyLimits} {
		temporaryDirectory := t.TempDir()
		reopened := NewReadOnlyStore(copyReadOnly(t, backend), temporaryDirectory)
		reopened.limits = limits
		if actual := listExportedRecords(t, reopened, lastPosition); !slices.Equal(actual, expected) {
			t.Errorf("with %+v, the %d exported records differ from the %d before the merge", limits, len(actual), len(expected))
		}
		v := reopened.findCollection(testCollection).view.Load()
		hasMergedRun := slices.ContainsFunc(v.runs, func(r *run) bool { return r.Level > 0 })
		if len(v.memtables) > maxMemtableCount || hasMergedRun != (limits == tinyLimits) {
			t.Errorf("with %+v, the index has %d memtables and %d runs; a run was merged: %t", limits, len(v.memtables), len(v.runs), hasMergedRun)
		}
		if entries := require.Value(os.ReadDir(temporaryDirectory)); len(entries) > 0 {
			t.Errorf("the temporary directory has %v, expected no entry", entries)
		}
	}
}
