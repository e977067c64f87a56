package table

import (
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
}

// NewCache returns an empty cache that grows up to maxBytes.
func NewCache(maxBytes int) *Cache { return &Cache{maxBytes: maxBytes} }

func (c *Cache) addPart(part cachedPart) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts, c.usedBytes = append(c.parts, part), c.usedBytes+part.byteCount
	for c.usedBytes > c.maxBytes {
		c.parts[0].slot.evict()
		c.usedBytes -= c.parts[0].byteCount
		c.parts[0] = cachedPart{}
		c.parts = c.parts[1:]
	}
}

// cacheSlot holds one immutable part of a table, or nil.
type cacheSlot[T any] struct{ atomic.Pointer[T] }

func (s *cacheSlot[T]) evict() { s.Store(nil) }

func (s *cacheSlot[T]) fill(cache *Cache, part *T, byteCount int) {
	if s.CompareAndSwap(nil, part) {
		cache.addPart(cachedPart{s, byteCount})
	}
}
