package records

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// ErrGenesisPosition is returned by Update for a record version at position 0.
var ErrGenesisPosition = errors.New("position 0 is reserved for the genesis")

// Limits sizes a Store. They affect no result of a read, and may differ between starts.
type Limits struct {
	// MemtableBytes is the size at which a memtable is written to a run. All memtables together hold
	// about three times as much. The sizes of files and of maintenance steps are proportional to it.
	MemtableBytes int64
	// TableCacheBytes bounds the cached indexes and filters of tables, and VersionCacheBytes the
	// cached records. Both caches grow only as they are used.
	TableCacheBytes, VersionCacheBytes int
}

// DefaultLimits returns limits whose table cache holds the indexes of about 15 GB of tables.
func DefaultLimits() Limits {
	return Limits{MemtableBytes: 32 << 20, TableCacheBytes: 192 << 20, VersionCacheBytes: 32 << 20}
}

// GetMemoryBytes returns the most that the memtables and caches hold. The version cache adds a quarter for its slots.
func (l Limits) GetMemoryBytes() int64 {
	return l.getTotalMemtableBytes() + int64(l.TableCacheBytes+l.VersionCacheBytes*5/4)
}

// ComputeLimits returns limits of at most memoryBytes, or the default ones for zero. Below those, all shrink in
// proportion. The table cache gets any memory beyond them, since a lookup of a random key needs a filter of every run.
func ComputeLimits(memoryBytes int64) Limits {
	limits := DefaultLimits()
	defaultBytes := limits.GetMemoryBytes()
	if memoryBytes == 0 || memoryBytes >= defaultBytes {
		limits.TableCacheBytes += int(max(memoryBytes-defaultBytes, 0))
		return limits
	}
	scale := func(byteCount int) int { return int(int64(byteCount) * memoryBytes / defaultBytes) }
	return Limits{int64(scale(int(limits.MemtableBytes))), scale(limits.TableCacheBytes), scale(limits.VersionCacheBytes)}
}

func (l Limits) getTotalMemtableBytes() int64 { return 3 * l.MemtableBytes }
func (l Limits) getMaxSegmentBytes() int64    { return 8 * l.MemtableBytes }
func (l Limits) getMinSegmentBytes() int64    { return l.MemtableBytes / 2 }
func (l Limits) getTableBytes() int64         { return 2 * l.MemtableBytes }

// getWritebackBytes returns how much of a log is left for the sync of a checkpoint to write.
func (l Limits) getWritebackBytes() int64 { return max(l.MemtableBytes/16, 16<<10) }

// getStepEntryCount returns how many entries a maintenance step sorts or writes: by default, about 2 ms of work.
func (l Limits) getStepEntryCount() int { return int(max(l.MemtableBytes>>12, 16)) }

// Store reads and writes an executor's state. It is safe for concurrent use.
// Callers own the byte slices that it returns.
type Store struct {
	backend    kv.Store
	limits     Limits
	tableCache *table.Cache
	versions   versionCache
	isReadOnly bool
	// temporaryDirectory takes the tables that a read-only Store builds.
	temporaryDirectory string
	// chunkLists maps a collection to its ChunkList, once a chunk of it was read.
	chunkLists sync.Map

	openMutex sync.Mutex
	// collections points to an immutable list, in the order of opening.
	collections atomic.Pointer[[]*collection]

	maintenance maintenance
	// spilledCost is the total cost of the open chunkWindows.
	spilledCost atomic.Int64
}

// NewStore returns a Store with the default limits.
func NewStore(backend kv.Store) *Store { return NewStoreWithLimits(backend, DefaultLimits()) }

// NewReadOnlyStore is NewStore for a backend that takes no write. The runs that opening a collection
// must build go to files without a name on the volume of temporaryDirectory.
func NewReadOnlyStore(backend kv.Store, temporaryDirectory string) *Store {
	s := NewStore(backend)
	s.isReadOnly, s.temporaryDirectory = true, temporaryDirectory
	return s
}

// NewStoreWithLimits returns a Store on backend and its files. The caller closes backend. The Store
// opens a collection at its first use, and does not see what another Store writes to it afterwards.
func NewStoreWithLimits(backend kv.Store, limits Limits) *Store {
	s := &Store{backend: backend, limits: limits, tableCache: table.NewCache(limits.TableCacheBytes)}
	s.versions.maxRingBytes = limits.VersionCacheBytes
	s.collections.Store(new([]*collection))
	return s
}

// listCollections returns the open collections in ascending order of ID.
func (s *Store) listCollections() []*collection { return *s.collections.Load() }

func (s *Store) findCollection(id uint64) *collection {
	collections := s.listCollections()
	if index, found := slices.BinarySearchFunc(collections, id, compareCollectionID); found {
		return collections[index]
	}
	return nil
}

func compareCollectionID(c *collection, id uint64) int { return cmp.Compare(c.id, id) }

func (s *Store) getCollection(id uint64) (*collection, error) {
	if c := s.findCollection(id); c != nil {
		return c, nil
	}
	return s.addCollection(id, s.backend.GetFiles())
}

// addCollection opens a collection unless it is open. It lists the collection's files through directory.
func (s *Store) addCollection(id uint64, directory files.Directory) (*collection, error) {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	if c := s.findCollection(id); c != nil {
		return c, nil
	}
	c, err := openCollection(s, id, directory)
	if err != nil {
		return nil, err
	}
	index, _ := slices.BinarySearchFunc(s.listCollections(), id, compareCollectionID)
	s.collections.Store(new(slices.Insert(slices.Clone(s.listCollections()), index, c)))
	s.maintenance.isDue.Store(true)
	return c, nil
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// Update atomically writes the batch that fill builds, and that fill must not retain. The batch is
// visible at once and durable after Sync.
func (s *Store) Update(collection uint64, fill func(*Batch)) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	batch := batchPool.Get().(*Batch)
	defer batchPool.Put(batch)
	batch.reset()
	if fill(batch); batch.writesGenesis {
		return ErrGenesisPosition
	}
	// A writer that outruns the maintenance does some of it, which bounds memory and the cost of a read.
	for err = c.appendBatch(batch); err == nil && c.view.Load().isOverdue(); {
		err = s.Maintain()
	}
	return err
}

// Sync makes every earlier Update of the collection durable, also those of an earlier process.
func (s *Store) Sync(collection uint64) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	return c.syncAndRecordEnd()
}

func (s *Store) getMetadata(key []byte) ([]byte, bool, error) {
	entry, found, err := s.backend.Get(key, 0)
	return entry.Value, found, err
}

// commitMetadata makes batch durable, with every earlier write to the kv.Store.
func (s *Store) commitMetadata(batch *kv.Batch) error {
	if err := s.backend.Apply(batch); err != nil {
		return err
	}
	return s.backend.Sync()
}

func (s *Store) setMetadata(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, 0, value)
	return s.commitMetadata(&batch)
}

func (s *Store) setUnsyncedMetadata(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, 0, value)
	return s.backend.Apply(&batch)
}
