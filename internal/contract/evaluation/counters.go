package evaluation

import (
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract/script"
)

// A counter is a record that a call reads and changes, and whose new value would make the same call use another key. It may be a
// number, or a field of a larger value. The call's other writes are not carried over, since they usually make it refuse a repetition.

const (
	// maxCounterCandidates bounds the records that are tested with one run each.
	maxCounterCandidates = 8
	// A call gets the keys of counterAdvanceCount later calls, up to maxCounterKeys. Both grow with the widening factor.
	counterAdvanceCount, maxCounterKeys = 48, 256
)

// addCounterKeys adds the keys that the call with result would use if concurrent calls had advanced its counters.
func (r *runner) addCounterKeys(spares *spareList, result Result, sets []*script.SetUsage) {
	factor := r.cache.WideningFactor
	speculate := func(counters ...Record) speculativeRun {
		return r.speculate(speculation{maxUseCount: 2*r.useCount + minPrefetchUses, maxSteps: script.MaxSteps, overrides: counters})
	}
	var counters []Record
	runCount := min(maxCounterCandidates, maxLookaheadSteps*factor/max(result.StepCount, 1))
	for _, record := range result.Changed {
		isInSet := slices.ContainsFunc(sets, func(set *script.SetUsage) bool {
			return record.Name == set.Root.Name || script.IsSetPageKey(record.Name) && strings.HasPrefix(record.Name, set.Root.Name)
		})
		if runCount > 0 && record.isRead && record.Channel == "" && !isInSet {
			if runCount--; slices.ContainsFunc(speculate(record).usedKeys, spares.lacksKey) {
				counters = append(counters, record)
			}
		}
	}
	maxKeyCount, stepCount := len(spares.records)+maxCounterKeys*factor, 0
	for advanceCount := 0; len(counters) > 0 && advanceCount < counterAdvanceCount*factor; advanceCount++ {
		run := speculate(counters...)
		r.addRunKeys(spares, run)
		for index, counter := range counters {
			if found := slices.IndexFunc(run.records, func(each Record) bool { return each.IsChanged && each.Key == counter.Key }); found >= 0 {
				counters[index] = run.records[found]
			}
		}
		if stepCount += run.stepCount; stepCount > maxTotalLookaheadSteps || len(spares.records) >= min(maxKeyCount, maxKeysWithSpares) {
			break
		}
	}
}
