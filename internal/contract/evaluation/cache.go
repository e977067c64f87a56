package evaluation

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxCachedBytes bounds what the calls of one discovery read. Discovery functions also fail once the whole cache exceeds it.
	maxCachedBytes = 4 * contract.MaxLoadedBytes
	// A request has up to maxGetKeys. A collection gets several at once while the mean record has at most maxSmallRecordBytes.
	maxGetKeys, maxConcurrentRequests, maxSmallRecordBytes = 256, 4, 4 << 10

	noByteLimit = math.MaxInt
)

// ErrTooManyBytes is a value of Cache.Err.
var ErrTooManyBytes = fmt.Errorf("the discovery of the call's keys reads more than %d bytes", maxCachedBytes)

type recordID struct{ collection, name string }

func getRecordID(key script.Key) recordID { return recordID{key.Collection, key.Name} }

// Cache is a script.RecordReader that reads each record from its source once. It is not safe for concurrent use, but the source must be.
// The source may return the entries of a get in any order.
type Cache struct {
	// Err is the first error of the source. A contract's failure after it means nothing.
	Err error
	// WideningFactor multiplies the limit of each scan, up to a quarter of a transaction's keys, and the lookahead in sorted sets.
	WideningFactor int
	// IsLazy makes a call read only the records whose values it uses, and estimate the sizes of the others.
	IsLazy bool
	// Hints may be nil.
	Hints *Hints

	source      script.RecordReader
	entries     map[recordID]script.Entry
	cachedBytes int
	// prefetchedBytes is the part of cachedBytes that prefetches and discovery functions have read. usedBytes counts the records that actual runs have loaded.
	prefetchedBytes, usedBytes int
	// isPositioned holds the collections of which the source has answered a get.
	isPositioned map[string]bool
	pages        script.PageCache
}

// NewCache returns an empty cache of source.
func NewCache(source script.RecordReader) *Cache {
	return &Cache{WideningFactor: 1, source: source, entries: map[recordID]script.Entry{}, isPositioned: map[string]bool{}, pages: script.PageCache{}}
}

// SetRecord makes later gets return entry, as after an earlier operation of the transaction.
func (c *Cache) SetRecord(collection string, entry script.Entry) {
	c.entries[recordID{collection, entry.Name}] = entry
}

func (c *Cache) findRecord(key script.Key) (_ Record, isCached bool) {
	entry, isCached := c.entries[getRecordID(key)]
	return Record{Key: key, Data: entry.Data, Exists: entry.Exists}, isCached
}

// addEntries keeps the entries that it has.
func (c *Cache) addEntries(collection string, entries []script.Entry, err error, isPrefetch bool) {
	bytesBefore := c.cachedBytes
	for _, entry := range entries {
		if _, isCached := c.entries[recordID{collection, entry.Name}]; !isCached {
			c.SetRecord(collection, entry)
			c.cachedBytes += len(entry.Name) + len(entry.Data)
		}
	}
	if isPrefetch {
		c.prefetchedBytes += c.cachedBytes - bytesBefore
	}
	if c.Err = cmp.Or(c.Err, err); c.Err == nil && c.cachedBytes-c.prefetchedBytes > maxCachedBytes {
		c.Err = ErrTooManyBytes
	}
}

// fetch is one request to the source.
type fetch struct {
	collection string
	names      []string
	entries    []script.Entry
	err        error
}

// fetchRecords reads those of keys that are not cached, until the cache has maxBytes.
// Unless that is noByteLimit, it is a prefetch, which cannot cause ErrTooManyBytes.
func (c *Cache) fetchRecords(keys []script.Key, maxBytes int) {
	namesByCollection := map[string][]string{}
	for _, key := range mergeKeys(keys) {
		if _, isCached := c.findRecord(key); !isCached {
			namesByCollection[key.Collection] = append(namesByCollection[key.Collection], key.Name)
		}
	}
	for len(namesByCollection) > 0 && c.Err == nil && c.cachedBytes <= maxBytes {
		var fetches []*fetch
		for collection, names := range namesByCollection {
			// The first request selects the collection's position, and shows the size of its records.
			requestCount := 1
			if c.isPositioned[collection] && c.cachedBytes <= len(c.entries)*maxSmallRecordBytes {
				requestCount = maxConcurrentRequests
			}
			count := min(len(names), requestCount*maxGetKeys)
			for part := range slices.Chunk(names[:count], maxGetKeys) {
				fetches = append(fetches, &fetch{collection: collection, names: part})
			}
			if c.isPositioned[collection], namesByCollection[collection] = true, names[count:]; count == len(names) {
				delete(namesByCollection, collection)
			}
		}
		var requests sync.WaitGroup
		for _, f := range fetches {
			requests.Go(func() { f.entries, f.err = c.source.GetRecords(f.collection, f.names) })
		}
		requests.Wait()
		for _, f := range fetches {
			c.addEntries(f.collection, f.entries, f.err, maxBytes != noByteLimit)
		}
	}
}

// getDiscoveryError fails a discovery function that has filled the cache. That leaves Err unset, since its call may still fit.
func (c *Cache) getDiscoveryError() error {
	if c.Err == nil && c.cachedBytes > maxCachedBytes {
		return ErrTooManyBytes
	}
	return c.Err
}

// GetRecords implements script.RecordReader.
func (c *Cache) GetRecords(collection string, names []string) ([]script.Entry, error) {
	keys, entries := make([]script.Key, len(names)), make([]script.Entry, len(names))
	for index, name := range names {
		keys[index] = script.Key{Collection: collection, Name: name}
	}
	c.fetchRecords(keys, maxCachedBytes)
	for index, name := range names {
		entries[index] = c.entries[recordID{collection, name}]
	}
	return entries, c.getDiscoveryError()
}

// ScanRecords implements script.RecordReader.
func (c *Cache) ScanRecords(collection, prefix string, limit int) (entries []script.Entry, err error) {
	if c.getDiscoveryError() == nil {
		entries, err = c.source.ScanRecords(collection, prefix, max(limit, min(limit*c.WideningFactor, ledger.MaxKeysPerTransaction/4)))
		c.addEntries(collection, entries, err, true)
	}
	return entries, c.getDiscoveryError()
}

// LoadRecords returns the records of keys. That of a message is absent.
func (c *Cache) LoadRecords(keys []script.Key) []Record {
	c.fetchRecords(keys, noByteLimit)
	return c.listCachedRecords(keys)
}

// listCachedRecords returns an absent record for a key that is not cached.
func (c *Cache) listCachedRecords(keys []script.Key) []Record {
	records := make([]Record, len(keys))
	for index, key := range keys {
		if records[index].Key = key; key.Channel == "" {
			entry := c.entries[recordID{key.Collection, key.Name}]
			records[index].Data, records[index].Exists = entry.Data, entry.Exists
		}
	}
	return records
}

// mergeKeys lists each record that is no message's once, as written if any of its keys is.
func mergeKeys(keys []script.Key) []script.Key {
	indexes, merged := make(map[recordID]int, len(keys)), make([]script.Key, 0, len(keys))
	for _, key := range keys {
		id := recordID{key.Collection, key.Name}
		if key.Channel != "" {
			continue
		} else if index, isListed := indexes[id]; isListed {
			merged[index].IsWritten = merged[index].IsWritten || key.IsWritten
		} else {
			indexes[id], merged = len(merged), append(merged, key)
		}
	}
	return merged
}
