package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// keySeed keeps clients from choosing keys that collide. It affects only the layout of memory.
var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

const (
	minSlotCount = 16
	// typicalEntryBytes is the size of a short key with its header and its first version.
	typicalEntryBytes = 48
	// keyOverheadBytes is the memory of a key outside data: on average 3 slots, its offset and its rank.
	keyOverheadBytes = 3*8 + 4 + 4
	// A key is preceded by three numbers of 4 bytes: the offset of its newest version, 0 or 1 + the index
	// of the list of its versions, and its length. Most reads therefore touch only a slot and these bytes.
	listNumberOffset, keyLengthOffset, keyHeaderBytes = 4, 8, 12
	// A version is its position in 8 bytes, the length of its reference in 1, and the reference.
	versionHeaderBytes = 9
)

// memtable is a hash index of the versions in a part of the value log. It has no pointer per key, so
// the garbage collector scans little of it. Keys, versions and elements of keyOffsets never change, so
// slices of them stay valid without the mutex.
type memtable struct {
	// logStart is the offset of the first frame that it indexes.
	logStart int64
	// maxPosition is the highest position of any version.
	maxPosition atomic.Uint64

	// expectedBytes and expectedSlotCount are the final sizes of data and of slots in the previous memtable.
	expectedBytes, expectedSlotCount int

	mutex sync.RWMutex
	// logEnd follows the last frame, and progress is the last progress record before it.
	logEnd   int64
	progress []byte
	// data holds the keys and the versions.
	data []byte
	// keyOffsets holds the offset of each key's header, in the order of insertion.
	keyOffsets []uint32
	// lists holds the offsets of the versions of each key that has several, in ascending order of position.
	lists [][]uint32
	// slots is an open-addressing table. A slot is 0, or 32 bits of a key's hash above 1 + the key's offset.
	slots []uint64
	// unsortedLists names the lists that addVersion has left out of order.
	unsortedLists []unsortedList
	// pending holds the buffers of addFrame.
	pending [prefetchCount]pendingVersion

	order keyOrder
}

// getStoredKey returns the key whose header is at keyOffset of a memtable's data.
func getStoredKey(data []byte, keyOffset uint32) []byte {
	start := keyOffset + keyHeaderBytes
	end := start + binary.LittleEndian.Uint32(data[keyOffset+keyLengthOffset:])
	return data[start:end:end]
}

// prefetchKey loads the cache lines of a typical key and its first version, and returns a number to keep alive.
// The caller holds the memtable's mutex, since writes change the headers of keys.
func prefetchKey(data []byte, keyOffset uint32) byte {
	return data[keyOffset] + data[min(int(keyOffset)+typicalEntryBytes, len(data)-1)]
}

// newMemtable returns an empty index of the log from logStart on, where progress is the last progress record.
func newMemtable(logStart int64, progress []byte) *memtable {
	return &memtable{logStart: logStart, logEnd: logStart, progress: progress, slots: make([]uint64, minSlotCount)}
}

// newSuccessor returns the memtable that follows m, which gets no more writes.
func (m *memtable) newSuccessor() *memtable {
	next := newMemtable(m.logEnd, m.progress)
	next.expectedBytes, next.expectedSlotCount = len(m.data), len(m.slots)
	return next
}

// getCharge returns the size that limits a memtable. It counts the log too, which a start reads again.
func (m *memtable) getCharge() int64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return int64(len(m.data)+keyOverheadBytes*len(m.keyOffsets)) + (m.logEnd-m.logStart+7)/8
}

// findSlot returns the slot of key, which is 0 if the key is absent.
func (m *memtable) findSlot(key []byte, hash uint64) *uint64 {
	mask := uint64(len(m.slots) - 1)
	for index := hash >> 32; ; index++ {
		slot := &m.slots[index&mask]
		if *slot == 0 || *slot>>32 == hash>>32 && bytes.Equal(getStoredKey(m.data, uint32(*slot)-1), key) {
			return slot
		}
	}
}

// prefetchKeys loads the slots of at most prefetchCount hashes, and what they point to, into the processor's cache.
// The loads of one loop do not depend on each other, so their cache misses overlap. The caller holds the mutex.
func (m *memtable) prefetchKeys(hashes []uint64) {
	mask, sum := uint64(len(m.slots)-1), uint64(0)
	for _, hash := range hashes {
		sum += m.slots[hash>>32&mask]
	}
	runtime.KeepAlive(sum)
	keyOffsets := make([]uint32, 0, prefetchCount)
	for _, hash := range hashes {
		for index := hash >> 32; m.slots[index&mask] != 0; index++ {
			if slot := m.slots[index&mask]; slot>>32 == hash>>32 {
				keyOffsets = append(keyOffsets, uint32(slot)-1)
				break
			}
		}
	}
	m.prefetchVersions(keyOffsets)
}

