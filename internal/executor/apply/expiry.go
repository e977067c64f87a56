package apply

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// An outcome record or a read marker is absent for a block whose log time exceeds its expiry. The store drops it from its
// index once this cluster has no such earlier block left to execute. A sibling shard may lag by any amount, and still ask
// for the values of an earlier cross section. That answer must not depend on the index. A block therefore writes a
// load record, in records.NamespaceExchange, for each unexpired record that its cross section loads: it has the same
// key, the section's first position, and as its data the position of the loaded record. Only a repetition causes one.

// hideExpired replaces the loaded values that are expired for the section's block.
func (s *Snapshot) hideExpired(keys []plan.Key, values []*wire.Value) {
	for index, value := range values {
		switch {
		case keys[index].Space != plan.SpaceExpiring || !value.Exists:
		case records.IsExpired(value.Data, s.logSeconds), value.Position <= s.joinPosition && plan.IsStagedKey(keys[index].Name):
			values[index] = unwrittenValue
		case s.unexpiredPositions != nil:
			s.unexpiredPositions[string(keys[index].Name)] = value.Position
		}
	}
}

// extendOutcomes keeps the outcome records and fences that refuse t for as long as t may be repeated, since the refusal
// has no record of its own. It reports false if one exceeds the write budget.
func (r *Run) extendOutcomes(s *sectionRun, t *plan.Transaction) (isComplete bool) {
	expirySeconds, isComplete := r.computeOutcomeExpiry(t), true
	// Each slot is on another shard, and is charged alone, since the members' executors may know different ones.
	for _, slot := range append([]int32{t.RepeatSlot}, t.CheckedCopySlots...) {
		stored := s.values[slot]
		storedSeconds, encoded := records.CutExpiry(stored.GetData())
		outcome := wire.Outcome{Position: stored.GetPosition()}
		switch {
		case !stored.GetExists() || storedSeconds >= expirySeconds:
		case !r.takeWriteBytes(s, t, valueChargeBytes+len(s.Keys[slot].Name)+len(stored.Data)):
			isComplete = false
		case outcome.UnmarshalVTUnsafe(encoded) == nil: // decodeOutcome reports a corrupt record.
			r.setValue(s, slot, &wire.Value{Exists: true, Data: r.encodeExtendedOutcome(expirySeconds, &outcome), Position: t.Position})
		}
	}
	return isComplete
}

// encodeExtendedOutcome returns the data that rewrites an outcome record with a later expiry. It omits a result that
// no answer shows any more, since each copy of that would delay the erasure of its values until a base has passed the copy.
func (r *Run) encodeExtendedOutcome(expirySeconds uint64, outcome *wire.Outcome) []byte {
	if rules := r.environment.Rules; IsPruned(outcome, r.GetEarliest().GetPosition(), rules) && rules.CopiesNoErasableValues {
		return records.EncodeReducedOutcome(expirySeconds, outcome)
	}
	return wire.AppendEncoded(records.AppendExpiry(nil, expirySeconds), outcome)
}

// loadUnexpiredRecord returns an expiring record as a block with the log time logSeconds reads it at position.
func (l Loader) loadUnexpiredRecord(name []byte, position, logSeconds uint64) (records.Value, error) {
	stored, err := l.Store.GetRecord(uint64(l.Collection), records.NamespaceExpiring, name, position)
	if err == nil {
		err = l.Store.CheckExpiryHorizon(uint64(l.Collection), logSeconds)
	}
	if err != nil || records.IsExpired(stored.Data, logSeconds) {
		return records.Value{}, err
	}
	return stored, nil
}

// loadCurrentExpiring returns an expiring record of this shard after the run's present writes, outside the load budget.
func (r *Run) loadCurrentExpiring(key plan.Key) (*wire.Value, error) {
	header, values := r.Block.Header, make([]*wire.Value, 1)
	state := Snapshot{Position: header.FirstPosition - 1, Rules: header.GetRules(), logSeconds: header.GetLogSeconds()}
	state.earliestPosition = r.GetEarliest().GetPosition()
	err := r.loader.includeWrites(r).loadBatch([]plan.Key{key}, values, state)
	return values[0], err
}

