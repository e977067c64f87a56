package apply

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// horizonKey names the system record that holds the wire.VersionHorizon. That is a function of the headers alone.
var horizonKey = []byte("h")

// horizonStepsPerRetention is how often the earliest position moves in one retention period. Each move rewrites the state.
const horizonStepsPerRetention = 4

// LoadHorizon returns the collection's horizon as of position. It is empty without a retention.
func (l Loader) LoadHorizon(position uint64) (*wire.VersionHorizon, error) {
	horizon := &wire.VersionHorizon{}
	stored, err := l.loadSystemRecord(horizonKey, position)
	if err == nil && horizon.UnmarshalVT(stored.Data) != nil {
		err = fmt.Errorf("%w: version horizon of position %d", kv.ErrInconsistent, stored.Position)
	}
	return horizon, err
}

// GetEarliest returns the earliest block whose end can be read, or nil if there is no limit. It changes when the run completes.
func (r *Run) GetEarliest() *wire.HorizonPoint { return r.horizon.GetEarliest() }

// GetHorizon returns the read-only horizon after a completed run, or nil if the collection has never had a retention.
func (r *Run) GetHorizon() *wire.VersionHorizon { return r.horizon }

// advanceHorizon ends a block. An empty one has no position at which to write.
func (r *Run) advanceHorizon() {
	header, horizon := r.Block.Header, r.horizon
	retentionNs, nowNs := int64(header.VersionRetention.GetSeconds())*int64(time.Second), header.GetLogTimeNs()
	if retentionNs == 0 || header.HoldsVersions() || header.CountTransactions() == 0 || header.IsClosed() && !r.environment.Rules.RetainsAfterClosure {
		return
	}
	isChanged := false
	for len(horizon.Candidates) > 0 && nowNs-horizon.Candidates[0].LogTimeNs >= retentionNs {
		horizon.Earliest, horizon.Candidates, isChanged = horizon.Candidates[0], horizon.Candidates[1:], true
	}
	if isChanged && r.environment.Rules.ExpiresTombstones {
		horizon.TombstoneExpiry = snapshot.TombstoneExpiry(horizon.TombstoneExpiry).AddPoint(horizon.Earliest)
	}
	isDue := isStepDue(horizon, retentionNs, nowNs)
	// The first retained header must be self-contained, since later vectors refer to it.
	// Its parent must have the retention too, so that a base is higher than every other snapshot.
	if isDue && header.VectorDelta == nil && header.Change == nil && header.GetParentPosition() > 0 {
		candidate := &wire.HorizonPoint{Height: header.Height - 1, Position: header.GetParentPosition(), LogTimeNs: nowNs}
		horizon.Candidates, r.StartsHorizonStep = append(horizon.Candidates, candidate), true
	}
	if isChanged || r.StartsHorizonStep {
		r.addWrite(records.NamespaceSystem, horizonKey, header.GetLastPosition(), wire.Encode(horizon))
	}
}

// IsPruned reports whether a block with rules and earliestPosition withholds the result of an outcome record or a fence.
func IsPruned(record *wire.Outcome, earliestPosition uint64, rules *ledger.Rules) bool {
	return record.Position != 0 && record.Position <= earliestPosition && (!rules.KeepsPrunedStatus || !records.IsKeptWhole(record))
}

// buildRepeatedAnswer returns the answer to the retry t, whose first execution has written record.
func (r *Run) buildRepeatedAnswer(t *plan.Transaction, record *wire.Outcome) Answer {
	if IsPruned(record, r.GetEarliest().GetPosition(), r.environment.Rules) {
		return buildNotExecuted(t, wire.Reason_REASON_HISTORY_PRUNED)
	}
	return Answer{t, record.Result, record.Position}
}

// pruneExpiring gives loaded records the form that they have in a base, which executors install at different times.
func (s *Snapshot) pruneExpiring(keys []plan.Key, values []*wire.Value) {
	for index := 0; index < len(values) && s.earliestPosition > 0; index++ {
		if value := values[index]; keys[index].Space == plan.SpaceExpiring && value.Exists && value.Position <= s.earliestPosition {
			values[index] = unwrittenValue
			if data, isKept := records.PruneExpiring(keys[index].Name, value.Data); isKept {
				values[index] = &wire.Value{Exists: true, Data: data, Position: value.Position}
			}
		}
	}
}
