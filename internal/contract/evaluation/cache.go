package evaluation

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxCachedBytes bounds what one discovery reads. It leaves room for scans beyond the records of the transaction.
	maxCachedBytes = 4 * contract.MaxLoadedBytes
	// A request has up to maxGetKeys. A collection gets several at once while the mean record has at most maxSmallRecordBytes.
	maxGetKeys, maxConcurrentRequests, maxSmallRecordBytes = 256, 4, 4 << 10
)

type recordID struct{ collection, name string }

// Cache is a script.RecordReader that reads each record from its source once. It is not safe for concurrent use, but the source must be.
type Cache struct {
	// Err is the first error of the source. A contract's failure after it means nothing.
	Err error
	// WideningFactor multiplies the limit of each scan, up to a quarter of a transaction's keys, and the lookahead in sorted sets.
	WideningFactor int

	source      script.RecordReader
	entries     map[recordID]script.Entry
	cachedBytes int
	// isPositioned holds the collections of which the source has answered a get.
	isPositioned map[string]bool
}

// NewCache returns an empty cache of source.
func NewCache(source script.RecordReader) *Cache {
	return &Cache{WideningFactor: 1, source: source, entries: map[recordID]script.Entry{}, isPositioned: map[string]bool{}}
}

// SetRecord makes later gets return entry, as after an earlier operation of the transaction.
func (c *Cache) SetRecord(collection string, entry script.Entry) {
	c.entries[recordID{collection, entry.Name}] = entry
}

// addEntries keeps the entries that it has.
func (c *Cache) addEntries(collection string, entries []script.Entry, err error) {
	for _, entry := range entries {
		if _, isCached := c.entries[recordID{collection, entry.Name}]; !isCached {
			c.SetRecord(collection, entry)
			c.cachedBytes += len(entry.Name) + len(entry.Data)
		}
	}
	if c.Err = cmp.Or(c.Err, err); c.Err == nil && c.cachedBytes > maxCachedBytes {
		c.Err = fmt.Errorf("the discovery of the call's keys reads more than %d bytes", maxCachedBytes)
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
			c.addEntries(f.collection, f.entries, f.err)
		}
	}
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
	return entries, c.Err
}

// ScanRecords implements script.RecordReader.
func (c *Cache) ScanRecords(collection, prefix string, limit int) (entries []script.Entry, err error) {
	if c.Err == nil {
		entries, err = c.source.ScanRecords(collection, prefix, max(limit, min(limit*c.WideningFactor, ledger.MaxKeysPerTransaction/4)))
		c.addEntries(collection, entries, err)
	}
	return entries, c.Err
}

// LoadRecords returns the records of keys. That of a message is absent.
func (c *Cache) LoadRecords(keys []script.Key) []Record {
	c.fetchRecords(keys, maxCachedBytes)
	records := make([]Record, len(keys))
	for index, key := range keys {
		if records[index].Key = key; key.Channel == "" {
			entry := c.entries[recordID{key.Collection, key.Name}]
			records[index].Data, records[index].Exists = entry.Data, entry.Exists
		}
	}
	return records
}

// PrefetchDiscovered runs the discovery function of call, if it has one, and reads the records of its keys.
func (c *Cache) PrefetchDiscovered(program *script.Program, call script.Call) *script.Error {
	if !program.HasDiscovery(call.Function) {
		return nil
	}
	keys, failure := program.DiscoverKeys(&call, c)
	c.LoadRecords(keys)
	return failure
}

// PlannedCall is a call of a transaction, with the name and the program of its contract.
type PlannedCall struct {
	Contract string
	Program  *script.Program
	script.Call
}

// Discovery is what a transaction should list and declare for one call.
type Discovery struct {
	// Keys are distinct. SpareKeys are those that concurrent changes of the call's sorted sets may make it use, the likeliest first.
	Keys, SpareKeys []script.Key
	// StepCount is zero unless the call has run.
	StepCount int
}

// DiscoverKeys returns the keys of a call. Unless mustRun is set or the contract has sorted sets, a
// discovery function that succeeds provides them alone. Otherwise the call runs too, and later reads of c see its writes.
func (c *Cache) DiscoverKeys(planned PlannedCall, mustRun bool) (found Discovery) {
	program, name, call := planned.Program, planned.Contract, planned.Call
	static, failure := program.DeclareKeys(&call, &script.Budget{Steps: script.MaxSteps})
	if failure != nil || !call.HasPrefixes && !mustRun {
		return found
	}
	if call.HasPrefixes && program.HasDiscovery(call.Function) {
		found.Keys, failure = program.DiscoverKeys(&call, c)
	}
	if mustRun || failure != nil || !program.HasDiscovery(call.Function) || program.UsesSortedSets() {
		records := c.LoadRecords(slices.Concat(static, found.Keys))[:len(static)]
		r := newRunner(map[string]*script.Program{name: program}, name, &call, records, c)
		call.Lookahead = &script.SetLookahead{}
		result := r.runCall(&call)
		found.Keys, found.StepCount = append(found.Keys, result.DiscoveredKeys...), result.StepCount
		found.SpareKeys = r.findSpareKeys(call.Lookahead.Sets)
		for _, record := range result.Changed {
			if record.Channel == "" {
				c.SetRecord("", script.Entry{Name: record.Name, Data: record.Data, Exists: record.Exists})
			}
		}
	}
	found.Keys = mergeKeys(found.Keys)
	return found
}

// mergeKeys lists each record that is no message's once, as written if any of its keys is.
func mergeKeys(keys []script.Key) (merged []script.Key) {
	indexes := map[recordID]int{}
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