// checkSkippedOutcomes returns records.ErrHistoryMissing if loadCurrentExpiring could for one of keys whose value is nil.
// The cross section cannot be repeated, and a history gap can hide whether an outcome of an export was replaced.
func (l Loader) checkSkippedOutcomes(keys []plan.Key, values []*wire.Value, state Snapshot) error {
	if state.joinPosition == 0 || l.Store.GetHistoryGap(uint64(l.Collection)) == nil {
		return nil
	}
	var names [][]byte
	for index, key := range keys {
		if values[index] == nil && key.Space == plan.SpaceExpiring && plan.IsOutcomeKey(key.Name) {
			names = append(names, key.Name)
		}
	}
	_, err := l.Store.GetMetadata(uint64(l.Collection), records.NamespaceExpiring, names, state.Position)
	return err
}

// addLoadRecords writes the load records of a cross section that has loaded keys from state.
func (r *Run) addLoadRecords(keys []plan.Key, state Snapshot) {
	if len(state.unexpiredPositions) == 0 {
		return
	}
	sectionStart := r.Block.Header.GetSectionStart(r.Block.ShardCount)
	for _, key := range keys {
		if position, found := state.unexpiredPositions[string(key.Name)]; found && key.Space == plan.SpaceExpiring {
			r.addWrite(records.NamespaceExchange, key.Name, sectionStart, binary.AppendUvarint(nil, position))
		}
	}
}

// reloadExpiring sets the values of the expiring keys to what the executed cross section after position has loaded.
func (l Loader) reloadExpiring(keys []plan.Key, values []*wire.Value, position uint64) error {
	for index, key := range keys {
		if key.Space != plan.SpaceExpiring {
			continue
		}
		loadRecord, err := l.Store.GetRecord(uint64(l.Collection), records.NamespaceExchange, key.Name, position+1)
		values[index] = unwrittenValue
		if err == nil && loadRecord.Position == position+1 {
			loadedPosition, _ := binary.Uvarint(loadRecord.Data)
			values[index], err = l.loadExpiringVersion(key.Name, loadedPosition, position)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadExpiringVersion returns the version of an expiring record that was written at position, and was the newest at readPosition.
func (l Loader) loadExpiringVersion(name []byte, position, readPosition uint64) (*wire.Value, error) {
	indexed, err := l.Store.GetRecord(uint64(l.Collection), records.NamespaceExpiring, name, readPosition)
	if err != nil || indexed.Position == position {
		return &wire.Value{Exists: true, Data: indexed.Data, Position: position}, err
	}
	writes, err := l.loadWritesOfPosition(position)
	if err != nil {
		return nil, err
	}
	for _, write := range writes {
		isExpiring := records.Namespace(write.Namespace) == records.NamespaceExpiring
		if isExpiring && write.Position == position && bytes.Equal(write.Key, name) {
			return &wire.Value{Exists: true, Data: bytes.Clone(write.Data), Position: position}, nil
		}
	}
	return nil, fmt.Errorf("%w: no block record has the expiring record of position %d", kv.ErrInconsistent, position)
}

// loadWritesOfPosition returns the writes of the block with position, by a binary search of the stored block records.
func (l Loader) loadWritesOfPosition(position uint64) ([]*wire.RecordWrite, error) {
	// The height in a request is untrusted, so it does not bound the search.
	low, high := max(l.Store.GetBase(uint64(l.Collection)).GetHeight(), l.FirstHeight, 1), uint64(math.MaxInt64)
	for low < high {
		middle := high - (high-low)/2
		header, found, err := l.loadHeader(middle)
		if err != nil {
			return nil, err
		}
		if found && header.FirstPosition <= position {
			low = middle
		} else {
			high = middle - 1
		}
	}
	encoded, _, err := l.Store.GetBlock(uint64(l.Collection), low)
	var record wire.BlockRecord
	if err == nil && record.UnmarshalVTUnsafe(encoded) != nil {
		err = fmt.Errorf("%w: record of block %d", kv.ErrInconsistent, low)
	}
	return record.Writes, err
}

// loadHeader returns the header of the stored block at height, without its derived fields.
func (l Loader) loadHeader(height uint64) (header *ledger.Header, found bool, err error) {
	encoded, found, err := l.Store.GetBlockWithoutWrites(uint64(l.Collection), height)
	if err != nil || !found {
		return nil, false, err
	}
	var record wire.BlockRecord
	header = &ledger.Header{}
	if record.UnmarshalVTUnsafe(encoded) != nil || ledger.DecodeHeaderFields(&header.Header, record.Header) != nil {
		return nil, false, fmt.Errorf("%w: header of block %d", kv.ErrInconsistent, height)
	}
	return header, true, nil
}
