package records

import (
	"sync"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// prefetchCount is the size of a batch of keys. Each step of a read or a write is taken for a whole batch before the
// next, so that its misses in the processor's cache and in the page cache overlap.
const prefetchCount = 32

// indexedVersion is a version as an index holds it. An empty reference means that there is no version.
type indexedVersion struct {
	position  uint64
	reference []byte
}

func (v indexedVersion) isFound() bool { return len(v.reference) > 0 }

// hides reports whether v takes precedence over every version, at or before position, of an older part of the index.
func (v indexedVersion) hides(position uint64) bool { return v.isFound() && v.position >= position }

// lookup is the search for the newest version of one key at or before some position.
type lookup struct {
	// key is qualified, and hash is its hashKey.
	key  []byte
	hash uint64
	// version is the result. Until the tables have been searched, it is that of the memtables.
	version indexedVersion
	// cached is the result of the cache, and stored that of the runs after it.
	cached cachedVersion
	stored indexedVersion
	// buffer holds the reference of stored, or else that of cached.
	buffer []byte
	point  table.Lookup
}

// getTableVersion returns the newest version in the runs and the genesis.
func (l *lookup) getTableVersion() indexedVersion {
	if l.stored.isFound() {
		return l.stored
	}
	return l.cached.indexedVersion
}

// reader reads keys from one view of a collection. Its results are valid until its next call.
type reader struct {
	collection *collection
	view       *view
	finder     table.Finder
	snapshot   snapshotIterator
	log        logReader
	reads      logReadBatch
	// The reader skips each run for which isExpiredAt holds at skippedExpirySeconds.
	skippedExpirySeconds uint64
	// lookups holds up to prefetchCount reusable elements.
	lookups []*lookup
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

func (s *Store) acquireReader(id uint64) (*reader, error) {
	c, err := s.getCollection(id)
	if err != nil {
		return nil, err
	}
	r := readerPool.Get().(*reader)
	r.collection, r.view, r.reads.log = c, c.view.Load(), c.log
	r.log.reset(c)
	return r, nil
}

func (r *reader) release() {
	r.collection, r.view, r.reads.log, r.skippedExpirySeconds = nil, nil, nil, 0
	r.snapshot.Reset(nil)
	r.log.reset(nil)
	for _, l := range r.lookups {
		l.version.reference = nil // It may retain a memtable.
	}
	readerPool.Put(r)
}

// selectLookups appends to selected, which may alias lookups, those that isSelected accepts.
func selectLookups(selected, lookups []*lookup, isSelected func(*lookup) bool) []*lookup {
	for _, l := range lookups {
		if isSelected(l) {
			selected = append(selected, l)
		}
	}
	return selected
}

// findVersions returns the newest version, at or before maxPosition, of each of at most prefetchCount keys.
func (r *reader) findVersions(namespace Namespace, keys [][]byte, maxPosition uint64) ([]*lookup, error) {
	for len(r.lookups) < len(keys) {
		r.lookups = append(r.lookups, &lookup{})
	}
	lookups, hashes := r.lookups[:len(keys)], make([]uint64, len(keys), prefetchCount)
	for index, l := range lookups {
		l.key = appendQualifiedKey(l.key[:0], namespace, keys[index])
		l.hash, l.version = hashKey(l.key), indexedVersion{}
		hashes[index] = l.hash
	}
	for _, m := range r.view.memtables {
		m.findVersions(lookups, hashes, maxPosition)
	}
	pending := selectLookups(make([]*lookup, 0, prefetchCount), lookups, func(l *lookup) bool {
		return !l.version.hides(r.view.maxRunPosition)
	})
	if err := r.findInTables(namespace, pending, maxPosition); err != nil {
		return nil, err
	}
	for _, l := range pending {
		if version := l.getTableVersion(); !l.version.hides(version.position) {
			l.version = version
		}
	}
	if err := r.completeLookups(lookups, maxPosition); err != nil || namespace != NamespaceUser || !r.collection.hasDeletionDigests.Load() {
		return lookups, err
	}
	return lookups, r.findEarlierDeletions(lookups)
}

// findInTables determines the result of getTableVersion.
func (r *reader) findInTables(namespace Namespace, lookups []*lookup, maxPosition uint64) error {
	// Nearly all outcomes are looked up while they are absent, which the prefix filters show at once.
	// Until the genesis is complete, its tables can still add a version.
	if len(lookups) > 0 && namespace == NamespaceUser && r.view.hasGenesis {
		if err := r.findNewestInTables(lookups); err != nil {
			return err
		}
		lookups = selectLookups(make([]*lookup, 0, prefetchCount), lookups, func(l *lookup) bool {
			return l.getTableVersion().position > maxPosition
		})
	}
	for _, l := range lookups {
		l.cached, l.stored = uncachedVersion, indexedVersion{}
	}
	return r.searchRuns(lookups, maxPosition)
}

// findNewestInTables is findInTables for the latest position, through the cache.
func (r *reader) findNewestInTables(lookups []*lookup) error {
	c, logEnd := r.collection, r.view.getIndexedEnd()
	c.store.versions.findVersions(c.id, lookups)
	stale := selectLookups(make([]*lookup, 0, prefetchCount), lookups, func(l *lookup) bool { return l.cached.logEnd < logEnd })
	if len(stale) == 0 {
		return nil
	}
	if err := r.searchRuns(stale, kv.LatestVersion); err != nil {
		return err
	}
	for _, l := range stale {
		// The cache holds the data of a small value in place of its pointer.
		if pointer, isPointer := findPointer(l.stored.reference); isPointer && canCache(l.key, 1+int(pointer.length)) {
			l.buffer = append(append(l.buffer[:0], tagData), make([]byte, pointer.length)...)
			l.stored.reference = l.buffer
			r.reads.addPointerRead(l.buffer[1:], pointer)
		}
	}
	if err := r.reads.finishReads(); err != nil {
		return err
	}
	c.store.versions.addVersions(c.id, stale, logEnd)
	return nil
}

// searchRuns sets each lookup's stored version, from the runs that end after its cached.logEnd. The genesis counts as
// a run that ends at offset 0.
func (r *reader) searchRuns(lookups []*lookup, maxPosition uint64) error {
	for _, l := range lookups {
		l.point.Probe = table.NewProbe(l.key)
	}
	selected, points := make([]*lookup, 0, prefetchCount), make([]*table.Lookup, 0, prefetchCount)
	for _, run := range r.view.runsAndGenesis {
		if run.isExpiredAt(r.skippedExpirySeconds) {
			continue
		}
		selected, points = selected[:0], points[:0]
		for _, l := range lookups {
			if run.LogEnd > l.cached.logEnd && !l.stored.hides(run.MaxPosition) {
				selected, points = append(selected, l), append(points, &l.point)
			}
		}
		if len(points) == 0 {
			continue
		}
		if err := r.finder.FindEntries(run.tables, points, maxPosition); err != nil {
			return err
		}
		for _, l := range selected {
			if point := &l.point; point.IsFound && !l.stored.hides(point.Version) && point.Version >= l.cached.position {
				l.buffer = append(l.buffer[:0], point.Value...)
				l.stored = indexedVersion{point.Version, l.buffer}
			}
		}
	}
	return nil
}
