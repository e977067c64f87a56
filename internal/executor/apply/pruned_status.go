package apply

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// A base drops a result that may hold a purged value. Outcome.StatusBits stays, so that a retry still learns how it ended.
const (
	statusKeptWhole = records.StatusKeptWhole << iota
	statusApplied
	statusRefused
	statusReadsDependency
	// statusHidden keeps the field's size in the export for an added member.
	statusHidden
	// The bits from statusReasonShift on hold the reason.
	statusReasonShift = iota
)

// encodeStatus returns Outcome.StatusBits of a final result.
func encodeStatus(t *plan.Transaction, result *wire.Result, readsDependency bool) uint32 {
	bits := uint32(result.Reason)<<statusReasonShift | statusRefused
	if result.Verdict == wire.Verdict_VERDICT_APPLIED {
		bits = statusApplied
	}
	if readsDependency {
		bits |= statusReadsDependency
	}
	if !hasErasableData(t, result) {
		bits |= statusKeptWhole
	}
	return bits
}

// hasErasableData reports whether the result of t has bytes that may stem from a record's value.
func hasErasableData(t *plan.Transaction, result *wire.Result) bool {
	return result.Message != "" || len(result.Events) > 0 || slices.ContainsFunc(result.Values, func(value *wire.Value) bool {
		isEmptyReturn := t.Body.HasCall() && value.GetPosition() == 0 && string(value.GetData()) == "null"
		return len(value.GetData()) > 0 && !isEmptyReturn
	})
}

// HideStatus removes the status from outcome without changing its encoded size, now or in a base.
func HideStatus(outcome *wire.Outcome) {
	if outcome.StatusBits != 0 {
		outcome.StatusBits = statusHidden | outcome.StatusBits&statusKeptWhole
	}
}

// DescribePrunedOutcome returns the position and the status of an outcome from before the earliest position, or nil if
// it has none or the signer of opened may not learn them. header is that of the asking block.
func DescribePrunedOutcome(outcome *wire.Outcome, header *ledger.Header, opened *submission.Opened) *wire.Outcome {
	bits := outcome.StatusBits
	// The record no longer says which dependencies its transaction has read.
	isUnreadable := func(id ledger.CollectionID) bool { return !opened.CanReadDependency(id) }
	if bits&(statusApplied|statusRefused) == 0 || bits&statusReadsDependency != 0 && slices.ContainsFunc(header.Dependencies, isUnreadable) {
		return nil
	}
	result := &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
	if bits&statusRefused != 0 {
		result = buildRefusal(wire.Reason(bits >> statusReasonShift))
	}
	return &wire.Outcome{Result: result, Position: outcome.Position}
}
