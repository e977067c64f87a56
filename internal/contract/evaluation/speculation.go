package evaluation

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// A speculative run repeats a call without reading anything. For a record that is not cached it substitutes the last one that
// the call has read under the same prefix, which usually leads it to the next keys. Only those keys are used, never its result.
// Such runs let one round trip read many records, and find spare keys. See journal/sorted-sets.md.

const (
	// After eagerMissCount round trips, a prefetch without a gain doubles the round trips until the next one.
	eagerMissCount = 6
	// maxTransactionPasses bounds the round trips that the calls of a transaction share.
	maxTransactionPasses = 6
	// A prefetch looks ahead by prefetchFactor times the uses of discovered keys so far, and minPrefetchUses more.
	prefetchFactor, minPrefetchUses = 16, 256
	// maxSpeculatedBytes is the size of a cache from which nothing more is read speculatively, beyond twice the records that the calls have used.
	maxSpeculatedBytes = contract.MaxLoadedBytes / 4
	maxLookaheadSteps  = 250_000
)

var errSpeculationEnded = errors.New("the speculative run has reached its limit")

// sampleID identifies records that probably resemble each other.
type sampleID struct {
	prefixIndex int
	isSetPage   bool
}

// prefetcher is what the actual run of a call has read.
type prefetcher struct {
	samples map[sampleID]Record
	// useCount counts the uses of discovered keys, and missCount those that took a round trip.
	useCount, missCount, nextPrefetchMissCount int
}

// prefetchRecords may read only some of keys.
func (c *Cache) prefetchRecords(keys []script.Key) {
	c.fetchRecords(keys[:min(len(keys), ledger.MaxKeysPerTransaction)], min(maxSpeculatedBytes+2*c.usedBytes, maxCachedBytes/2))
}

// PrefetchCalls reads the static records of a transaction's calls, together with the first ones that they probably discover.
// For several calls it reads, in a few round trips, what they would each read in a few.
func (c *Cache) PrefetchCalls(calls []PlannedCall, mustRun bool) {
	var runners []*runner
	var callIndexes []int
	for index, planned := range calls {
		keys, failure := planned.Program.DeclareKeys(&planned.Call, &script.Budget{Steps: script.MaxSteps})
		if failure == nil && (mustRun || planned.needsRun()) {
			runners, callIndexes = append(runners, c.newPlannedRunner(planned, keys)), append(callIndexes, index)
		}
	}
	for range maxTransactionPasses {
		var missingKeys []script.Key
		for index, r := range runners {
			missingKeys = append(missingKeys, r.listFirstKeys()...)
			calls[callIndexes[index]].hint = r.hint
		}
		if c.prefetchRecords(mergeKeys(missingKeys)); len(missingKeys) == 0 || len(runners) == 1 {
			break
		}
	}
}

// listFirstKeys returns the keys that the call needs or probably reads, as far as the cache shows, and that are not cached.
func (r *runner) listFirstKeys() (keys []script.Key) {
	firstRun := speculation{maxUseCount: minPrefetchUses, maxSteps: maxLookaheadSteps}
	missingKeys := r.speculate(firstRun).missingKeys
	if hintedKeys := r.adoptHint(missingKeys); r.hint != nil {
		missingKeys = slices.Concat(r.speculate(firstRun).missingKeys, hintedKeys)
	}
	for index, record := range r.staticRecords {
		// A call seldom reads the record that names a prefix.
		isPrefix := slices.ContainsFunc(r.input.Prefixes, func(prefix script.Key) bool { return getRecordID(prefix) == getRecordID(record.Key) })
		if _, isCached := r.cache.findRecord(record.Key); !isCached && record.Channel == "" && !r.isAssumedAbsent(index) && (!r.cache.IsLazy || !isPrefix || record.IsWritten) {
			keys = append(keys, record.Key)
		}
	}
	return append(keys, missingKeys...)
}

// newPlannedRunner returns a runner whose runs each take the records of static from c.
func (c *Cache) newPlannedRunner(planned PlannedCall, static []script.Key) *runner {
	records := make([]Record, len(static))
	for index, key := range static {
		records[index] = Record{Key: key, isDeferred: key.Channel == ""}
	}
	return newRunner(map[string]*script.Program{planned.Contract: planned.Program}, planned.Contract, &planned.Call, records, c)
}

// loadRecord serves the actual run.
func (r *runner) loadRecord(key script.Key, prefixIndex int) Record {
	record, isCached := r.cache.findRecord(key)
	if !isCached && !r.isAssumedAbsent(prefixIndex) {
		if r.missCount++; r.missCount >= r.nextPrefetchMissCount {
			run := r.speculate(speculation{maxUseCount: prefetchFactor*r.useCount + minPrefetchUses, maxSteps: script.MaxSteps, substitutesPages: true})
			if r.cache.prefetchRecords(append(run.missingKeys, r.adoptHint(run.missingKeys)...)); len(run.missingKeys) < 2 && r.missCount >= eagerMissCount {
				r.nextPrefetchMissCount = 2 * r.missCount
			}
		}
		record = r.cache.LoadRecords([]script.Key{key})[0]
	}
	r.samples[sampleID{prefixIndex, script.IsSetPageKey(key.Name)}] = record
	r.cache.usedBytes += len(record.Data)
	return record
}

type speculation struct {
	skipCount, maxUseCount, maxSteps int
	// substitutesPages is unset if the run needs the true members of its sorted sets.
	substitutesPages bool
	// overrides replace the cached records.
	overrides []Record
	// changeInput may be nil.
	changeInput func(call *script.Call)
}

type speculativeRun struct {
	skipCount int
	// records holds the static and the discovered records after the run.
	records               []Record
	usedKeys, missingKeys []script.Key
	// coveredCount is the number of members, in each of its sets, for which the run has used keys.
	coveredCount int
	stepCount    int
}

func (r *runner) speculate(s speculation) (run speculativeRun) {
	lookahead, coverage := &script.SetLookahead{IsSpeculative: true, SkipCount: s.skipCount, Pages: r.cache.pages}, memberCoverage{}
	list := r.newRecordList(func(key script.Key, prefixIndex int) Record {
		if index := slices.IndexFunc(s.overrides, func(each Record) bool { return getRecordID(each.Key) == getRecordID(key) }); index >= 0 {
			return s.overrides[index]
		}
		record, isCached := r.cache.findRecord(key)
		isSetPage := script.IsSetPageKey(key.Name)
		if isCached && s.skipCount > 0 && !isSetPage {
			r.samples[sampleID{prefixIndex, isSetPage}] = record // The record of the nearest member is the best sample.
		}
		if isCached || r.isAssumedAbsent(prefixIndex) {
			return record
		}
		if run.missingKeys = append(run.missingKeys, key); isSetPage && !s.substitutesPages {
			return record // An absent page ends the call.
		}
		return r.samples[sampleID{prefixIndex, isSetPage}]
	})
	list.onUse = func(key script.Key) error {
		if !script.IsSetPageKey(key.Name) {
			coverage.recordKeyUse(lookahead.Sets)
		}
		if s.maxUseCount--; s.maxUseCount < 0 {
			return errSpeculationEnded
		}
		return nil
	}
	call := r.input
	if call.Records, call.Lookahead = list, lookahead; s.changeInput != nil {
		s.changeInput(&call)
	}
	budget := script.Budget{Steps: s.maxSteps}
	_, _, _ = r.programs[r.name].Run(&call, &budget)
	return speculativeRun{s.skipCount, list.records, list.discoveredKeys, run.missingKeys, coverage.countMembers(), s.maxSteps - budget.Steps}
}
