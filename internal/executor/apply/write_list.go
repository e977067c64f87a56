package apply

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// writeList holds the writes of one block as its record encodes them. It finds the last write of a key, so that
// execution need not wait for the store. The zero value is empty.
type writeList struct {
	// encoded and entries are in the order of execution.
	encoded []byte
	entries []writeEntry
	// buckets is a hash table with chaining, which covers the first indexedCount entries.
	// It and writeEntry.previous hold 1 plus an index into entries, or 0.
	buckets      []uint32
	indexedCount int
}

type writeEntry struct{ offset, keyHash, previous uint32 }

// writeKeySeed keeps clients from choosing keys that collide. No result depends on it.
var writeKeySeed = maphash.MakeSeed()

func hashWriteKey(key []byte) uint32 { return uint32(maphash.Bytes(writeKeySeed, key)) }

func (l *writeList) appendWrite(write *wire.RecordWrite) {
	l.entries = append(l.entries, writeEntry{offset: uint32(len(l.encoded)), keyHash: hashWriteKey(write.Key)})
	l.encoded = records.AppendWrite(l.encoded, write)
}

// updateIndex makes buckets cover all entries.
func (l *writeList) updateIndex() {
	if len(l.entries) > len(l.buckets) {
		l.indexedCount, l.buckets = 0, make([]uint32, 2<<bits.Len(uint(len(l.entries))))
	}
	for ; l.indexedCount < len(l.entries); l.indexedCount++ {
		entry := &l.entries[l.indexedCount]
		bucket := l.findBucket(entry.keyHash)
		entry.previous, *bucket = *bucket, uint32(l.indexedCount+1)
	}
}

func (l *writeList) findBucket(keyHash uint32) *uint32 {
	return &l.buckets[keyHash&uint32(len(l.buckets)-1)]
}

// findLastWrite requires an updated index of at least one entry. The result aliases l.encoded.
func (l *writeList) findLastWrite(namespace records.Namespace, key []byte, keyHash uint32) (value records.Value, found bool) {
	for number := *l.findBucket(keyHash); number != 0; number = l.entries[number-1].previous {
		if entry := &l.entries[number-1]; entry.keyHash == keyHash {
			var write wire.RecordWrite
			records.DecodeFirstWrite(l.encoded[entry.offset:], &write)
			if write.Namespace == uint32(namespace) && bytes.Equal(write.Key, key) {
				return records.Value{Exists: !write.Deleted, Data: slices.Clip(write.Data), Position: write.Position}, true
			}
		}
	}
	return records.Value{}, false
}

// encodeSorted returns the writes in ascending order of namespace, key and position.
func (l *writeList) encodeSorted() (encoded []byte) {
	writes := make([]*wire.RecordWrite, len(l.entries))
	// A later block's job may be in updateIndex, so this must not copy a whole entry.
	for index := range l.entries {
		writes[index] = &wire.RecordWrite{}
		records.DecodeFirstWrite(l.encoded[l.entries[index].offset:], writes[index])
	}
	slices.SortFunc(writes, func(a, b *wire.RecordWrite) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), bytes.Compare(a.Key, b.Key), cmp.Compare(a.Position, b.Position))
	})
	for _, write := range writes {
		encoded = records.AppendWrite(encoded, write)
	}
	return encoded
}

// includeWrites returns a loader that also reads the present writes of r, which follows all that l reads.
func (l Loader) includeWrites(r *Run) Loader {
	if len(r.writes.entries) > 0 {
		r.writes.updateIndex()
		l.unstored = append(slices.Clip(l.unstored), &r.writes)
	}
	return l
}

// findUnstoredWrite returns the last version of a key of the loader's own collection, unless the store has it.
func (l Loader) findUnstoredWrite(namespace records.Namespace, key []byte) (value records.Value, found bool) {
	if len(l.unstored) == 0 {
		return value, false
	}
	keyHash := hashWriteKey(key)
	for _, list := range slices.Backward(l.unstored) {
		if value, found = list.findLastWrite(namespace, key, keyHash); found {
			break
		}
	}
	return value, found
}
