package apply

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// A base drops an outcome's result, which may hold a purged value. Outcome.StatusBits stays, so that a retry still learns how it ended.
const (
	statusApplied = 1 << iota
	statusRefused
	statusReadsDependency
	// statusHidden keeps the field's size in the export for an added member.
	statusHidden
	// The bits from statusReasonShift on hold the reason.
	statusReasonShift = iota
)

// encodeStatus returns Outcome.StatusBits of a final result.
func encodeStatus(result *wire.Result, readsDependency bool) uint32 {
	bits := uint32(result.Reason)<<statusReasonShift | statusRefused
	if result.Verdict == wire.Verdict_VERDICT_APPLIED {
		bits = statusApplied
	}
	if readsDependency {
		bits |= statusReadsDependency
	}
	return bits
}

// HideStatus removes the status from outcome without changing its encoded size.
func HideStatus(outcome *wire.Outcome) {
	if outcome.StatusBits != 0 {
		outcome.StatusBits = statusHidden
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
