package records

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/storage/kv"
)

// keyOrder is the order of a memtable's keys. Only a scan or a flush needs it, so it is computed later
// than the keys are added, and for many at once.
type keyOrder struct {
	mutex sync.Mutex
	// keyOffsets is immutable. It orders the first sortedCount keys.
	keyOffsets  []uint32
	sortedCount atomic.Int64
}

// sortedKeys is an immutable list of keys of a memtable, in ascending order.
type sortedKeys struct {
	data       []byte
	keyOffsets []uint32
}

func (s *sortedKeys) getKey(keyOffset uint32) []byte {
	return getStoredKey(s.data, keyOffset)
}

// countBelow returns how many of keyOffsets, which are sorted, have a key below key.
func (s *sortedKeys) countBelow(keyOffsets []uint32, key []byte) int {
	return sort.Search(len(keyOffsets), func(rank int) bool { return bytes.Compare(s.getKey(keyOffsets[rank]), key) >= 0 })
}

func (m *memtable) countUnsortedKeys() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.keyOffsets) - int(m.order.sortedCount.Load())
}

// sortKeys returns every key that was added before the call.
func (m *memtable) sortKeys() sortedKeys {
	m.order.mutex.Lock()
	defer m.order.mutex.Unlock()
	m.mutex.RLock()
	s, all := sortedKeys{m.data, m.order.keyOffsets}, m.keyOffsets
	m.mutex.RUnlock()
	earlier := s.keyOffsets
	if len(earlier) == len(all) {
		return s
	}
	added := s.sortOffsets(all[len(earlier):])
	s.keyOffsets = make([]uint32, 0, len(all))
	var copiedCount uint32
	for index, rank := range s.findRanks(earlier, added) {
		s.keyOffsets, copiedCount = append(append(s.keyOffsets, earlier[copiedCount:rank]...), added[index]), rank
	}
	s.keyOffsets = append(s.keyOffsets, earlier[copiedCount:]...)
	m.order.keyOffsets = s.keyOffsets
	m.order.sortedCount.Store(int64(len(s.keyOffsets)))
	return s
}

// rankSearch is a binary search for the number of earlier keys below the added key at index, which is in [low, high].
type rankSearch struct{ index, low, high uint32 }

// findRanks returns how many keys of earlier are below each key of added. Both are sorted. It first searches for every
// stride-th key, whose ranks then bound those of the keys between them, so it reads few keys of earlier.
func (s *sortedKeys) findRanks(earlier, added []uint32) []uint32 {
	ranks, searches := make([]uint32, len(added)), make([]rankSearch, 0, prefetchCount)
	for stride := 1 << (bits.Len(uint(len(added))) - 1); stride > 0; stride /= 2 {
		for index := stride - 1; index < len(added); index += 2 * stride {
			search := rankSearch{uint32(index), 0, uint32(len(earlier))}
			if index >= stride {
				search.low = ranks[index-stride]
			}
			if index+stride < len(added) {
				search.high = ranks[index+stride]
			}
			if ranks[index] = search.low; search.low < search.high {
				searches = append(searches, search)
			}
			for len(searches) == prefetchCount {
				searches = s.advanceSearches(searches, earlier, added, ranks)
			}
		}
		for len(searches) > 0 {
			searches = s.advanceSearches(searches, earlier, added, ranks)
		}
	}
	return ranks
}

// loadLastByte prefetches a key. Unlike prefetchKey it reads only bytes that never change, so it needs no mutex.
func (s *sortedKeys) loadLastByte(keyOffset uint32) byte {
	key := s.getKey(keyOffset)
	return key[len(key)-1]
}

// advanceSearches takes one step of every search, with overlapping cache misses, and returns the unfinished ones.
func (s *sortedKeys) advanceSearches(searches []rankSearch, earlier, added, ranks []uint32) []rankSearch {
	var sum byte
	for _, search := range searches {
		sum += s.loadLastByte(earlier[(search.low+search.high)/2]) + s.loadLastByte(added[search.index])
	}
	runtime.KeepAlive(sum)
	unfinished := searches[:0]
	for _, search := range searches {
		middle := (search.low + search.high) / 2
		if bytes.Compare(s.getKey(earlier[middle]), s.getKey(added[search.index])) < 0 {
			search.low = middle + 1
		} else {
			search.high = middle
		}
		if ranks[search.index] = search.low; search.low < search.high {
			unfinished = append(unfinished, search)
		}
	}
	return unfinished
}

// sortOffsets returns keyOffsets in the order of their keys. It sorts integers that hold some bytes of a
// key above the key's index, which is several times faster than comparing keys with long common prefixes.
func (s *sortedKeys) sortOffsets(keyOffsets []uint32) []uint32 {
	items := make([]uint64, len(keyOffsets))
	for index := range items {
		items[index] = uint64(index)
	}
	s.sortItems(items, make([]uint64, len(items)), keyOffsets, 0)
	sorted := make([]uint32, len(items))
	for rank, item := range items {
		sorted[rank] = keyOffsets[item&itemIndexMask]
	}
	return sorted
}