// prefetchVersions loads keys, their newest versions and the headers of their lists. The caller holds the mutex.
func (m *memtable) prefetchVersions(keyOffsets []uint32) {
	sum := 0
	for _, keyOffset := range keyOffsets {
		sum += int(prefetchKey(m.data, keyOffset))
	}
	for _, keyOffset := range keyOffsets {
		header := m.data[keyOffset:]
		if listNumber := binary.LittleEndian.Uint32(header[listNumberOffset:]); listNumber != 0 {
			sum += int(m.data[binary.LittleEndian.Uint32(header)]) + len(m.lists[listNumber-1])
		}
	}
	runtime.KeepAlive(sum)
}

// computeGrownLength doubles length. Once that shows the collection to be busy, it saves the remaining steps to expectedLength.
func computeGrownLength(length, expectedLength int) int {
	if length >= expectedLength/16 {
		return max(2*length, expectedLength)
	}
	return 2 * length
}

func (m *memtable) growSlots() {
	slots := make([]uint64, computeGrownLength(len(m.slots), m.expectedSlotCount))
	mask := uint64(len(slots) - 1)
	for _, slot := range m.slots {
		if index := slot >> 32; slot != 0 {
			for slots[index&mask] != 0 {
				index++
			}
			slots[index&mask] = slot
		}
	}
	m.slots = slots
}

// addVersion replaces any version at the same position. The caller holds the mutex until it has called sortLists.
func (m *memtable) addVersion(key []byte, hash, position uint64, reference []byte) {
	if 2*len(m.keyOffsets) >= len(m.slots) {
		m.growSlots()
	}
	// Doubling copies less than append does at this size.
	if cap(m.data)-len(m.data) < keyHeaderBytes+versionHeaderBytes+len(reference)+len(key) {
		m.data = append(make([]byte, 0, computeGrownLength(len(m.data), m.expectedBytes*17/16)), m.data...)
	}
	if position > m.maxPosition.Load() {
		m.maxPosition.Store(position)
	}
	slot := m.findSlot(key, hash)
	if *slot == 0 {
		keyOffset := uint32(len(m.data))
		m.keyOffsets, *slot = append(m.keyOffsets, keyOffset), hash>>32<<32|uint64(keyOffset+1)
		for _, field := range [...]uint32{keyOffset + keyHeaderBytes + uint32(len(key)), 0, uint32(len(key))} {
			m.data = binary.LittleEndian.AppendUint32(m.data, field)
		}
		m.data = append(m.data, key...)
		m.appendVersion(position, reference)
		return
	}
	version := m.appendVersion(position, reference)
	header := m.data[uint32(*slot)-1:]
	newest, listNumber := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[listNumberOffset:])
	if listNumber == 0 {
		m.lists = append(m.lists, append(make([]uint32, 0, 4), newest))
		listNumber = uint32(len(m.lists))
		binary.LittleEndian.PutUint32(header[listNumberOffset:], listNumber)
	}
	list, newestPosition := m.lists[listNumber-1], m.getPosition(newest)
	if position >= newestPosition {
		binary.LittleEndian.PutUint32(header, version)
	}
	if position == newestPosition && list[len(list)-1] == newest {
		list = list[:len(list)-1]
	} else if position <= newestPosition {
		m.unsortedLists = append(m.unsortedLists, unsortedList{listNumber - 1, uint32(len(list))})
	}
	m.lists[listNumber-1] = append(list, version)
}

func (m *memtable) appendVersion(position uint64, reference []byte) (version uint32) {
	version = uint32(len(m.data))
	m.data = append(append(binary.LittleEndian.AppendUint64(m.data, position), byte(len(reference))), reference...)
	return version
}

// unsortedList says that at most the first sortedCount versions of a list are in order.
type unsortedList struct{ index, sortedCount uint32 }

// sortLists has work only after a state transfer, which writes positions in descending order or again.
func (m *memtable) sortLists() {
	slices.SortFunc(m.unsortedLists, func(a, b unsortedList) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.sortedCount, b.sortedCount))
	})
	for _, unsorted := range slices.CompactFunc(m.unsortedLists, func(a, b unsortedList) bool { return a.index == b.index }) {
		list := m.lists[unsorted.index]
		m.lists[unsorted.index] = m.insertVersions(list[:unsorted.sortedCount], slices.Clone(list[unsorted.sortedCount:]))
	}
	m.unsortedLists = m.unsortedLists[:0]
}

