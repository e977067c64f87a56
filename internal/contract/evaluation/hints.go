package evaluation

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"pinegate.example/cordon/internal/contract/script"
)

const (
	maxHintCount = 256
	// A hint fits in the first request for a collection, beside the static keys, and in one page of its answer.
	maxHintedKeys, maxHintedBytes = maxGetKeys - 32, 128 << 10
	maxHintedInnerPages           = 16
)

// Hints holds what the earlier discoveries have learned about each function and sorted set, so that the next one takes one round trip.
// It holds no value of a record, and a wrong hint costs only a round trip or an attempt. The zero value is empty. It is safe for concurrent use.
type Hints struct {
	mutex sync.Mutex
	byID  map[hintID]*hint
}

type hintID struct {
	contract, function string
	root               recordID
}

// hint is immutable.
type hint struct {
	// keys are those that the next discovery probably reads.
	keys []script.Key
	// hasRecords says, by Record.prefixIndex, whether any read has found a record. A lazy discovery assumes that the others,
	// such as recalls or the guard against a repeated order, are still absent.
	hasRecords map[int]bool
	// removedCount has determined the width of the last lookahead.
	removedCount int
}

func (h *Hints) findHint(id hintID) *hint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.byID[id]
}

func (h *Hints) setHint(id hintID, value *hint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byID == nil || h.byID[id] == nil && len(h.byID) == maxHintCount {
		h.byID = map[hintID]*hint{}
	}
	h.byID[id] = value
}

// adoptHint sets r.hint if one of keys is the root of a set with a hint. It then returns the hinted keys that the call may read.
func (r *runner) adoptHint(keys []script.Key) []script.Key {
	if r.hint != nil || r.cache.Hints == nil || !r.programs[r.name].UsesSortedSets() {
		return nil
	}
	for _, root := range keys {
		if r.hint = r.cache.Hints.findHint(hintID{r.name, r.input.Function, getRecordID(root)}); r.hint != nil {
			return slices.DeleteFunc(slices.Clone(r.hint.keys), func(key script.Key) bool {
				return !slices.ContainsFunc(r.input.Prefixes, func(prefix script.Key) bool {
					return prefix.Collection == key.Collection && strings.HasPrefix(key.Name, prefix.Name)
				})
			})
		}
	}
	return nil
}

// isAssumedAbsent reports whether a record that is not cached need not be read.
func (r *runner) isAssumedAbsent(prefixIndex int) bool {
	if r.hint == nil || !r.cache.IsLazy {
		return false
	}
	hasRecords, wasRead := r.hint.hasRecords[prefixIndex]
	return wasRead && !hasRecords
}

// saveHint takes the set that the call has opened first, the pages that the next call probably reads, and the records of all runs.
func (r *runner) saveHint(set *script.SetUsage, nextPages []script.Key, records []Record, removedCount int) {
	if r.cache.Hints == nil {
		return
	}
	id := hintID{r.name, r.input.Function, getRecordID(set.Root)}
	next, previous := &hint{hasRecords: map[int]bool{}, removedCount: removedCount}, r.cache.Hints.findHint(id)
	var innerPages []script.Key
	if previous != nil {
		maps.Copy(next.hasRecords, previous.hasRecords)
		innerPages = slices.Clone(previous.keys)
	}
	for _, record := range records {
		if stored, isCached := r.cache.findRecord(record.Key); isCached && record.isRead {
			// The set may be empty, but is never assumed so.
			next.hasRecords[record.prefixIndex] = next.hasRecords[record.prefixIndex] || stored.Exists || getRecordID(record.Key) == id.root
			innerPages = append(innerPages, record.Key)
		}
	}
	// A call for another member passes through other inner pages, which seldom change.
	innerPages = mergeKeys(slices.DeleteFunc(innerPages, func(key script.Key) bool {
		record, _ := r.cache.findRecord(key)
		return !script.IsSetPageKey(key.Name) || !script.IsInnerSetPage(record.Data)
	}))
	keyCounts, byteCount := map[string]int{}, 0
	addKey := func(key script.Key, size int) {
		if keyCounts[key.Collection]++; keyCounts[key.Collection] <= maxHintedKeys && byteCount+len(key.Name)+size <= maxHintedBytes {
			next.keys, byteCount = append(next.keys, key), byteCount+len(key.Name)+size
		}
	}
	for _, page := range mergeKeys(slices.Concat(nextPages, innerPages[max(len(innerPages)-maxHintedInnerPages, 0):])) {
		record, _ := r.cache.findRecord(page)
		addKey(page, len(record.Data))
	}
	for _, record := range records {
		// The next call has other static keys, and uses the same members only if it iterates.
		isDiscovered := getRecordID(record.Key) != getRecordID(r.staticRecords[record.prefixIndex].Key)
		if record.isRead && next.hasRecords[record.prefixIndex] && isDiscovered && set.VisitedCount > 0 && !script.IsSetPageKey(record.Name) {
			addKey(record.Key, len(record.Data))
		}
	}
	r.cache.Hints.setHint(id, next)
}
