package evaluation

import (
	"cmp"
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
	// maxSpeculatedBytes is the size of a cache from which nothing more is read speculatively.
	maxSpeculatedBytes = contract.MaxLoadedBytes / 4

	// A call gets spare keys for minLookaheadMembers after its own, and for concurrentCallCount times as many as it removes.
	minLookaheadMembers, concurrentCallCount, maxLookaheadMembers = 48, 32, 256
	// minPageMembers is half of what a split leaves in a page of a set.
	minPageMembers    = 16
	maxLookaheadSteps = 250_000
	// maxTotalLookaheadSteps bounds the first runs of one call together.
	maxTotalLookaheadSteps = 2 * script.MaxSteps
	// maxLookaheadPasses bounds the round trips for spare keys.
	maxLookaheadPasses = 3
	// confirmationCount is the number of repeated runs without a new key after which the other runs are not repeated.
	confirmationCount = 3
	// A call gets spare keys for minSparePages pages that are not allocated yet, and one more for each member that it adds.
	minSparePages = 4
	// Spare keys never take a transaction beyond these, so that they cannot cause its refusal.
	maxKeysWithSpares, maxBytesWithSpares = ledger.MaxKeysPerTransaction * 3 / 4, contract.MaxLoadedBytes / 4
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

func (c *Cache) findRecord(key script.Key) (_ Record, isCached bool) {
	entry, isCached := c.entries[recordID{key.Collection, key.Name}]
	return Record{Key: key, Data: entry.Data, Exists: entry.Exists}, isCached
}

// prefetchRecords may read only some of keys.
func (c *Cache) prefetchRecords(keys []script.Key) {
	c.fetchRecords(keys[:min(len(keys), ledger.MaxKeysPerTransaction)], maxSpeculatedBytes)
}

// PrefetchCalls reads, in a few round trips, what the calls of a transaction would each read in a few.
func (c *Cache) PrefetchCalls(calls []PlannedCall, mustRun bool) {
	var runners []*runner
	var staticKeys [][]script.Key
	for _, planned := range calls {
		keys, failure := planned.Program.DeclareKeys(&planned.Call, &script.Budget{Steps: script.MaxSteps})
		if failure == nil && (mustRun || planned.HasPrefixes && (!planned.Program.HasDiscovery(planned.Function) || planned.Program.UsesSortedSets())) {
			runners = append(runners, newRunner(map[string]*script.Program{planned.Contract: planned.Program}, planned.Contract, &planned.Call, nil, c))
			staticKeys = append(staticKeys, keys)
		}
	}
	if len(runners) < 2 {
		return
	}
	missingKeys := slices.Concat(staticKeys...)
	for pass := 0; pass < maxTransactionPasses && len(missingKeys) > 0; pass++ {
		c.prefetchRecords(missingKeys)
		missingKeys = nil
		for index, r := range runners {
			r.staticRecords = c.LoadRecords(staticKeys[index])
			missingKeys = append(missingKeys, r.speculate(speculation{maxUseCount: minPrefetchUses, maxSteps: maxLookaheadSteps}).missingKeys...)
		}
	}
}

// loadRecord serves the actual run.
func (r *runner) loadRecord(key script.Key, prefixIndex int) (Record, error) {
	r.useCount++
	record, isCached := r.cache.findRecord(key)
	if !isCached {
		if r.missCount++; r.missCount >= r.nextPrefetchMissCount {
			run := r.speculate(speculation{maxUseCount: prefetchFactor*r.useCount + minPrefetchUses, maxSteps: script.MaxSteps, substitutesPages: true})
			if r.cache.prefetchRecords(run.missingKeys); len(run.missingKeys) < 2 && r.missCount >= eagerMissCount {
				r.nextPrefetchMissCount = 2 * r.missCount
			}
		}
		record = r.cache.LoadRecords([]script.Key{key})[0]
	}
	r.samples[sampleID{prefixIndex, script.IsSetPageKey(key.Name)}] = record
	return record, r.cache.Err
}

type speculation struct {
	skipCount, maxUseCount, maxSteps int
	// substitutesPages is unset if the run needs the true members of its sorted sets.
	substitutesPages bool
}

type speculativeRun struct {
	skipCount             int
	usedKeys, missingKeys []script.Key
	// coveredCount is the number of members, in each of its sets, for which the run has used keys.
	coveredCount int
	stepCount    int
}

func (r *runner) speculate(s speculation) (run speculativeRun) {
	list := &recordList{programs: r.programs, name: r.name, records: slices.Clone(r.staticRecords)}
	lookahead, coverage := &script.SetLookahead{IsSpeculative: true, SkipCount: s.skipCount}, memberCoverage{}
	list.loadRecord = func(key script.Key, prefixIndex int) (Record, error) {
		record, isCached := r.cache.findRecord(key)
		isSetPage := script.IsSetPageKey(key.Name)
		if !isSetPage {
			coverage.recordKeyUse(lookahead.Sets)
		}
		if !isCached {
			sample := r.samples[sampleID{prefixIndex, isSetPage}]
			record.Data, record.Exists, run.missingKeys = sample.Data, sample.Exists, append(run.missingKeys, key)
		}
		if s.maxUseCount--; s.maxUseCount < 0 || !isCached && isSetPage && !s.substitutesPages {
			return record, errSpeculationEnded
		}
		return record, nil
	}
	call := r.input
	call.Records, call.Lookahead = list, lookahead
	budget := script.Budget{Steps: s.maxSteps}
	_, _, _ = r.programs[r.name].Run(&call, &budget)
	return speculativeRun{s.skipCount, list.discoveredKeys, mergeKeys(run.missingKeys), coverage.countMembers(), s.maxSteps - budget.Steps}
}

// memberCoverage holds, for each set of a run, the values of VisitedCount at which the run has used a key.
type memberCoverage map[*script.SetUsage][]int

func (c memberCoverage) recordKeyUse(sets []*script.SetUsage) {
	for _, set := range sets {
		if counts := c[set]; set.VisitedCount > 0 && (len(counts) == 0 || counts[len(counts)-1] != set.VisitedCount) {
			c[set] = append(counts, set.VisitedCount)
		}
	}
}

// countMembers returns at least one.
func (c memberCoverage) countMembers() (count int) {
	for _, counts := range c {
		count = min(cmp.Or(count, len(counts)), len(counts))
	}
	return max(count, 1)
}

// findSpareKeys takes the sorted sets of the actual run. It returns the pages that concurrent calls may allocate, and the keys
// that the call would use if those had removed the first members.
func (r *runner) findSpareKeys(sets []*script.SetUsage) (keys []script.Key) {
	visitedCount, removedCount := 0, 0
	for _, set := range sets {
		visitedCount, removedCount = max(visitedCount, set.VisitedCount), max(removedCount, set.RemovedCount)
		for offset := range min((minSparePages+set.AddedCount)*r.cache.WideningFactor, maxLookaheadMembers) {
			page := set.Root
			page.Name = script.FormatSetPageKey(page.Name, set.NextPageID+offset)
			keys = append(keys, page)
		}
	}
	if visitedCount == 0 {
		return keys
	}
	width := min((minLookaheadMembers+concurrentCallCount*removedCount)*r.cache.WideningFactor, maxLookaheadMembers)
	for _, run := range r.lookAhead(visitedCount, width) {
		// AddSpareKeys needs the size of each record.
		keys = append(keys, slices.DeleteFunc(run.usedKeys, func(key script.Key) bool {
			_, isCached := r.cache.findRecord(key)
			return !isCached
		})...)
	}
	return mergeKeys(keys)
}

// lookAhead returns runs that begin at the width members after the first one, and after the first visitedCount. The call has
// either passed over those or, if it has copied them to a list, used only the first ones.
func (r *runner) lookAhead(visitedCount, width int) (runs []speculativeRun) {
	maxUseCount := 2*r.useCount + width/minPageMembers
	farthest := r.speculate(speculation{skipCount: visitedCount + width, maxUseCount: maxUseCount, maxSteps: maxLookaheadSteps, substitutesPages: true})
	r.cache.prefetchRecords(slices.DeleteFunc(farthest.missingKeys, func(key script.Key) bool { return !script.IsSetPageKey(key.Name) }))

	speculate := func(skipCount int) speculativeRun {
		return r.speculate(speculation{skipCount: skipCount, maxUseCount: maxUseCount + minPrefetchUses, maxSteps: maxLookaheadSteps})
	}
	for skipCount, stepCount := 1, 0; skipCount < visitedCount+width && stepCount < maxTotalLookaheadSteps; {
		if skipCount > width {
			skipCount = max(skipCount, visitedCount)
		}
		run := speculate(skipCount)
		runs, skipCount, stepCount = append(runs, run), skipCount+run.coveredCount, stepCount+run.stepCount
	}
	// A run may use other keys once it has the true records.
	for range maxLookaheadPasses {
		var missingKeys []script.Key
		for _, run := range runs {
			missingKeys = append(missingKeys, run.missingKeys...)
		}
		r.cache.prefetchRecords(mergeKeys(missingKeys))
		confirmedCount := 0
		for index := range runs {
			run := &runs[index]
			if len(run.missingKeys) == 0 || confirmedCount >= confirmationCount && !script.IsSetPageKey(run.missingKeys[len(run.missingKeys)-1].Name) {
				run.missingKeys = nil
				continue
			}
			repeated := speculate(run.skipCount)
			if run.usedKeys, run.missingKeys = append(run.usedKeys, repeated.usedKeys...), repeated.missingKeys; len(run.missingKeys) == 0 {
				confirmedCount++
			}
		}
	}
	return runs
}

// AddSpareKeys returns the distinct keys, followed by as many of spareKeys as leave the transaction well within its limits.
func (c *Cache) AddSpareKeys(keys, spareKeys []script.Key, staticKeyCount int) []script.Key {
	keys = mergeKeys(keys)
	if len(spareKeys) == 0 {
		return keys
	}
	// The cache holds every record of the transaction that has been read.
	if c.cachedBytes > maxBytesWithSpares {
		spareKeys = slices.DeleteFunc(slices.Clone(spareKeys), func(key script.Key) bool {
			record, _ := c.findRecord(key)
			return len(record.Data) > maxBytesWithSpares/maxKeysWithSpares
		})
	}
	merged := mergeKeys(slices.Concat(keys, spareKeys))
	return merged[:min(len(merged), max(len(keys), maxKeysWithSpares-staticKeyCount))]
}
