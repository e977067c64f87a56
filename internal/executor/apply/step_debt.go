package apply

import (
	"encoding/binary"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The rate limit of a client's steps in formats 1 and 2, a leaky bucket over log time. A client has one
// debt for each shard's sections, and one for the cross sections. See journal/contracts.md.
const (
	// FreeSteps is what a transaction may use whatever the debt. Only further steps add to it.
	FreeSteps = 4_000
	// stepsPerSecond is the rate at which a debt decreases.
	stepsPerSecond = 4_000_000
	StepDuration   = time.Second / stepsPerSecond
	// MaxDebtSteps is the debt from which a client gets only FreeSteps. Below it a transaction gets all
	// that the block allows, since parts of the remainder could be too small for any call to complete.
	MaxDebtSteps = 6_000_000
	// sourceByteDebtSteps is added for each byte of an approved source. Dense code takes several times longer to compile
	// than its steps suggest, but a higher charge against script.MaxSteps would refuse large sources.
	sourceByteDebtSteps = 24
	// maxLeaderDebt exceeds every debt in leader time, unless that time has stepped back.
	maxLeaderDebt = (MaxDebtSteps + 4*script.MaxSteps) * StepDuration
	// maxLogDebt bounds the steps that leader time, which no voter checks, can grant beyond the log time's rate.
	maxLogDebt = MaxDebtSteps*StepDuration + ledger.MaxClockError
)

// debtValueBytes is the size of a debt record: the log time at which the debt reaches zero, in big-endian nanoseconds.
// The leader time at which it reaches zero follows, if that differs.
const debtValueBytes = 8

// executeWithinRate runs an admitted transaction with the steps that both the block and its client's debt allow.
func (r *Run) executeWithinRate(s *sectionRun, t *plan.Transaction) (contract.Effect, error) {
	debt := s.findDebt(t)
	if debt == nil {
		// Most transactions end here, and neither read nor write a debt.
		effect, err := r.executeBody(s, t, FreeSteps)
		if err != nil || s.IsCross || effect.Result.Reason != wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED {
			return effect, err
		}
		// The transaction runs again, and only that run counts against the section.
		s.usedSteps -= r.environment.UsedSteps
		if debt, err = r.loadShardDebt(s, t); err != nil {
			return effect, err
		}
	}
	nowNs := r.Block.Header.GetLogTimeNs()
	repaidAtNs := nowNs
	var leaderDebt time.Duration
	if debt.Exists {
		if len(debt.Data) != debtValueBytes && len(debt.Data) != 2*debtValueBytes {
			return contract.Effect{}, fmt.Errorf("%w: step debt of %d bytes", kv.ErrInconsistent, len(debt.Data))
		}
		repaidAtNs = max(nowNs, int64(binary.BigEndian.Uint64(debt.Data)))
		leaderDebt = min(r.computeLeaderDebt(debt.Data), time.Duration(repaidAtNs-nowNs))
	}
	// After a timestamp from the future, the log time stands still and only the leader time advances.
	isRepaidInLeaderTime := leaderDebt < MaxDebtSteps*StepDuration && time.Duration(repaidAtNs-nowNs) < maxLogDebt
	if time.Duration(repaidAtNs-nowNs) >= MaxDebtSteps*StepDuration && !isRepaidInLeaderTime {
		return r.executeBody(s, t, FreeSteps)
	}
	// Any orderer can replay a copy that did not complete, so a client pays for each only once.
	if marker, err := r.findChargeMarker(s, t); err != nil {
		return contract.Effect{}, fmt.Errorf("load charge marker: %w", err)
	} else if marker == nil || marker.Exists {
		return r.executeBody(s, t, FreeSteps)
	}
	effect, err := r.executeBody(s, t, script.MaxSteps)
	if chargedSteps := r.environment.UsedSteps - FreeSteps; chargedSteps > 0 {
		// A client whose share of the block did not cover the compilation pays at most four times that share.
		if r.environment.Rules.HasChargeMarkers {
			chargedSteps += min(sourceByteDebtSteps*len(t.Body.Approval.GetSource()), 3*chargedSteps)
			r.storeChargeMarker(s, t)
		}
		charge := time.Duration(chargedSteps) * StepDuration
		r.storeDebt(s, t, repaidAtNs+int64(charge), r.Block.Header.GetLeaderTimeNs()+int64(leaderDebt+charge))
	}
	return effect, err
}

// computeLeaderDebt returns zero if the record was written before a large step back of the leader time.
func (r *Run) computeLeaderDebt(record []byte) time.Duration {
	repaidAtNs := int64(binary.BigEndian.Uint64(record[len(record)-debtValueBytes:]))
	if debt := time.Duration(repaidAtNs - r.Block.Header.GetLeaderTimeNs()); debt > 0 && debt <= maxLeaderDebt {
		return debt
	}
	return 0
}

// findChargeMarker returns the record that exists if this copy of t was charged, or nil if the load budget excluded it.
func (r *Run) findChargeMarker(s *sectionRun, t *plan.Transaction) (*wire.Value, error) {
	switch {
	case !r.environment.Rules.HasChargeMarkers || !t.Body.IsMetered():
		return unwrittenValue, nil
	case s.IsCross:
		return s.values[t.ChargeMarkerSlot], nil
	default:
		return r.loadCurrentExpiring(t.BuildChargeMarkerKey(r.Block.Shard))
	}
}

func (r *Run) storeChargeMarker(s *sectionRun, t *plan.Transaction) {
	marker := &wire.Value{Exists: true, Data: records.AppendExpiry(nil, r.convertExpiry(t)), Position: t.Position}
	if s.IsCross {
		r.setValue(s, t.ChargeMarkerSlot, marker)
	} else {
		r.writeValue(new(t.BuildChargeMarkerKey(r.Block.Shard)), marker)
	}
}

// findDebt returns the debt record of t's client, or nil if the section has not loaded it for t.
func (s *sectionRun) findDebt(t *plan.Transaction) *wire.Value {
	if t.DebtSlot != plan.NoSlot {
		return s.values[t.DebtSlot]
	}
	return s.shardDebts[t.Opened.ClientHash]
}

func (r *Run) loadShardDebt(s *sectionRun, t *plan.Transaction) (*wire.Value, error) {
	data, exists, err := r.loader.newSystemLoader(r.Block.Header.FirstPosition - 1)(plan.BuildShardDebtKey(t.Opened))
	if err != nil {
		return nil, fmt.Errorf("load step debt: %w", err)
	}
	if s.shardDebts == nil {
		s.shardDebts = map[ledger.Hash]*wire.Value{}
	}
	debt := &wire.Value{Exists: exists, Data: data}
	s.shardDebts[t.Opened.ClientHash] = debt
	return debt, nil
}

// storeDebt is outside the write budget, which a client could exhaust to avoid the charge.
// The steps of a block bound these writes to a few megabytes.
func (r *Run) storeDebt(s *sectionRun, t *plan.Transaction, repaidAtNs, leaderRepaidAtNs int64) {
	debt := &wire.Value{Exists: true, Data: binary.BigEndian.AppendUint64(nil, uint64(repaidAtNs)), Position: t.Position}
	if leaderRepaidAtNs != repaidAtNs {
		debt.Data = binary.BigEndian.AppendUint64(debt.Data, uint64(leaderRepaidAtNs))
	}
	if s.IsCross {
		r.setValue(s, t.DebtSlot, debt)
		return
	}
	s.shardDebts[t.Opened.ClientHash] = debt
	r.addWrite(records.NamespaceSystem, plan.BuildShardDebtKey(t.Opened), debt.Position, debt.Data)
}