// insertVersions merges added into the sorted list. It moves each element of list once, and reads few of their positions.
func (m *memtable) insertVersions(list, added []uint32) []uint32 {
	comparePositions := func(a, b uint32) int { return cmp.Compare(m.getPosition(a), m.getPosition(b)) }
	// Of two versions at one position, the later write comes first and stays.
	slices.SortFunc(added, func(a, b uint32) int { return cmp.Or(comparePositions(a, b), cmp.Compare(b, a)) })
	added = slices.CompactFunc(added, func(a, b uint32) bool { return comparePositions(a, b) == 0 })
	added = slices.DeleteFunc(added, func(version uint32) bool {
		index, isReplacement := slices.BinarySearchFunc(list, version, comparePositions)
		if isReplacement {
			list[index] = version
		}
		return isReplacement
	})
	end := len(list)
	list = append(list, added...)
	for count, version := range slices.Backward(added) {
		start, _ := slices.BinarySearchFunc(list[:end], version, comparePositions)
		copy(list[start+count+1:], list[start:end])
		list[start+count], end = version, start
	}
	return list
}

func (m *memtable) getPosition(version uint32) uint64 {
	return binary.LittleEndian.Uint64(m.data[version:])
}

func (m *memtable) getVersion(version uint32) indexedVersion {
	start := version + versionHeaderBytes
	return indexedVersion{m.getPosition(version), m.data[start : start+uint32(m.data[start-1])]}
}

// findVersionOfKey returns the key's newest version at or before maxPosition, and how many versions precede that.
// olderCountHint is the likely value of the latter.
func (m *memtable) findVersionOfKey(keyOffset uint32, maxPosition uint64, olderCountHint int) (version indexedVersion, olderCount int) {
	header := m.data[keyOffset:]
	listNumber := binary.LittleEndian.Uint32(header[listNumberOffset:])
	if version = m.getVersion(binary.LittleEndian.Uint32(header)); version.position <= maxPosition {
		return version, int(min(listNumber, 1)) * unknownCount
	}
	if listNumber == 0 {
		return indexedVersion{}, 0
	}
	list, count := m.lists[listNumber-1], olderCountHint+1
	if count < 1 || count >= len(list) || m.getPosition(list[count]) != maxPosition+1 {
		count = sort.Search(len(list), func(index int) bool { return m.getPosition(list[index]) > maxPosition })
	}
	if count == 0 {
		return indexedVersion{}, 0
	}
	return m.getVersion(list[count-1]), count - 1
}

// unknownCount stands for a number of older versions that was not worth a cache miss.
const unknownCount = -1

// findVersions gives each lookup its newest version at or before maxPosition, unless it has a newer one already.
// hashes is aligned with lookups.
func (m *memtable) findVersions(lookups []*lookup, hashes []uint64, maxPosition uint64) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if len(hashes) > 1 {
		m.prefetchKeys(hashes)
	}
	for _, l := range lookups {
		if slot := *m.findSlot(l.key, l.hash); slot != 0 {
			version, _ := m.findVersionOfKey(uint32(slot)-1, maxPosition, unknownCount)
			if version.isFound() && !l.version.hides(version.position) {
				l.version = version
			}
		}
	}
}

// pendingVersion is a version that addFrame has decoded, with its qualified key.
type pendingVersion struct {
	key []byte
	indexedVersion
}

// addFrame indexes a frame of the value log, whose payload begins at payloadOffset.
func (m *memtable) addFrame(payloadOffset int64, payload []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logEnd = payloadOffset + int64(len(payload))
	pendingCount := 0
	err := visitLogEntries(payload, func(entry *logEntry) error {
		if Namespace(entry.Namespace) == namespaceProgress {
			m.progress = bytes.Clone(entry.Data)
			return nil
		}
		pending := &m.pending[pendingCount]
		pending.key, pending.position = appendQualifiedKey(pending.key[:0], Namespace(entry.Namespace), entry.Key), entry.Position
		pending.reference = entry.appendReference(pending.reference[:0], payloadOffset, payload)
		if pendingCount++; pendingCount == len(m.pending) {
			m.addVersions(m.pending[:])
			pendingCount = 0
		}
		return nil
	})
	m.addVersions(m.pending[:pendingCount])
	m.sortLists()
	return err
}

func (m *memtable) addVersions(versions []pendingVersion) {
	hashes := make([]uint64, len(versions), prefetchCount)
	for index := range versions {
		hashes[index] = hashKey(versions[index].key)
	}
	m.prefetchKeys(hashes)
	for index, version := range versions {
		m.addVersion(version.key, hashes[index], version.position, version.reference)
	}
}
