package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/table"
)

// ErrHistoryMissing is returned for a read whose result may depend on a block in the collection's history gap.
// The same read succeeds once the gap has shrunk far enough.
var ErrHistoryMissing = errors.New("the read needs history that has not been fetched yet")

// The index has every version at or before the gap's Base and after its Last, and any subset of those in between.
// For each key of the namespaces through NamespaceExpiring, the installed snapshot has the newest versions at or before
// its position, without a hole between them. It omits only those keys entirely whose newest version had expired.

// snapshotIterator is the table.Iterator of an installed snapshot, whose values are references.
type snapshotIterator struct {
	table.RunIterator
	entry kv.Entry
	// omittedCount is the snapshot.Entry.OmittedCount of entry.
	omittedCount int
}

func (i *snapshotIterator) Seek(key []byte, maxVersion uint64) *kv.Entry {
	return i.decodeEntry(i.RunIterator.Seek(key, maxVersion))
}

func (i *snapshotIterator) Next() *kv.Entry { return i.decodeEntry(i.RunIterator.Next()) }

func (i *snapshotIterator) NextKey() *kv.Entry { return i.decodeEntry(i.RunIterator.NextKey()) }

func (i *snapshotIterator) decodeEntry(stored *kv.Entry) *kv.Entry {
	if stored == nil || len(stored.Value) == 0 {
		return stored // The read of an empty reference fails.
	}
	countOffset := len(stored.Value) - 1
	i.entry = kv.Entry{Key: stored.Key, Version: stored.Version, Value: stored.Value[:countOffset]}
	i.omittedCount = int(stored.Value[countOffset])
	return &i.entry
}

// seekKey is Seek that returns nil in place of another key.
func (i *snapshotIterator) seekKey(key []byte, maxVersion uint64) (*kv.Entry, error) {
	if entry := i.Seek(key, maxVersion); entry != nil && bytes.Equal(entry.Key, key) {
		return entry, nil
	}
	return nil, i.GetError()
}

// completeRead takes the position of the version that the index has for the qualified key at maxPosition, or 0.
// It returns the version of the snapshot that replaces it, or nil if it is correct. The view has a gap.
func (v *view) completeRead(i *snapshotIterator, key []byte, maxPosition, foundPosition uint64) (*kv.Entry, error) {
	gap, namespace := v.history.Gap, Namespace(key[0])
	switch {
	case foundPosition > gap.Last.GetPosition() || maxPosition <= gap.Base.GetPosition() && gap.Snapshot.GetBase() == nil:
		return nil, nil
	case (namespace == namespaceDependencies || namespace == NamespaceExchange) && maxPosition <= gap.Last.GetPosition():
		// The readers of these need only a version that the block with maxPosition wrote.
		return nil, ErrHistoryMissing
	case namespace > NamespaceExpiring:
		return nil, nil
	}
	var newest *kv.Entry
	probe := table.NewProbe(key)
	mayContain, err := v.snapshotTables.MayContain(&probe, kv.LatestVersion)
	if mayContain {
		i.Reset(v.snapshotTables)
		newest, err = i.seekKey(key, kv.LatestVersion)
	}
	switch {
	case err != nil:
		return nil, err
	case newest == nil && namespace != NamespaceUser && maxPosition < gap.Snapshot.GetPosition():
		return nil, ErrHistoryMissing
	case newest == nil || newest.Version <= maxPosition:
		return newest, nil
	case i.omittedCount > 0:
		return nil, ErrHistoryMissing
	}
	return i.seekKey(key, maxPosition)
}

// mayNameMissingBlock reports whether the qualified key is a height in the gap, or any release number.
func (v *view) mayNameMissingBlock(key []byte) bool {
	if Namespace(key[0]) != namespaceBlock {
		return Namespace(key[0]) == namespaceRelease
	}
	height := binary.BigEndian.Uint64(key[1:])
	return height > v.history.Gap.Base.GetHeight() && height <= v.history.Gap.Last.GetHeight()
}

// completeLookups corrects the versions of the index with the installed snapshot, if there is one.
func (r *reader) completeLookups(lookups []*lookup, maxPosition uint64) error {
	if r.view.history.GetGap() == nil {
		return nil
	}
	for _, l := range lookups {
		if !l.version.isFound() && r.view.mayNameMissingBlock(l.key) {
			return ErrHistoryMissing
		}
		entry, err := r.view.completeRead(&r.snapshot, l.key, maxPosition, l.version.position)
		if err != nil {
			return err
		}
		if entry != nil {
			l.buffer = append(l.buffer[:0], entry.Value...)
			l.version = indexedVersion{entry.Version, l.buffer}
			continue
		}
		isReplaced, err := r.view.isReplacedInGap(&kv.Entry{Key: l.key, Version: l.version.position, Value: l.version.reference}, maxPosition)
		if err != nil {
			return err
		}
		if isReplaced || r.view.isOmittedByBase(l.key, l.version.position) {
			l.version = indexedVersion{}
		}
	}
	return nil
}

