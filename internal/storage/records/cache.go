package records

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
)

const (
	// The ring starts at minRingBytes, and grows fourfold whenever it is full.
	minRingBytes        = 8 << 10
	maxCachedEntryBytes = 2 << 10
	// ringBytesPerSlot is about half the size of a small entry.
	ringBytesPerSlot = 32
	slotsPerBucket   = 4
	// An entry is the collection, the log end and the position in 8 bytes each, the lengths of the key and of
	// the reference in 2 bytes each, the key and the reference.
	cacheHeaderBytes = 28
	cacheTagBits     = 16
)

// cachedVersion is the newest version of a key in the genesis and in the runs through logEnd.
type cachedVersion struct {
	indexedVersion
	logEnd int64
}

// uncachedVersion covers no run, and not the genesis.
var uncachedVersion = cachedVersion{logEnd: -1}

// versionCache holds the results of recent reads of tables. Tables never change, so a write does not
// touch the cache: a read consults the memtables first, and the runs that are newer than an entry.
// It appends entries to a ring, where they overwrite the oldest ones.
type versionCache struct {
	maxRingBytes int

	mutex sync.Mutex
	// The length of ring is a power of two. The next entry goes to offset head, modulo that length.
	ring []byte
	head uint64
	// A slot holds an entry's offset above cacheTagBits of its hash.
	slots []uint64
}

func (c *versionCache) getBucket(hash uint64) []uint64 {
	return c.slots[(hash>>32*slotsPerBucket)&uint64(len(c.slots)-1):][:slotsPerBucket]
}

// prefetchEntries is memtable.prefetchKeys for the cache.
func (c *versionCache) prefetchEntries(collection uint64, lookups []*lookup) {
	var sum uint64
	for _, l := range lookups {
		sum += c.getBucket(l.hash ^ collection)[0]
	}
	offsets := make([]uint64, 0, prefetchCount*slotsPerBucket)
	for _, l := range lookups {
		for _, slot := range c.getBucket(l.hash ^ collection) {
			if uint16(slot) == uint16(l.hash^collection) {
				offsets = append(offsets, slot>>cacheTagBits)
			}
		}
	}
	mask := uint64(len(c.ring) - 1)
	for _, offset := range offsets {
		sum += uint64(c.ring[offset&mask] + c.ring[(offset+typicalEntryBytes)&mask])
	}
	runtime.KeepAlive(sum)
}

// findVersions sets the cached version of each lookup, and clears its stored one.
func (c *versionCache) findVersions(collection uint64, lookups []*lookup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ring == nil {
		c.allocateEntry(0, c.maxRingBytes)
	}
	c.prefetchEntries(collection, lookups)
	for _, l := range lookups {
		l.cached, l.stored = c.findVersion(collection, l.key, l.hash^collection, &l.buffer), indexedVersion{}
	}
}

// findVersion copies the reference of a cached version to *buffer.
func (c *versionCache) findVersion(collection uint64, key []byte, hash uint64, buffer *[]byte) (version cachedVersion) {
	for _, slot := range c.getBucket(hash) {
		offset := slot >> cacheTagBits
		if uint16(slot) != uint16(hash) || c.head-offset > uint64(len(c.ring)) {
			continue
		}
		entry := c.ring[offset&uint64(len(c.ring)-1):]
		keyEnd := cacheHeaderBytes + int(binary.LittleEndian.Uint16(entry[24:]))
		if binary.LittleEndian.Uint64(entry) == collection && bytes.Equal(entry[cacheHeaderBytes:keyEnd], key) {
			*buffer = append((*buffer)[:0], entry[keyEnd:][:binary.LittleEndian.Uint16(entry[26:])]...)
			version.logEnd = int64(binary.LittleEndian.Uint64(entry[8:]))
			version.indexedVersion = indexedVersion{binary.LittleEndian.Uint64(entry[16:]), *buffer}
			return version
		}
	}
	return uncachedVersion
}

func canCache(key []byte, referenceBytes int) bool {
	return cacheHeaderBytes+len(key)+referenceBytes <= maxCachedEntryBytes
}

// addVersions caches the results of lookups that have searched the runs through logEnd for the latest position.
func (c *versionCache) addVersions(collection uint64, lookups []*lookup, logEnd int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range lookups {
		c.addVersion(collection, l.key, l.hash^collection, cachedVersion{l.getTableVersion(), logEnd})
	}
}

// refreshVersion replaces the entry of key, if it probably has one.
func (c *versionCache) refreshVersion(collection uint64, key []byte, version cachedVersion) {
	hash := hashKey(key) ^ collection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ring != nil && slices.ContainsFunc(c.getBucket(hash), func(slot uint64) bool { return uint16(slot) == uint16(hash) }) {
		c.addVersion(collection, key, hash, version)
	}
}

func (c *versionCache) addVersion(collection uint64, key []byte, hash uint64, version cachedVersion) {
	if !canCache(key, len(version.reference)) {
		return
	}
	offset := c.allocateEntry(uint64(cacheHeaderBytes+len(key)+len(version.reference)), c.maxRingBytes)
	entry := c.ring[offset&uint64(len(c.ring)-1):]
	binary.LittleEndian.PutUint64(entry, collection)
	binary.LittleEndian.PutUint64(entry[8:], uint64(version.logEnd))
	binary.LittleEndian.PutUint64(entry[16:], version.position)
	binary.LittleEndian.PutUint16(entry[24:], uint16(len(key)))
	binary.LittleEndian.PutUint16(entry[26:], uint16(len(version.reference)))
	copy(entry[cacheHeaderBytes+copy(entry[cacheHeaderBytes:], key):], version.reference)
	// The entry replaces one with the same tag, or else the oldest of its bucket.
	bucket, victim := c.getBucket(hash), 0
	for index, slot := range bucket {
		if uint16(slot) == uint16(hash) {
			victim = index
			break
		}
		if slot < bucket[victim] {
			victim = index
		}
	}
	bucket[victim] = offset<<cacheTagBits | uint64(uint16(hash))
}

// allocateEntry returns the offset of byteCount contiguous bytes of the ring.
func (c *versionCache) allocateEntry(byteCount uint64, maxRingBytes int) uint64 {
	ringBytes := uint64(len(c.ring))
	if remainingBytes := ringBytes - c.head&(ringBytes-1); remainingBytes <= byteCount {
		c.head += remainingBytes
		if grownBytes := max(4*len(c.ring), minRingBytes); grownBytes <= max(maxRingBytes, minRingBytes) {
			// With this head, an empty slot looks like one whose entry is overwritten.
			c.ring, c.slots, c.head = make([]byte, grownBytes), make([]uint64, grownBytes/ringBytesPerSlot), 2*uint64(grownBytes)
		}
	}
	c.head += byteCount
	return c.head - byteCount
}