// An item has itemKeyBytes of a key, padded with zeros, and an index. A memtable has fewer than 2^24 keys.
const (
	itemKeyBytes  = 5
	itemIndexMask = 1<<(64-8*itemKeyBytes) - 1
	// maxComparedItems is the size up to which a group is sorted by comparing keys.
	maxComparedItems = 4
	minRadixItems    = 96
)

// sortItems sorts items whose keys, padded with zeros, have equal first depth bytes. buffer is at least as long.
func (s *sortedKeys) sortItems(items, buffer []uint64, keyOffsets []uint32, depth int) {
	getKey := func(item uint64) []byte { return s.getKey(keyOffsets[item&itemIndexMask]) }
	maxLength := 0
	if len(items) > maxComparedItems {
		for index, item := range items {
			key := getKey(item)
			var padded [8]byte
			copy(padded[:], key[min(depth, len(key)):])
			items[index], maxLength = binary.BigEndian.Uint64(padded[:])&^itemIndexMask|item&itemIndexMask, max(maxLength, len(key))
		}
	}
	if maxLength <= depth {
		slices.SortFunc(items, func(a, b uint64) int { return bytes.Compare(getKey(a), getKey(b)) })
		return
	}
	sortByKeyBytes(items, buffer[:len(items)])
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[end]^items[start] <= itemIndexMask {
			end++
		}
		if end-start > 1 {
			s.sortItems(items[start:end], buffer, keyOffsets, depth+itemKeyBytes)
		}
	}
}

// sortByKeyBytes is a radix sort that skips the bytes in which all items agree.
func sortByKeyBytes(items, buffer []uint64) {
	if len(items) < minRadixItems {
		slices.Sort(items)
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item ^ items[0]
	}
	for shift := 64 - 8*itemKeyBytes; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var starts [256 + 1]uint32
		for _, item := range items {
			starts[1+item>>shift&0xff]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, item := range items {
			buffer[starts[byte(item>>shift)]] = item
			starts[byte(item>>shift)]++
		}
		copy(items, buffer)
	}
}

// selectKey returns the list of only key, or an empty one.
func (m *memtable) selectKey(key []byte) sortedKeys {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if slot := *m.findSlot(key, hashKey(key)); slot != 0 {
		return sortedKeys{m.data, []uint32{uint32(slot) - 1}}
	}
	return sortedKeys{}
}

// memtableIterator is the table.Iterator of some keys of a memtable. It may or may not return a
// version that is added after it was created.
type memtableIterator struct {
	memtable *memtable
	keys     sortedKeys
	// rank is the index of the current key in keys, and olderCount the number of its versions before entry.
	rank, olderCount int
	entry            kv.Entry
}

func (i *memtableIterator) Seek(key []byte, maxPosition uint64) *kv.Entry {
	i.rank = i.keys.countBelow(i.keys.keyOffsets, key)
	if i.rank < len(i.keys.keyOffsets) && !bytes.Equal(i.keys.getKey(i.keys.keyOffsets[i.rank]), key) {
		maxPosition = kv.LatestVersion
	}
	return i.loadEntry(maxPosition, unknownCount)
}

func (i *memtableIterator) Next() *kv.Entry {
	if i.olderCount != 0 && i.entry.Version > 0 {
		return i.loadEntry(i.entry.Version-1, i.olderCount-1)
	}
	return i.NextKey()
}

func (i *memtableIterator) NextKey() *kv.Entry {
	if i.rank++; i.rank%prefetchCount == 0 {
		i.memtable.mutex.RLock()
		i.memtable.prefetchVersions(i.keys.keyOffsets[i.rank:min(i.rank+prefetchCount, len(i.keys.keyOffsets))])
		i.memtable.mutex.RUnlock()
	}
	return i.loadEntry(kv.LatestVersion, unknownCount)
}

// loadEntry moves to the current key's newest version at or before maxPosition, or else to the next key.
func (i *memtableIterator) loadEntry(maxPosition uint64, olderCountHint int) *kv.Entry {
	m := i.memtable
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for ; i.rank < len(i.keys.keyOffsets); i.rank, maxPosition = i.rank+1, kv.LatestVersion {
		keyOffset := i.keys.keyOffsets[i.rank]
		if version, olderCount := m.findVersionOfKey(keyOffset, maxPosition, olderCountHint); version.isFound() {
			i.entry = kv.Entry{Key: getStoredKey(m.data, keyOffset), Version: version.position, Value: version.reference}
			i.olderCount = olderCount
			return &i.entry
		}
	}
	return nil
}

func (*memtableIterator) GetError() error { return nil }
