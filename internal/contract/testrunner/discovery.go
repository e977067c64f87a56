package testrunner

import (
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// runDiscovery runs the discovery function of the call, if it permits prefixes and has one.
func (r *callRecords) runDiscovery() error {
	if !r.call.HasPrefixes || !r.fixture.program.HasDiscovery(r.call.Function) {
		return nil
	}
	keys, failure := r.fixture.program.DiscoverKeys(new(*r.call), r)
	if failure != nil {
		return failure
	}
	// A client also runs the calls of a contract with sorted sets, and so finds the keys that the function omits.
	if r.fixture.program.UsesSortedSets() {
		return nil
	}
	r.isWrittenByDiscovered = map[recordKey]bool{}
	for _, key := range keys {
		id := recordKey{collection: key.Collection, name: key.Name}
		r.isWrittenByDiscovered[id] = r.isWrittenByDiscovered[id] || key.IsWritten
	}
	return nil
}

// BindDiscoveredKey fails if the discovery function has missed key. A ledger would hide that defect behind a slow retry.
func (r *callRecords) BindDiscoveredKey(key script.Key, _ int) (int, error) {
	id := recordKey{collection: key.Collection, name: key.Name}
	if isWritten, isListed := r.isWrittenByDiscovered[id]; r.isWrittenByDiscovered != nil && (!isListed || key.IsWritten && !isWritten) {
		return 0, fmt.Errorf("%s_discover does not return this use of the key %q", r.call.Function, key.Name)
	}
	if index := slices.Index(r.keys, id); index >= 0 {
		return index, nil
	}
	if len(r.keys) == ledger.MaxKeysPerTransaction {
		return 0, fmt.Errorf("more than %d distinct keys", ledger.MaxKeysPerTransaction)
	}
	if text, exists := r.stored[id]; exists {
		r.declared[id] = text
	}
	r.keys, r.isWritten = append(r.keys, id), append(r.isWritten, false)
	return len(r.keys) - 1, nil
}

// GetRecords implements script.RecordReader.
func (r *callRecords) GetRecords(collection string, names []string) (entries []script.Entry, _ error) {
	for _, name := range names {
		text, exists := r.stored[recordKey{collection: collection, name: name}]
		entries = append(entries, script.Entry{Name: name, Data: []byte(text), Exists: exists})
	}
	return entries, nil
}

// ScanRecords implements script.RecordReader.
func (r *callRecords) ScanRecords(collection, prefix string, limit int) ([]script.Entry, error) {
	var names []string
	for key := range r.stored {
		if key.collection == collection && key.channel == "" && strings.HasPrefix(key.name, prefix) {
			names = append(names, key.name)
		}
	}
	slices.Sort(names)
	return r.GetRecords(collection, names[:min(len(names), limit)])
}
