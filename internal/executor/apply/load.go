package apply

import (
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// The load budget bounds the records that a shard reads for one section, and with them the exchanged messages.
// A transaction with a key that was not loaded does not execute. See journal/fair-budgets.md.
const (
	// loadPoolBytes is what a section may read without division among its clients. It exceeds contract.MaxLoadedBytes
	// by more than a value, so the first transaction that uses it is loaded completely or seen to exceed that limit.
	loadPoolBytes        = contract.MaxLoadedBytes + 1<<20
	format1LoadPoolBytes = 16 << 20
	// loadReserveBytes is added if the section exceeds the pool. Format 1 then loads only the first keys.
	loadReserveBytes = 8 << 20
	// LoadBudgetBytes is the sum of both.
	LoadBudgetBytes = loadPoolBytes + loadReserveBytes
	// loadChargeBytes is the fixed charge per key.
	loadChargeBytes = 64
	// maxDiscardedBytes bounds the values that the pool reads only for their metadata.
	maxDiscardedBytes = 64 << 20
	// loadBatchKeyCount bounds the keys that are read past the pool.
	loadBatchKeyCount = 128
)

// skippedValue stands for the stored value of a key with plan.NeedNothing, and unwrittenValue
// is that of every key that was never written. Neither is ever modified.
var skippedValue, unwrittenValue = &wire.Value{}, &wire.Value{}

// Snapshot is the state that a section reads.
type Snapshot struct {
	// Height is that of the section's block, and Position the last one before the section.
	Height, Position uint64
	ledger.Vector
	Rules *ledger.Rules
	// logSeconds is the block's log time. unexpiredPositions, if set, receives the position of each
	// unexpired record that is loaded, by its name. Load records replace both if isExecuted.
	logSeconds         uint64
	unexpiredPositions map[string]uint64
	isExecuted         bool
	// earliestPosition and tombstoneExpiry are those of the horizon before the block.
	earliestPosition uint64
	tombstoneExpiry  snapshot.TombstoneExpiry
	// joinPosition is that of the last join block. The values that were staged before it are absent, since no export has them.
	joinPosition uint64
	// readBytes, if set, is increased by the size of each value that is read.
	readBytes *int
}

// omitsData reports whether only the metadata of key are read. Otherwise one wide transaction could exceed maxDiscardedBytes.
func (s *Snapshot) omitsData(key plan.Key) bool {
	return key.Need == plan.NeedMetadata && key.Space.GetNamespace() == records.NamespaceUser && s.Rules.AllowsWideTransactions
}

// Loader reads the records of one collection and of its dependencies. It is safe for concurrent use.
type Loader struct {
	Store      *records.Store
	Collection ledger.CollectionID
	// FirstHeight is Collection.GetFirstHeight. LoadOutcome does not need it.
	FirstHeight uint64
	// unstored holds, in order, the writes that the store may still lack. No read may name a position before them.
	unstored []*writeList
}

// LoadEncodedValues returns the bytes that this shard sent to another for the cross section that starts
// after state, and the size of all values that it read for them.
func (l Loader) LoadEncodedValues(list plan.LoadList, isRequested []bool, state Snapshot) (_ []byte, readBytes int, _ error) {
	horizon, err := l.LoadHorizon(state.Position)
	if err != nil {
		return nil, 0, err
	}
	state.isExecuted, state.readBytes, state.earliestPosition = true, &readBytes, horizon.Earliest.GetPosition()
	state.tombstoneExpiry = horizon.TombstoneExpiry
	values, err := l.loadValues(list, state)
	// The blocks through the checkpoint that scheduled the base may have loaded records that the base has reduced or omitted.
	// An installation can overlap the reads, so this check follows them.
	if state.Position < l.Store.GetBase(uint64(l.Collection)).GetBase().GetPosition() {
		return nil, readBytes, records.ErrHistoryMissing
	}
	return encodeValues(values, func(index int) bool { return isRequested[index] }), readBytes, err
}

// loadValues returns the value of each key of list, or nil for one that exceeds the load budget.
func (l Loader) loadValues(list plan.LoadList, state Snapshot) ([]*wire.Value, error) {
	keys, values, pool := list.Keys, make([]*wire.Value, len(list.Keys)), loadPool{remainingBytes: loadPoolBytes}
	if !state.Rules.LoadsFairly {
		pool.remainingBytes = format1LoadPoolBytes
	}
	for start := 0; start < len(keys); start += loadBatchKeyCount {
		end := min(start+loadBatchKeyCount, len(keys))
		if err := l.loadBatch(keys[start:end], values[start:end], state); err != nil {
			return nil, err
		}
		for index := start; index < end; index++ {
			values[index] = pool.admitValue(values[index], keys[index].Need)
			switch {
			case values[index] != nil:
			case !state.Rules.LoadsFairly:
				clear(values[index:end])
				return values, nil
			default:
				return l.loadFairly(list, state)
			}
		}
	}
	return values, nil
}

// loadPool is what remains of loadPoolBytes.
type loadPool struct{ remainingBytes, discardedBytes int }

// admitValue charges a value that was read. It returns the needed part of it, or nil once the pool is exhausted.
func (p *loadPool) admitValue(value *wire.Value, need plan.Need) *wire.Value {
	needed := selectNeededPart(value, need)
	p.remainingBytes -= loadChargeBytes + len(needed.Data)
	p.discardedBytes += len(value.Data) - len(needed.Data)
	if p.remainingBytes < 0 || p.discardedBytes > maxDiscardedBytes {
		return nil
	}
	return needed
}

func isLoaded(value *wire.Value, need plan.Need) bool {
	return value != nil && (need != plan.NeedData || !value.DataOmitted)
}

func selectNeededPart(value *wire.Value, need plan.Need) *wire.Value {
	if need == plan.NeedMetadata && len(value.Data) > 0 {
		return &wire.Value{Exists: value.Exists, Position: value.Position, DataOmitted: true}
	}
	return value
}

// loadBatch fills values, for at most loadBatchKeyCount keys, with one storage call per key space.
func (l Loader) loadBatch(keys []plan.Key, values []*wire.Value, state Snapshot) error {
	for index, key := range keys {
		if key.Need == plan.NeedNothing {
			values[index] = skippedValue
		} else if lookup, isLookup := plan.ParseSiblingLookup(key); isLookup {
			// The client index may have the section's first position.
			stored, err := l.loadSiblingOutcome(lookup, state.Position+1, state.Position)
			if err != nil {
				return err
			}
			values[index] = &wire.Value{Exists: stored.Exists, Data: stored.Data, Position: stored.Position}
		} else if _, isDependency := key.Space.GetDependency(); !isDependency {
			if write, found := l.findUnstoredWrite(key.Space.GetNamespace(), key.Name); found {
				values[index] = &wire.Value{Exists: write.Exists, Data: write.Data, Position: write.Position}
			}
		}
	}
	if state.isExecuted {
		if err := l.reloadExpiring(keys, values, state.Position); err != nil {
			return err
		}
	}
	names, indexes := make([][]byte, 0, len(keys)), make([]int, 0, loadBatchKeyCount)
	for first := range keys {
		if values[first] != nil {
			continue
		}
		space, getRecords := keys[first].Space, l.Store.GetRecords
		if state.omitsData(keys[first]) {
			getRecords = l.Store.GetMetadata
		} else if space == plan.SpaceExpiring {
			getRecords = func(collection uint64, _ records.Namespace, names [][]byte, position uint64) ([]records.Value, error) {
				return l.Store.GetUnexpiredRecords(collection, names, position, state.logSeconds)
			}
		}
		names, indexes = names[:0], indexes[:0]
		for index := first; index < len(keys); index++ {
			if values[index] == nil && keys[index].Space == space && state.omitsData(keys[index]) == state.omitsData(keys[first]) {
				names, indexes = append(names, keys[index].Name), append(indexes, index)
			}
		}
		position := state.Position
		if dependency, isDependency := space.GetDependency(); isDependency {
			position = state.DependencyPositions[dependency]
		}
		stored, err := getRecords(
			space.GetCollection(l.Collection, state.Dependencies),
			space.GetNamespace(),
			names,
			position,
		)
		if err != nil {
			return err
		}
		unused := make([]wire.Value, countWrittenRecords(stored))
		for offset, record := range stored {
			value := unwrittenValue
			if keys[indexes[offset]].Need == plan.NeedMetadata {
				// An element of unused would retain the data after selectNeededPart.
				value = &wire.Value{Exists: record.Exists, Data: record.Data, Position: record.Position}
			} else if record.Exists || record.Position != 0 {
				value, unused = &unused[0], unused[1:]
				value.Exists, value.Data, value.Position = record.Exists, record.Data, record.Position
			}
			values[indexes[offset]] = value
		}
	}
	for index, value := range values {
		// The result must not depend on whether the store or an unstored block had the record.
		if state.omitsData(keys[index]) {
			value.Data, value.DataOmitted = nil, value.Exists
		}
		if state.readBytes != nil {
			*state.readBytes += len(value.Data)
		}
	}
	state.pruneExpiring(keys, values)
	state.hideExpired(keys, values)
	return l.raiseAbsentPositions(keys, values, state)
}

func countWrittenRecords(stored []records.Value) (count int) {
	for _, record := range stored {
		if record.Exists || record.Position != 0 {
			count++
		}
	}
	return count
}

func (l Loader) loadSystemRecord(key []byte, position uint64) (records.Value, error) {
	if write, found := l.findUnstoredWrite(records.NamespaceSystem, key); found {
		return write, nil
	}
	return l.Store.GetRecord(uint64(l.Collection), records.NamespaceSystem, key, position)
}

func (l Loader) newSystemLoader(position uint64) contract.LoadFunc {
	return func(key []byte) ([]byte, bool, error) {
		value, err := l.loadSystemRecord(key, position)
		return value.Data, value.Exists, err
	}
}
