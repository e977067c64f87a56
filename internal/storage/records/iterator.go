package records

import (
	"bytes"
	"cmp"
	"sync"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// maxSteppedVersions is how many versions of one key an iterator steps over before it
// seeks instead, so that a hot record's history does not slow it down.
const maxSteppedVersions = 64

// VersionIterator moves over the versions of a key range of one namespace, by ascending key and then
// by descending position. It starts at no version. A move reports whether it reached one; only then
// may a method other than Seek follow. Returned slices are read-only and valid until the next move.
// Versions that are written while it exists may or may not appear.
type VersionIterator struct {
	log    logReader
	source table.Iterator
	// source merges indexSources, which are of view, with the installed snapshot.
	view         *view
	indexSources []table.Iterator
	// gap is nil if the collection has its whole history.
	gap *gapIterators
	// start and end are qualified keys. An empty end means no bound.
	start, end []byte
	entry      *kv.Entry
	// isOfOneKey tells that the range has one key. requestedCount values after the current one have been requested from the disk.
	isOfOneKey     bool
	requestedCount int
	// seekKey is a reusable buffer.
	seekKey []byte
	err     error
}

// windowPool holds the buffers of the iterators' log readers.
var windowPool = sync.Pool{New: func() any { return new([]byte) }}

// IterateVersions calls read with an iterator over the keys in [start, end). An empty
// end means the end of the namespace. After an error, what read saw is incomplete.
func (s *Store) IterateVersions(collection uint64, namespace Namespace, start, end []byte, read func(*VersionIterator)) error {
	c, err := s.getCollection(collection)
	if err != nil {
		return err
	}
	window := windowPool.Get().(*[]byte)
	defer windowPool.Put(window)
	v := &VersionIterator{log: logReader{collection: c, window: (*window)[:0]}}
	v.start, v.end = appendQualifiedKey(nil, namespace, start), appendQualifiedKey(nil, namespace, end)
	if len(end) == 0 {
		v.end = kv.GetPrefixEnd(v.end)
	}
	current := c.view.Load()
	var sources []table.Iterator
	if rest, found := bytes.CutPrefix(end, start); found && string(rest) == "\x00" {
		v.isOfOneKey = true
		sources, err = current.listSourcesOfKey(v.start)
	} else {
		sources = current.listSources()
	}
	if err != nil {
		return err
	}
	v.mergeSources(current, sources)
	read(v)
	*window = v.log.window
	return cmp.Or(v.source.GetError(), v.err)
}

// listSources returns an iterator for each part of the index, newest first.
func (v *view) listSources() (sources []table.Iterator) {
	for _, m := range v.memtables {
		sources = append(sources, &memtableIterator{memtable: m, keys: m.sortKeys()})
	}
	for _, run := range v.runsAndGenesis {
		sources = append(sources, run.tables.NewIterator())
	}
	return sources
}

// listSourcesOfKey is listSources for the versions of one key. It sorts nothing, and skips most runs that lack the key.
func (v *view) listSourcesOfKey(key []byte) (sources []table.Iterator, err error) {
	for _, m := range v.memtables {
		sources = append(sources, &memtableIterator{memtable: m, keys: m.selectKey(key)})
	}
	probe := table.NewProbe(key)
	for _, run := range v.runsAndGenesis {
		if mayContain, err := run.tables.MayContain(&probe, kv.LatestVersion); err != nil {
			return nil, err
		} else if mayContain {
			sources = append(sources, run.tables.NewIterator())
		}
	}
	return sources, nil
}

func (v *VersionIterator) finishMove(entry *kv.Entry) bool {
	if v.entry = entry; v.gap != nil {
		v.entry = v.gap.hideOmittedVersion(entry)
	}
	return v.err == nil && v.isInRange(entry)
}

func (v *VersionIterator) isInRange(entry *kv.Entry) bool {
	return entry != nil && (len(v.end) == 0 || bytes.Compare(entry.Key, v.end) < 0)
}

// Seek moves, in either direction, to the version of key at position, or else to the next key.
// key may be the result of GetKey.
func (v *VersionIterator) Seek(key []byte, position uint64) bool {
	v.seekKey = appendQualifiedKey(v.seekKey[:0], Namespace(v.start[0]), key)
	if bytes.Compare(v.seekKey, v.start) < 0 {
		v.seekKey, position = append(v.seekKey[:0], v.start...), kv.LatestVersion
	}
	return v.finishMove(v.checkMove(v.seekKey, position, v.source.Seek(v.seekKey, position)))
}

// Next moves to the next version.
func (v *VersionIterator) Next() bool {
	if v.gap != nil {
		return v.finishMove(v.moveAcrossGap())
	}
	return v.finishMove(v.source.Next())
}

// SkipKey is NextKey in NamespaceUser that also counts the older versions that it passes, up to maxCount. With a
// maxCount of at most snapshot.MaxOmittedCount, it needs no history before an installed snapshot's version.
func (v *VersionIterator) SkipKey(maxCount int) (olderCount int, isValid bool) {
	if Namespace(v.entry.Key[0]) != NamespaceUser {
		return 0, v.NextKey() // A snapshot has no count for other records.
	}
	v.seekKey = append(v.seekKey[:0], v.entry.Key...)
	for ; olderCount < maxCount; olderCount++ {
		if omittedCount, found := v.getOmittedCount(); found {
			olderCount, isValid = olderCount+omittedCount, v.skipVersionsAfter(v.findGenesisPosition())
		} else {
			isValid = v.Next()
		}
		if !isValid || !bytes.Equal(v.entry.Key, v.seekKey) {
			return min(olderCount, maxCount), isValid
		}
	}
	return maxCount, v.NextKey()
}

// skipVersionsAfter moves from a version after position to that key's stored version at position, or else to the next key.
func (v *VersionIterator) skipVersionsAfter(position uint64) bool {
	v.seekKey = append(v.seekKey[:0], v.entry.Key...)
	for range maxSteppedVersions {
		if entry := v.source.Next(); entry == nil || entry.Version <= position || !bytes.Equal(entry.Key, v.seekKey) {
			return v.finishMove(entry)
		}
	}
	return v.finishMove(v.source.Seek(v.seekKey, position))
}

// NextKey moves to the newest version of the next key.
func (v *VersionIterator) NextKey() bool { return v.finishMove(v.source.NextKey()) }

// GetKey returns the record's key and the position of the version.
func (v *VersionIterator) GetKey() (key []byte, position uint64) {
	return v.entry.Key[1:], v.entry.Version
}

// GetValue reads the version's data, which a move does not. It returns false for a tombstone and after a failure.
func (v *VersionIterator) GetValue() (data []byte, exists bool) {
	v.requestedCount--
	data, exists, err := v.log.resolveReference(v.entry.Value)
	if v.err == nil {
		v.err = err
	}
	return data, exists
}

// One requestNextValues passes at most maxRequestedEntries, and stops after maxRequestedBytes, the size of a query's page.
const maxRequestedEntries, maxRequestedBytes = 128, 256 << 10

// requestNextValues starts to read the values that are likely to be needed next, so that their disk reads overlap:
// the older versions of the only key, or else the newest version of each following key.
func (v *VersionIterator) requestNextValues(current *view) {
	if v.requestedCount >= 0 {
		return
	}
	v.requestedCount = 0
	// The iterator's own sources report any error when they get there.
	ahead, previousKey := table.NewMergingIterator(current.listSources()), bytes.Clone(v.entry.Key)
	entry, remainingBytes := ahead.Seek(v.entry.Key, v.entry.Version), int64(maxRequestedBytes)
	for count := 0; entry != nil && count < maxRequestedEntries && remainingBytes > 0; count++ {
		if entry = ahead.Next(); !v.isInRange(entry) {
			return
		}
		if pointer, isPointer := findPointer(entry.Value); isPointer && (v.isOfOneKey || !bytes.Equal(entry.Key, previousKey)) {
			v.log.collection.log.startRead(pointer)
			v.requestedCount, remainingBytes = v.requestedCount+1, remainingBytes-pointer.length
		}
		previousKey = append(previousKey[:0], entry.Key...)
	}
}

// ScanRecords visits, in key order, the records in [start, end) that exist after
// the transaction at position, until visit returns false. An empty end means the
// end of the namespace. The key and value are read-only and valid only during visit.
func (s *Store) ScanRecords(collection uint64, namespace Namespace, start, end []byte, position uint64, visit func(key []byte, value Value) bool) error {
	return s.IterateVersions(collection, namespace, start, end, func(v *VersionIterator) {
		for isValid := v.Seek(start, position); isValid; {
			key, versionPosition := v.GetKey()
			if versionPosition > position {
				isValid = v.Seek(key, position)
				continue
			}
			data, exists := v.GetValue()
			isValid = (!exists || visit(key, Value{data, true, versionPosition})) && v.NextKey()
		}
	})
}
