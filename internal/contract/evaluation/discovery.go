package evaluation

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Spare keys never take a transaction beyond these, so that it stays well within its limits.
const maxKeysWithSpares, maxBytesWithSpares = ledger.MaxKeysPerTransaction * 3 / 4, contract.MaxLoadedBytes / 4

// PlannedCall is a call of a transaction, with the name and the program of its contract.
type PlannedCall struct {
	Contract string
	Program  *script.Program
	script.Call

	// hint is set by PrefetchCalls, or nil.
	hint *hint
}

// needsRun reports whether the first attempt finds the keys of the call by running it. DeclareKeys must have set its outputs.
func (p *PlannedCall) needsRun() bool {
	return p.HasPrefixes && (!p.Program.HasDiscovery(p.Function) || p.Program.UsesSortedSets())
}

// Discovery is what a transaction should list and declare for its calls.
type Discovery struct {
	// UsedKeys are those of the calls that have run, and ListedKeys those of the other calls' discovery functions.
	UsedKeys, ListedKeys []script.Key
	// SpareKeys are those that concurrent calls may make the calls use, the likeliest first.
	SpareKeys []SpareKey
	// StepCount counts only the calls that have run.
	StepCount int
	// Failure is set if no list of keys lets a call execute.
	Failure wire.DiscoveryFailure
}

// SpareKey is a key that the call has not used.
type SpareKey struct {
	script.Key
	// byteCount estimates the size of its record.
	byteCount int
}

// spareList collects the distinct spare keys of one call.
type spareList struct {
	records []Record
	// isWritten has an entry for each used or spare key.
	isWritten map[recordID]bool
}

func (l *spareList) lacksKey(key script.Key) bool {
	isWritten, isListed := l.isWritten[getRecordID(key)]
	return !isListed || key.IsWritten && !isWritten
}

func (l *spareList) addRecord(record Record) {
	if l.lacksKey(record.Key) {
		l.isWritten[getRecordID(record.Key)] = record.IsWritten
		l.records = append(l.records, record)
	}
}

// addRunKeys adds the discovered keys of run. The size of a record that is not cached is that of the value which the run has given it.
func (r *runner) addRunKeys(spares *spareList, run speculativeRun) {
	for index, record := range run.records {
		if index >= len(r.staticRecords) || record.IsWritten && !r.staticRecords[index].IsWritten {
			spares.addRecord(record)
		}
	}
}

// prefetchListedKeys runs the discovery function of call, if it has one, and reads as many records of its keys as a transaction can load.
func (c *Cache) prefetchListedKeys(program *script.Program, call script.Call) (keys []script.Key, failure *script.Error) {
	if program.HasDiscovery(call.Function) {
		if _, failure = program.DeclareKeys(&call, &script.Budget{Steps: script.MaxSteps}); failure == nil && call.HasPrefixes {
			keys, failure = program.DiscoverKeys(&call, c)
			c.fetchRecords(keys, contract.MaxLoadedBytes)
		}
	}
	return keys, failure
}

// DiscoverKeys adds the keys of a call to found. Unless mustRun is set or the contract has sorted sets, a
// discovery function that succeeds provides them alone. Otherwise the call runs too, and later reads of c see its writes.
func (c *Cache) DiscoverKeys(found *Discovery, planned PlannedCall, mustRun bool) {
	program, call := planned.Program, &planned.Call
	static, failure := program.DeclareKeys(call, &script.Budget{Steps: script.MaxSteps})
	if failure != nil || !call.HasPrefixes && !mustRun {
		return
	}
	var listed []script.Key
	if call.HasPrefixes && program.HasDiscovery(call.Function) {
		listed, failure = program.DiscoverKeys(call, c)
	}
	if !mustRun && failure == nil && !planned.needsRun() {
		found.ListedKeys = append(found.ListedKeys, listed...)
		return
	}
	r := c.newPlannedRunner(planned, static)
	r.hint = planned.hint
	c.fetchRecords(listed, contract.MaxLoadedBytes)
	listedRecords := c.listCachedRecords(listed)
	call.Lookahead = &script.SetLookahead{}
	result := r.runCall(call)
	found.UsedKeys, found.StepCount = append(found.UsedKeys, result.DiscoveredKeys...), found.StepCount+result.StepCount
	// The test for unpredictable keys takes three runs, so it waits for a miss.
	if found.Failure == 0 && (mustRun || result.exceedsKeyLimit()) {
		found.Failure = r.findDiscoveryFailure(call, result, listed)
	}
	if call.HasPrefixes && found.Failure == 0 {
		found.SpareKeys = append(found.SpareKeys, r.findSpareKeys(result, listedRecords, call.Lookahead.Sets)...)
	}
	for _, record := range result.Changed {
		if record.Channel == "" {
			c.SetRecord("", script.Entry{Name: record.Name, Data: record.Data, Exists: record.Exists})
		}
	}
}

