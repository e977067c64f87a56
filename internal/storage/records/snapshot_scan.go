package records

import (
	"bytes"
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/storage/table"
	"pinegate.example/cordon/internal/wire"
)

// CumulativeKey is the key in NamespaceSystem whose versions add to each other. A snapshot holds all of them.
const CumulativeKey = "r"

// chunkScanner reads the entries of a snapshot from the index, one chunk at a time.
type chunkScanner struct {
	collection *collection
	snapshot   *wire.Snapshot
	// The first logEnd bytes of the value log hold the snapshot's versions, apart from fetched history.
	logEnd int64
	// The scan continues with the newest version of nextKey at or before nextPosition, in chunk chunkIndex.
	nextKey      []byte
	nextPosition uint64
	chunkIndex   int
	isExhausted  bool
	encoder      snapshot.ChunkEncoder
	// gatherer has the chunk's values that are in the value log, and that the caller of scanKeys has yet to fill in.
	gatherer logGatherer
}

func (c *collection) newChunkScanner(s *wire.Snapshot, logEnd int64) *chunkScanner {
	return &chunkScanner{collection: c, snapshot: s, logEnd: logEnd, nextPosition: kv.LatestVersion}
}

// moveAfter starts the chunk that follows the one with chunkIndex.
func (s *chunkScanner) moveAfter(chunkIndex int, chunk *wire.SnapshotChunk) {
	s.chunkIndex, s.nextKey, s.nextPosition = chunkIndex+1, chunk.NextKey, chunk.NextPosition
	s.isExhausted = len(chunk.NextKey) == 0
	s.encoder.Reset()
	s.gatherer.reset()
}

func (s *chunkScanner) isChunkComplete() bool {
	return s.isExhausted || s.encoder.IsFull(s.snapshot.ChunkCost, s.chunkIndex)
}

// listSourcesBefore is listSources without the genesis and the parts that index only the log from logEnd on.
func (v *view) listSourcesBefore(logEnd int64) (sources []table.Iterator) {
	for _, m := range v.memtables {
		if m.logStart < logEnd {
			sources = append(sources, &memtableIterator{memtable: m, keys: m.sortKeys()})
		}
	}
	for index, run := range v.runs {
		if logStart := v.runsAndGenesis[index+1].LogEnd; logStart < logEnd {
			sources = append(sources, run.tables.NewIterator())
		}
	}
	return sources
}

// scanKeys extends the chunk until it is complete, or until it has passed maxKeyCount keys.
func (s *chunkScanner) scanKeys(maxKeyCount int) (remainingKeyCount int, err error) {
	current := s.collection.view.Load()
	if s.snapshot.Height < current.history.GetGap().GetSnapshot().GetHeight() {
		return 0, ErrHistoryMissing
	}
	v := &VersionIterator{end: []byte{byte(NamespaceExpiring) + 1}}
	sources := current.listSourcesBefore(max(s.logEnd, current.getHistoryLogEnd()))
	if v.log.collection = s.collection; s.snapshot.Base != nil {
		sources = append(sources, current.genesis.NewIterator())
	}
	v.mergeSources(current, sources)
	isValid := v.finishMove(v.source.Seek(s.nextKey, s.nextPosition))
	var entry snapshot.Entry
	for ; isValid && maxKeyCount > 0 && !s.isChunkComplete(); maxKeyCount-- {
		if v.entry.Version > s.snapshot.Position {
			isValid = v.skipVersionsAfter(s.snapshot.Position)
		} else {
			isValid = s.addVersion(v, &entry)
		}
	}
	if err := cmp.Or(v.source.GetError(), v.err); err != nil {
		return 0, err
	}
	s.isExhausted = !isValid
	if isValid {
		s.nextKey, s.nextPosition = bytes.Clone(v.entry.Key), v.entry.Version
	}
	return maxKeyCount, nil
}

// addVersion adds the version at v to the chunk, and moves v past those that it replaces. entry is a buffer.
func (s *chunkScanner) addVersion(v *VersionIterator, entry *snapshot.Entry) (isValid bool) {
	if expirySeconds, found := findExpiry(v.entry); found && expirySeconds < s.snapshot.LogSeconds || v.isReplacedInGap(s.snapshot.Position) {
		return v.NextKey()
	}
	isUserRecord, expiry := Namespace(v.entry.Key[0]) == NamespaceUser, getTombstoneExpiry(s.snapshot)
	if isUserRecord && v.IsDeleted() && expiry.IsExpired(v.entry.Version) && !expiry.IsSampled(v.entry.Key[1:], v.entry.Version) {
		return v.NextKey()
	}
	entry.Key, entry.Position = append(entry.Key[:0], v.entry.Key...), v.entry.Version
	pointer, isPointer := findPointer(v.entry.Value)
	switch {
	case s.snapshot.Base != nil && Namespace(entry.Key[0]) == NamespaceExpiring:
		data, _ := v.GetValue()
		data, isKept := PruneExpiring(entry.Key[1:], data)
		if !isKept {
			return v.NextKey()
		}
		entry.Data, entry.IsDeleted, isPointer = append(entry.Data[:0], data...), false, false
	case isPointer:
		entry.Data, entry.IsDeleted = slices.Grow(entry.Data[:0], int(pointer.length))[:pointer.length], false
	default:
		data, exists, err := decodeInlineReference(v.entry.Value)
		entry.Data, entry.IsDeleted, v.err = append(entry.Data[:0], data...), !exists, err
	}
	switch {
	case isUserRecord && len(expiry) == 0:
		entry.OmittedCount, isValid = v.SkipKey(snapshot.MaxOmittedCount)
	case !isUserRecord && string(entry.Key[1:]) == CumulativeKey:
		entry.OmittedCount, isValid = 0, v.Next()
	default:
		// Executors drop expired versions and tombstones at different times, so they could not agree on the true count.
		entry.OmittedCount, isValid = 1, v.NextKey()
	}
	s.encoder.AddEntry(entry)
	if isPointer {
		s.gatherer.addValue(pointer, len(s.encoder.Chunk)-len(entry.Data))
	}
	return isValid
}