// isReplacedInGap takes the newest version at maxPosition that the index or the genesis has of a key that the installed
// snapshot lacks. If that version had not expired, then a missing block has replaced it with one that had, and the record
// is absent. Only a base covers the genesis, so another snapshot does not show whether a version of the genesis was replaced.
func (v *view) isReplacedInGap(entry *kv.Entry, maxPosition uint64) (bool, error) {
	gap := v.history.Gap
	expirySeconds, isExpiring := findExpiry(entry)
	if !isExpiring || expirySeconds < gap.Snapshot.GetLogSeconds() || entry.Version > gap.Last.GetPosition() || gap.Snapshot.GetPosition() > maxPosition {
		return false, nil
	}
	iterator := v.genesis.NewIterator()
	if imported := iterator.Seek(entry.Key, entry.Version); imported != nil && imported.Version == entry.Version && bytes.Equal(imported.Key, entry.Key) {
		return false, ErrHistoryMissing
	}
	return true, iterator.GetError()
}

// gapIterators is the part of a VersionIterator that it has only while the collection has a gap.
type gapIterators struct {
	view *view
	// merged is one of the iterator's sources, and lookup serves completeRead.
	merged, lookup snapshotIterator
	key            []byte
	// omitted is the result of hideOmittedVersion.
	omitted kv.Entry
}

// mergeSources makes v iterate over sources and the installed snapshot of current.
func (v *VersionIterator) mergeSources(current *view, sources []table.Iterator) {
	v.view, v.indexSources = current, sources
	if current.history.GetGap() != nil {
		v.gap = &gapIterators{view: current}
		v.gap.merged.Reset(current.snapshotTables)
		// As the first source, it supplies the versions that the index has too.
		sources = append([]table.Iterator{&v.gap.merged}, sources...)
	}
	v.source = table.NewMergingIterator(sources)
	v.log.beforeDiskRead = func() { v.requestNextValues(current) }
}

// checkMove returns entry, the result of a seek to the qualified key at maxPosition. It fails the iterator if a
// missing version might have been the result.
func (v *VersionIterator) checkMove(key []byte, maxPosition uint64, entry *kv.Entry) *kv.Entry {
	if v.gap == nil || v.err != nil {
		return entry
	}
	var foundPosition uint64
	if entry != nil && bytes.Equal(entry.Key, key) {
		foundPosition = entry.Version
	}
	_, v.err = v.gap.view.completeRead(&v.gap.lookup, key, maxPosition, foundPosition)
	// The key of a summary is its block's last position.
	lastMissingKey := encodeNumber(v.gap.view.history.Gap.Last.GetPosition())
	if Namespace(key[0]) == NamespaceSummary && bytes.Compare(key[1:], lastMissingKey) <= 0 {
		v.err = ErrHistoryMissing
	}
	return entry
}

// moveAcrossGap is Next for a collection that has a gap.
func (v *VersionIterator) moveAcrossGap() *kv.Entry {
	position := v.entry.Version
	if position == 0 || position > v.gap.view.history.Gap.Snapshot.GetPosition() {
		return v.source.Next()
	}
	v.gap.key = append(v.gap.key[:0], v.entry.Key...)
	return v.checkMove(v.gap.key, position-1, v.source.Next())
}

// isReplacedInGap is view.isReplacedInGap for the current version, which is its key's newest at maxPosition.
// It also returns true after a failure of the iterator.
func (v *VersionIterator) isReplacedInGap(maxPosition uint64) bool {
	if v.gap == nil || v.entry == &v.gap.merged.entry {
		return false
	}
	isReplaced, err := v.gap.view.isReplacedInGap(v.entry, maxPosition)
	v.err = cmp.Or(v.err, err)
	return isReplaced || err != nil
}

// getOmittedCount returns the snapshot.Entry.OmittedCount of the current version, if that is the snapshot's.
func (v *VersionIterator) getOmittedCount() (count int, found bool) {
	if v.gap == nil || v.entry != &v.gap.merged.entry {
		return 0, false
	}
	return v.gap.merged.omittedCount, true
}