// findSpareKeys takes the result and the sets of the actual run, and the records of the discovery function.
func (r *runner) findSpareKeys(result Result, listed []Record, sets []*script.SetUsage) []SpareKey {
	spares := &spareList{isWritten: map[recordID]bool{}}
	for _, key := range result.DiscoveredKeys {
		spares.isWritten[getRecordID(key)] = key.IsWritten
	}
	for _, record := range listed {
		spares.addRecord(record)
	}
	if len(sets) > 0 {
		removedCount := slices.MaxFunc(sets, func(a, b *script.SetUsage) int { return a.RemovedCount - b.RemovedCount }).RemovedCount
		if r.hint != nil && result.Reason == wire.Reason_REASON_UNSPECIFIED {
			removedCount = max(removedCount, min(r.hint.removedCount, 1)) // Other calls remove members, also if this one takes only a part of one.
		} else if r.hint != nil {
			removedCount = max(removedCount, r.hint.removedCount) // A lazy run can fail because it has read two shards at different positions.
		}
		nextPages := r.addSetKeys(spares, sets, removedCount)
		r.saveHint(sets[0], nextPages, slices.Concat(result.records, spares.records), removedCount)
	}
	r.addCounterKeys(spares, result, sets)
	keys, spareKeys := make([]script.Key, len(spares.records)), make([]SpareKey, len(spares.records))
	for index, record := range spares.records {
		keys[index], spareKeys[index] = record.Key, SpareKey{record.Key, len(record.Data)}
	}
	// The last attempt may have missed because an estimate of a size was too low.
	if !r.cache.IsLazy {
		r.cache.prefetchRecords(keys[:min(len(keys), maxKeysWithSpares)])
	}
	return spareKeys
}

// findDiscoveryFailure takes the call and the result of the actual run, and the keys of its discovery function.
func (r *runner) findDiscoveryFailure(call *script.Call, result Result, listed []script.Key) wire.DiscoveryFailure {
	if result.exceedsKeyLimit() {
		return wire.DiscoveryFailure_DISCOVERY_FAILURE_LIMIT_EXCEEDED
	}
	if !call.HasReadInstant || len(result.DiscoveredKeys) == 0 {
		return 0
	}
	// The keys are unpredictable if each of three nearby executions in one second uses a key of its own. A deadline or a range changes them only once.
	runCounts, runKeys := map[recordID]int{}, [3][]script.Key{}
	for _, key := range listed {
		runCounts[getRecordID(key)] = len(runKeys)
	}
	for index, offset := range [...]int64{0, 11, 23} {
		runKeys[index] = mergeKeys(r.speculate(speculation{maxUseCount: 2*r.useCount + minPrefetchUses, maxSteps: script.MaxSteps, changeInput: func(call *script.Call) {
			call.Position += uint64(offset)
			call.TimestampNs += offset*1_001_001 - call.TimestampNs%int64(time.Second)
		}}).usedKeys)
		for _, key := range runKeys[index] {
			runCounts[getRecordID(key)]++
		}
	}
	for _, keys := range runKeys {
		if !slices.ContainsFunc(keys, func(key script.Key) bool { return runCounts[getRecordID(key)] == 1 }) {
			return 0
		}
	}
	return wire.DiscoveryFailure_DISCOVERY_FAILURE_UNPREDICTABLE_KEY
}

// SelectKeys returns the distinct keys of found, with as many spare ones as leave the transaction well within its limits.
// Unless a call has used a key, it must satisfy isPermitted. The first requiredCount keys are not spare.
func (c *Cache) SelectKeys(found *Discovery, staticKeyCount int, isPermitted func(script.Key) bool) (keys []script.Key, requiredCount int) {
	keys = mergeKeys(slices.Concat(found.UsedKeys, slices.DeleteFunc(slices.Clone(found.ListedKeys), func(key script.Key) bool { return !isPermitted(key) })))
	requiredCount, byteCount := len(keys), 0
	for _, key := range keys {
		record, _ := c.findRecord(key)
		byteCount += len(record.Data)
	}
	for _, spare := range found.SpareKeys {
		record, isCached := c.findRecord(spare.Key)
		size := max(spare.byteCount, len(record.Data))
		fits := byteCount+size <= maxBytesWithSpares || size <= maxBytesWithSpares/maxKeysWithSpares
		// After a miss, the cache holds every record of the transaction.
		if fits && isPermitted(spare.Key) && (c.IsLazy || isCached && c.cachedBytes <= contract.MaxLoadedBytes/2) {
			keys, byteCount = append(keys, spare.Key), byteCount+size
		}
	}
	keys = mergeKeys(keys)
	return keys[:min(len(keys), max(requiredCount, maxKeysWithSpares-staticKeyCount))], requiredCount
}
