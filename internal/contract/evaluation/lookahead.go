package evaluation

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/contract/script"
)

// This file finds the spare keys of a call with sorted sets.

const (
	// A call gets spare keys for minLookaheadMembers after its own, and for concurrentCallCount times as many as it removes.
	minLookaheadMembers, concurrentCallCount, maxLookaheadMembers = 48, 32, 256
	// minPageMembers is half of what a split leaves in a page of a set.
	minPageMembers = 16
	// maxTotalLookaheadSteps bounds the first runs of one call together.
	maxTotalLookaheadSteps = 2 * script.MaxSteps
	// maxLookaheadPasses bounds the round trips for spare keys.
	maxLookaheadPasses = 3
	nearestRunCount    = 16
	// confirmationCount is the number of repeated runs without a new key after which the other runs are not repeated.
	confirmationCount = 3
	// A call gets spare keys for minSparePages pages that are not allocated yet, and one more for each member that it adds.
	minSparePages = 4
)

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

// addSetKeys takes the sorted sets of the actual run. It adds the pages that concurrent calls may allocate, and the keys
// that the call would use if those had removed the first members. It returns the pages that a later call probably reads.
func (r *runner) addSetKeys(spares *spareList, sets []*script.SetUsage, removedCount int) (nextPages []script.Key) {
	visitedCount := 0
	for _, set := range sets {
		visitedCount = max(visitedCount, set.VisitedCount)
		for offset := range min((minSparePages+set.AddedCount)*r.cache.WideningFactor, maxLookaheadMembers) {
			page := set.Root
			page.Name = script.FormatSetPageKey(page.Name, set.NextPageID+offset)
			spares.addRecord(Record{Key: page})
		}
	}
	if visitedCount == 0 {
		return nil
	}
	width := min((minLookaheadMembers+concurrentCallCount*removedCount)*r.cache.WideningFactor, maxLookaheadMembers)
	maxUseCount := 2*r.useCount + 2*width/minPageMembers
	listPages := func(skipCount int) []script.Key {
		run := r.speculate(speculation{skipCount: skipCount, maxUseCount: maxUseCount, maxSteps: maxLookaheadSteps, substitutesPages: true})
		return slices.DeleteFunc(run.usedKeys, func(key script.Key) bool { return !script.IsSetPageKey(key.Name) })
	}
	r.cache.prefetchRecords(listPages(visitedCount + width))
	for _, run := range r.lookAhead(visitedCount, width, maxUseCount+minPrefetchUses) {
		r.addRunKeys(spares, run)
	}
	return listPages(visitedCount + 2*width)
}

// needsRecords reports whether most of the nearest runs have substituted a record. A few such runs, or the farther ones, are not worth a round trip.
func needsRecords(runs []speculativeRun) bool {
	nearest, substitutingCount := runs[:min(len(runs), nearestRunCount)], 0
	for _, run := range nearest {
		substitutingCount += min(len(run.missingKeys), 1)
	}
	return 2*substitutingCount > len(nearest)
}

// lookAhead returns runs that begin at the width members after the first one, and after the first visitedCount. The call has
// either passed over those or, if it has copied them to a list, used only the first ones.
func (r *runner) lookAhead(visitedCount, width, maxUseCount int) (runs []speculativeRun) {
	speculate := func(skipCount int) speculativeRun {
		return r.speculate(speculation{skipCount: skipCount, maxUseCount: maxUseCount, maxSteps: maxLookaheadSteps})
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
		if r.cache.IsLazy && !needsRecords(runs) {
			break
		}
		var missingKeys []script.Key
		for _, run := range runs {
			missingKeys = append(missingKeys, run.missingKeys...)
		}
		r.cache.prefetchRecords(mergeKeys(missingKeys))
		confirmedCount, hasNewKey := 0, false
		for index, run := range runs {
			runs[index].missingKeys = nil
			isConfirmed := confirmedCount >= confirmationCount && !hasNewKey
			if len(run.missingKeys) == 0 || isConfirmed && !script.IsSetPageKey(run.missingKeys[len(run.missingKeys)-1].Name) {
				continue
			}
			repeated := speculate(run.skipCount)
			hasNewKey = hasNewKey || slices.ContainsFunc(repeated.usedKeys, func(key script.Key) bool { return !slices.Contains(run.usedKeys, key) })
			if len(repeated.missingKeys) == 0 {
				confirmedCount++
			}
			repeated.records = slices.Concat(run.records, repeated.records[len(r.staticRecords):])
			runs[index] = repeated
		}
	}
	return runs
}
