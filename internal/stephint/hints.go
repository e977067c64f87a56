// Package stephint chooses the contract steps that a submission declares. Too few cost a retry, and too many use up
// the client's quota at its orderer. Replies do not report the used steps, so a function's hint rises after a shortage,
// and falls only after a single call, the probe, has executed with half of it. See journal/declared-steps.md.
package stephint

import (
	"hash/maphash"
	"math/bits"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// initialSteps is the hint after a function's first shortage.
	initialSteps = 4096
	// minSteps is the lowest hint other than zero.
	minSteps = 512
	// estimateMargin multiplies the steps that a call has taken in the client.
	estimateMargin = 2
	// retryFactor multiplies the declaration of a call that has exceeded its function's hint.
	retryFactor = 8
	// probeIntervalSteps is what a function's calls declare between two probes. It bounds what one expensive call
	// adds to the declarations of later cheap ones. Each failed probe doubles it, up to maxIntervalShift times.
	probeIntervalSteps = 4 << 20
	maxIntervalShift   = 4
)

var functionSeed = maphash.MakeSeed()

// hint is the state of one function.
type hint struct {
	// extraSteps is the declaration of a first attempt.
	extraSteps int32
	// declaredSteps is the sum of the declarations since the last probe or change of extraSteps.
	declaredSteps int32
	intervalShift uint8
	isProbing     bool
}

func (h *hint) getProbeSteps() int {
	if h.extraSteps/2 < minSteps {
		return 0
	}
	return int(h.extraSteps / 2)
}

// Hints holds the hints of one route, by the hash of a function's name. It is not safe for concurrent use.
type Hints [64]hint

// findHint requires a transaction with a call.
func (h *Hints) findHint(transaction *contract.Transaction) *hint {
	call := transaction.FindFirstCall()
	return &h[maphash.Comparable(functionSeed, [2]string{call.Contract, call.Function})%uint64(len(h))]
}

// TakeExtraSteps returns the declaration for the first attempt of transaction.
func (h *Hints) TakeExtraSteps(transaction *contract.Transaction) int {
	if !transaction.HasCall() {
		return 0
	}
	return max(h.findHint(transaction).takeExtraSteps(), convertEstimate(transaction.EstimatedSteps))
}

// convertEstimate returns the declaration for calls that took stepCount in the client. Orderers see it, so it is a power of two.
func convertEstimate(stepCount int) int {
	if stepCount*estimateMargin <= ledger.FreeSteps {
		return 0
	}
	return min(1<<bits.Len(uint(stepCount*estimateMargin)), ledger.MaxDeclaredSteps)
}

func (h *hint) takeExtraSteps() int {
	if h.declaredSteps >= probeIntervalSteps<<h.intervalShift {
		h.declaredSteps, h.isProbing = 0, true
		return h.getProbeSteps()
	}
	h.declaredSteps += h.extraSteps
	return int(h.extraSteps)
}

// RecordResult takes the result of an attempt that declared extraSteps. If those were too few, it returns the declaration
// for the retry, and otherwise zero.
func (h *Hints) RecordResult(transaction *contract.Transaction, extraSteps int, result *wire.Result) (retrySteps int) {
	isShortage := result.Reason == wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED
	if isShortage {
		retrySteps = min(retryFactor*max(extraSteps, initialSteps), ledger.MaxDeclaredSteps)
	}
	if !transaction.HasCall() {
		return retrySteps
	}
	current := h.findHint(transaction)
	switch {
	case isShortage && extraSteps < int(current.extraSteps):
		// This is a probe, or a call that was queued before the hint rose. A backlog of those must not declare retryFactor times more.
		if current.isProbing {
			current.isProbing, current.intervalShift = false, min(current.intervalShift+1, maxIntervalShift)
		}
		return int(current.extraSteps)
	case isShortage:
		*current = hint{extraSteps: int32(min(max(2*extraSteps, initialSteps), ledger.MaxDeclaredSteps))}
	case current.isProbing && extraSteps == current.getProbeSteps() && result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED:
		*current = hint{extraSteps: int32(extraSteps)}
	}
	return retrySteps
}

// ComputeMaxCallCount returns how many transactions with extraSteps each fit in one submission.
func ComputeMaxCallCount(extraSteps int) int {
	return min(ledger.MaxDeclaredSteps/max(extraSteps, 1), ledger.MaxTransactionsPerSubmission)
}
