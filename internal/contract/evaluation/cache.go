package evaluation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// maxCachedBytes bounds what one discovery reads. It leaves room for scans beyond the records of the transaction.
const maxCachedBytes = 4 * contract.MaxLoadedBytes

type recordID struct{ collection, name string }

// Cache is a script.RecordReader that reads each record from its source once. It is not safe for concurrent use.
type Cache struct {
	// Err is the first error of the source. A contract's failure after it means nothing.
	Err error
	// WideningFactor multiplies the limit of each scan, up to a quarter of a transaction's keys, and the lookahead in sorted sets.
	WideningFactor int

	source      script.RecordReader
	entries     map[recordID]script.Entry
	cachedBytes int
}

// NewCache returns an empty cache of source.
func NewCache(source script.RecordReader) *Cache {
	return &Cache{WideningFactor: 1, source: source, entries: map[recordID]script.Entry{}}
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

// GetRecords implements script.RecordReader.
func (c *Cache) GetRecords(collection string, names []string) ([]script.Entry, error) {
	missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isCached := c.entries[recordID{collection, name}]
		return isCached
	})
	for part := range slices.Chunk(missing, maxGetKeys) {
		if c.Err == nil {
			entries, err := c.source.GetRecords(collection, part)
			c.addEntries(collection, entries, err)
		}
	}
	entries := make([]script.Entry, len(names))
	for index, name := range names {
		entries[index] = c.entries[recordID{collection, name}]
	}
	return entries, c.Err
}

// maxGetKeys is the most keys that a Cache requests at once.
const maxGetKeys = 256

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
	namesByCollection := map[string][]string{}
	for _, key := range keys {
		if key.Channel == "" {
			namesByCollection[key.Collection] = append(namesByCollection[key.Collection], key.Name)
		}
	}
	for _, collection := range slices.Sorted(maps.Keys(namesByCollection)) {
		_, _ = c.GetRecords(collection, namesByCollection[collection]) // It sets c.Err.
	}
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

// Discovery is what a transaction should list and declare for one call.
type Discovery struct {
	// Keys are distinct. SpareKeys are those that concurrent changes of the call's sorted sets may make it use, the likeliest first.
	Keys, SpareKeys []script.Key
	// StepCount is zero unless the call has run.
	StepCount int
}

// DiscoverKeys returns the keys of call, in the contract with name. Unless mustRun is set or the contract has sorted sets, a
// discovery function that succeeds provides them alone. Otherwise the call runs too, and later reads of c see its writes.
func (c *Cache) DiscoverKeys(program *script.Program, name string, call script.Call, mustRun bool) (found Discovery) {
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

// mergeKeys lists each record once, as written if any of its keys is.
func mergeKeys(keys []script.Key) (merged []script.Key) {
	indexes := map[recordID]int{}
	for _, key := range keys {
		id := recordID{key.Collection, key.Name}
		if index, isListed := indexes[id]; isListed {
			merged[index].IsWritten = merged[index].IsWritten || key.IsWritten
		} else {
			indexes[id], merged = len(merged), append(merged, key)
		}
	}
	return merged
}
