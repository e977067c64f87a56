package records

import (
	"bytes"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
)

// recordSet holds the values of a genesis table's entries, by key.
type recordSet map[string][]byte

// visitEntries visits the entries in ascending order, until visit fails.
func (s recordSet) visitEntries(visit func(*kv.Entry) error) error {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if err := visit(&kv.Entry{Key: []byte(key), Value: s[key]}); err != nil {
			return err
		}
	}
	return nil
}

// mergeRecords returns the unverified union of the untrusted copies of a table. It takes at most MaxTableBytes from each.
func mergeRecords(copies [][]byte) recordSet {
	const entryOverheadBytes = 24
	merged := recordSet{}
	for _, content := range copies {
		byteCount := 0
		// A damaged copy contributes the entries before its damage.
		_ = visitTable(newMemorySource(kindGenesis, content), kindGenesis, func(entry *kv.Entry) error {
			if byteCount += len(entry.Key) + len(entry.Value) + entryOverheadBytes; byteCount > MaxTableBytes {
				return errOtherRecords
			}
			if _, isMerged := merged[string(entry.Key)]; !isMerged {
				merged[string(entry.Key)] = bytes.Clone(entry.Value)
			}
			return nil
		})
	}
	return merged
}
