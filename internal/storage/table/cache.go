package table

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Cache bounds the memory of the index blocks and filter pages of any number of tables. A table
// points to its cached parts directly, so a hit takes no lock. The oldest part is evicted first.
// It is safe for concurrent use.
type Cache struct {
	mutex               sync.Mutex
	maxBytes, usedBytes int
	// parts is in the order of loading.
	parts []cachedPart
}

type cachedPart struct {
	slot      interface{ evict() }
	byteCount int
	owner     *cacheOwner
}

// cacheOwner stands for a table, whose file a cached part must not keep open. The cache's mutex guards it.
type cacheOwner struct{ isReleased bool }

// NewCache returns an empty cache that grows up to maxBytes.
func NewCache(maxBytes int) *Cache { return &Cache{maxBytes: maxBytes} }

// GetUsedBytes returns the size of the cached parts.
func (c *Cache) GetUsedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

func (c *Cache) addPart(part cachedPart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if part.owner.isReleased {
		part.slot.evict()
		return
	}
	c.parts, c.usedBytes = append(c.parts, part), c.usedBytes+part.byteCount
	for c.usedBytes > c.maxBytes {
		c.parts[0].slot.evict()
		c.usedBytes -= c.parts[0].byteCount
		c.parts[0] = cachedPart{}
		c.parts = c.parts[1:]
	}
}

// ReleaseCachedParts frees the memory that the tables of a replaced run have in their Cache. They remain readable, and cache nothing more.
func (r Run) ReleaseCachedParts() {
	if len(r) == 0 {
		return
	}
	c := r[0].cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, t := range r {
		t.cacheOwner.isReleased = true
	}
	c.parts = slices.DeleteFunc(c.parts, func(part cachedPart) bool {
		if part.owner.isReleased {
			part.slot.evict()
			c.usedBytes -= part.byteCount
		}
		return part.owner.isReleased
	})
}

// cacheSlot holds one immutable part of a table, or nil.
type cacheSlot[T any] struct{ atomic.Pointer[T] }

func (s *cacheSlot[T]) evict() { s.Store(nil) }

func (s *cacheSlot[T]) fill(t *Table, part *T, byteCount int) {
	if s.CompareAndSwap(nil, part) {
		t.cache.addPart(cachedPart{s, byteCount, t.cacheOwner})
	}
}
