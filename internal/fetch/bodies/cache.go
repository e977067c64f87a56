package bodies

import "pinegate.example/cordon/internal/ledger"

const (
	// maxCachedBytes bounds the caches of all collections. Each batch counts as its size and batchOverheadBytes.
	maxCachedBytes     = 64 << 20
	batchOverheadBytes = 512
)

// CacheUsage is the size of an orderer's caches. The zero value is empty.
type CacheUsage struct{ byteCount int }

// Cache keeps the batches that are pushed to a voter while it catches up, so that it need not fetch them with their blocks.
type Cache struct {
	usage         *CacheUsage
	batchByDigest map[ledger.Hash]*ledger.Batch
	byteCount     int
}

func (c *Cache) addBytes(byteCount int) {
	c.byteCount += byteCount
	c.usage.byteCount += byteCount
}

// CacheBatches keeps those of batches for which there is room.
func (c *Cache) CacheBatches(batches []*ledger.Batch) {
	for _, batch := range batches {
		if c.usage.byteCount >= maxCachedBytes || c.batchByDigest[batch.Digest] != nil {
			continue
		}
		if c.batchByDigest == nil {
			c.batchByDigest = map[ledger.Hash]*ledger.Batch{}
		}
		c.batchByDigest[batch.Digest] = batch
		c.addBytes(batch.ByteCount + batchOverheadBytes)
	}
}

// EvictBatches takes the batches of a committed block.
func (c *Cache) EvictBatches(batches []*ledger.Batch) {
	for _, batch := range batches {
		if c.batchByDigest[batch.Digest] != nil {
			delete(c.batchByDigest, batch.Digest)
			c.addBytes(-batch.ByteCount - batchOverheadBytes)
		}
	}
}

// ClearCache runs when the voter has caught up.
func (c *Cache) ClearCache() {
	c.addBytes(-c.byteCount)
	c.batchByDigest = nil
}
