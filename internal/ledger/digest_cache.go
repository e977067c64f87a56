package ledger

import "sync"

// digestsPerGeneration bounds a digestCache's memory to about 4 MiB.
const digestsPerGeneration = 28_000

// digestCache is a set that keeps at least its last digestsPerGeneration additions. It is safe for concurrent use.
type digestCache struct {
	mutex             sync.Mutex
	current, previous map[Hash]struct{}
}

func (c *digestCache) containsDigest(digest Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCurrent := c.current[digest]
	_, isPrevious := c.previous[digest]
	return isCurrent || isPrevious
}

func (c *digestCache) addDigest(digest Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.current) >= digestsPerGeneration {
		c.current, c.previous = c.previous, c.current
		clear(c.current)
	}
	if c.current == nil {
		c.current = map[Hash]struct{}{}
	}
	c.current[digest] = struct{}{}
}
