package records

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/wire"
)

func openDiskStore(t testing.TB) *Store {
	backend, err := pebblekv.Open(t.TempDir(), pebblekv.RecordOptions())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, backend.Close()) })
	return NewStore(backend)
}

func finishMaintenance(t testing.TB, store *Store) {
	for store.NeedsMaintenance() {
		require.NoError(t, store.Maintain())
	}
}

func putWrites(t testing.TB, store *Store, collection, height uint64, writes ...*wire.RecordWrite) {
	require.NoError(t, store.Update(collection, func(batch *Batch) { batch.PutWrites(height, writes) }))
}

func scrubAll(store *Store) (err error) {
	scrubber := store.NewScrubber()
	for isFinished := false; !isFinished && err == nil; {
		isFinished, err = scrubber.VerifyNext(4 << 10)
	}
	return err
}

func TestUpdateRefusesGenesisPosition(t *testing.T) {
	store := NewStore(memorykv.New())
	err := store.Update(testCollection, func(batch *Batch) { batch.PutWrites(1, []*wire.RecordWrite{{Deleted: true}}) })
	require.ErrorIs(t, err, ErrGenesisPosition)
	putWrites(t, store, testCollection, 1, &wire.RecordWrite{Position: 1})
}

func TestReadsDuringWritesAndMaintenanceMatchModel(t *testing.T) {
	const blockCount = 1500
	store := NewStoreWithLimits(memorykv.New(), tinyLimits)
	require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
	var batches []modelBatch
	for height := range uint64(blockCount) {
		batches = append(batches, modelBatch{height + 1, true})
	}
	m := buildModel(batches)
	var writtenCount atomic.Uint64
	workers, ctx := errgroup.WithContext(t.Context())
	repeatStep := func(step func(height uint64) error) {
		workers.Go(func() (err error) {
			for height := uint64(0); err == nil && height < blockCount && ctx.Err() == nil; height = writtenCount.Load() {
				err = step(height)
			}
			return err
		})
	}
	repeatStep(func(height uint64) error {
		defer writtenCount.Add(1)
		return batches[height].writeBatch(store, 1)
	})
	repeatStep(func(height uint64) error {
		return errors.Join(store.Maintain(), store.Sync(testCollection), store.DropBundlesBefore(testCollection, height))
	})
	repeatStep(func(uint64) error { return scrubAll(store) })
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 3))
		repeatStep(func(height uint64) error {
			target := &wire.RecordWrite{Namespace: random.Uint32N(2), Key: drawKey(random), Position: (height+1)*positionsPerBlock - 1}
			scanError := store.ScanRecords(testCollection, NamespaceUser, target.Key, nil, 0, func([]byte, Value) bool { return false })
			return errors.Join(scanError, m.checkGet(store, target), m.checkMoves(store, nil, target, append(bytes.Clone(target.Key), 0), 9))
		})
	}
	require.NoError(t, workers.Wait())
}

func TestScanRecordsReturnsStateAtPosition(t *testing.T) {
	store := NewStoreWithLimits(memorykv.New(), tinyLimits)
	for position := uint64(1); position <= 900; position++ {
		key := []byte{'a' + byte(position%3)}
		putWrites(t, store, testCollection, position, &wire.RecordWrite{Key: key, Position: position, Deleted: position == 400})
	}
	var positions [3]uint64
	require.NoError(t, store.ScanRecords(testCollection, NamespaceUser, nil, nil, 401, func(key []byte, value Value) bool {
		positions[key[0]-'a'] += value.Position
		return true
	}))
	if expected := [3]uint64{399, 0, 401}; positions != expected {
		t.Errorf("the versions are %v, expected %v", positions, expected)
	}
}

func TestMemtablesOfManyCollectionsStayBounded(t *testing.T) {
	store := NewStoreWithLimits(memorykv.New(), tinyLimits)
	for position := uint64(1); position < 3000; position++ {
		putWrites(t, store, position%30, position, &wire.RecordWrite{Key: []byte("hot"), Position: position})
		finishMaintenance(t, store)
		var totalCharge int64
		for _, c := range store.listCollections() {
			totalCharge += c.view.Load().memtables[0].getCharge()
		}
		if limit := tinyLimits.getTotalMemtableBytes(); totalCharge > limit {
			t.Fatalf("the memtables hold %d bytes, expected at most %d", totalCharge, limit)
		}
	}
}

// filesOnDisk keeps its entries in memory. Package pebblekv tests damage to their files.
type filesOnDisk struct {
	kv.Store
	path string
}

func (f filesOnDisk) GetFiles() files.Directory { return files.NewDiskDirectory(f.path) }

func TestDamagedFileGivesNoWrongValueAndFailsScrub(t *testing.T) {
	require.SkipIfShort(t)
	entries, original := memorykv.New(), t.TempDir()
	store := NewStoreWithLimits(filesOnDisk{entries, original}, tinyLimits)
	require.Value(store.InstallGenesisRecords(testCollection, generateGenesis()))
	var batches []modelBatch
	for height := range uint64(21) {
		finishMaintenance(t, store)
		batches = append(batches, modelBatch{height + 1, true})
		require.NoError(t, batches[height].writeBatch(store, len(batches)))
	}
	require.NoError(t, errors.Join(store.Sync(testCollection), scrubAll(store)))
	for _, name := range require.Value(damagetest.ListFiles(original)) {
		for _, damage := range damagetest.ListDamages() {
			t.Run(name+" "+damage.Name, func(t *testing.T) {
				backend := copyDisk(t, entries, original)
				require.NoError(t, damage.Apply(filepath.Join(backend.path, name)))
				damaged := NewStoreWithLimits(backend, tinyLimits)
				err := checkStore(damaged, batches, 0, rand.New(rand.NewPCG(1, 4)), 100)
				if err != nil && !errors.Is(err, kv.ErrCorrupt) {
					t.Error(err)
				}
				err = errors.Join(damaged.Sync(testCollection), scrubAll(damaged))
				if !errors.Is(err, kv.ErrCorrupt) && !strings.HasPrefix(name, "bundles") {
					t.Errorf("a start and a scrub returned %v", err)
				}
			})
		}
	}
}
