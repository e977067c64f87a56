package records

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Under the race detector this also fails if the sort, which holds no mutex, reads a header that the writes change.
func TestKeysAreSortedDuringOverwrites(t *testing.T) {
	store := NewStore(memorykv.New())
	writeKeys := func(position uint64, keyCount int) {
		writes := make([]*wire.RecordWrite, keyCount)
		for index := range writes {
			writes[index] = &wire.RecordWrite{Key: fmt.Append(nil, index), Position: position}
		}
		putWrites(t, store, testCollection, position, writes...)
	}
	for round := 1; round <= 20; round++ {
		keyCount := 50 * round
		writeKeys(uint64(2*round), keyCount)
		active := store.findCollection(testCollection).view.Load().memtables[0]
		var sorted sortedKeys
		var sorter sync.WaitGroup
		sorter.Go(func() { sorted = active.sortKeys() })
		for range 3 {
			writeKeys(uint64(2*round+1), keyCount)
		}
		sorter.Wait()
		compareKeys := func(a, b uint32) int { return bytes.Compare(sorted.getKey(a), sorted.getKey(b)) }
		if len(sorted.keyOffsets) < keyCount || !slices.IsSortedFunc(sorted.keyOffsets, compareKeys) {
			t.Fatalf("round %d: got %d keys, expected at least %d in order", round, len(sorted.keyOffsets), keyCount)
		}
	}
}
