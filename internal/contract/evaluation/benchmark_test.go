package evaluation

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/require"
)

// memorySource holds the records of the contract's own collection. The others are empty.
type memorySource map[string][]byte

func (s memorySource) GetRecords(collection string, names []string) (entries []script.Entry, _ error) {
	for _, name := range names {
		data, exists := s[collection+name]
		entries = append(entries, script.Entry{Name: name, Data: data, Exists: exists})
	}
	return entries, nil
}

func (memorySource) ScanRecords(string, string, int) ([]script.Entry, error) { return nil, nil }

// BenchmarkDiscovery times the client's own work for an order of two lots from a set of 10,000.
func BenchmarkDiscovery(b *testing.B) {
	readFile := func(name string) ([]byte, error) {
		return os.ReadFile(filepath.Join("../../../examples/contracts", name))
	}
	source := require.Value(script.Bundle("warehouse.star", require.Value(readFile("warehouse.star")), readFile))
	program, failure := script.Compile("warehouse.star", source, &script.Budget{Steps: script.MaxSteps})
	if failure != nil {
		b.Fatal(failure)
	}
	records, hints := memorySource{}, &Hints{}
	discoverKeys := func(function, arguments string) (*Cache, *Discovery) {
		cache, found := NewCache(records), &Discovery{}
		cache.IsLazy, cache.Hints = true, hints
		calls := []PlannedCall{{Contract: "warehouse", Program: program, Call: script.Call{Collection: "a", Function: function, Arguments: []byte(arguments)}}}
		cache.PrefetchCalls(calls, false)
		cache.DiscoverKeys(found, calls[0], false)
		return cache, found
	}
	for lot := range 10_000 {
		cache, _ := discoverKeys("receive", fmt.Sprintf(`{"product":"flu","lot":"%d","expiry":"%d","doses":10}`, lot, 3000+lot*7919%5000))
		for id, entry := range cache.entries {
			if entry.Exists {
				records[id.name] = entry.Data
			}
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		cache, found := discoverKeys("allocate", `{"product":"flu","order":"1","doses":20}`)
		keys, _ := cache.SelectKeys(found, 4, func(script.Key) bool { return true })
		b.ReportMetric(float64(len(keys)), "keys")
	}
}
