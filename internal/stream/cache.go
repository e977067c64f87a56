package stream

// Cache holds consecutive entries of a stream. It is not safe for concurrent use.
type Cache[T any] struct {
	first   uint64
	entries []T
}

// NewCache returns an empty cache whose next entry has the number first.
func NewCache[T any](first uint64) Cache[T] { return Cache[T]{first: first} }

// GetFirst returns the number of the first entry. It equals GetEnd if the cache is empty.
func (c *Cache[T]) GetFirst() uint64 { return c.first }

// GetEnd returns the number of the next entry to be appended.
func (c *Cache[T]) GetEnd() uint64 { return c.first + uint64(len(c.entries)) }

// CountEntries returns the number of entries.
func (c *Cache[T]) CountEntries() int { return len(c.entries) }

// Find returns the entry with the given number, or the zero value.
func (c *Cache[T]) Find(number uint64) (entry T) {
	if number >= c.first && number < c.GetEnd() {
		entry = c.entries[number-c.first]
	}
	return entry
}

// Append adds the entry with the number GetEnd.
func (c *Cache[T]) Append(entry T) { c.entries = append(c.entries, entry) }

// DropFirst removes and returns the first entry. The cache must not be empty.
func (c *Cache[T]) DropFirst() T {
	entry := c.entries[0]
	clear(c.entries[:1])
	c.first, c.entries = c.first+1, c.entries[1:]
	return entry
}

// DropBefore removes the entries before number, and passes each to onDrop. If number is past
// the end, the cache continues from number.
func (c *Cache[T]) DropBefore(number uint64, onDrop func(entry T)) {
	for len(c.entries) > 0 && c.first < number {
		onDrop(c.DropFirst())
	}
	c.first = max(c.first, number)
	if len(c.entries) == 0 {
		c.entries = nil
	}
}

// DropFrom removes the entries from number, which is in GetFirst..GetEnd.
func (c *Cache[T]) DropFrom(number uint64) {
	clear(c.entries[number-c.first:])
	c.entries = c.entries[:number-c.first]
}
