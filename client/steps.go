package client

import (
	"hash/maphash"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
)

// A submission declares the steps of its calls. Too few cost a retry, and too many take from the client's
// quota at its orderer. See journal/declared-steps.md.
const (
	minExtraSteps = 4096
	// A retry declares retryStepFactor times the steps that were too few.
	retryStepFactor = 8
	// A hint halves after maxHintUseCount calls, or once they have declared hintCreditSteps. One expensive
	// call therefore cannot inflate the declarations of many cheap ones.
	maxHintUseCount = 256
	hintCreditSteps = 8 << 20
)

var functionSeed = maphash.MakeSeed()

// stepHint is what the calls of one function declare at their first attempt.
type stepHint struct{ extraSteps, useCount int32 }

// stepHints holds the hints of one route, by the hash of a function's name.
type stepHints [64]stepHint

// findHint requires a transaction with a call.
func (h *stepHints) findHint(transaction *contract.Transaction) *stepHint {
	call := transaction.FindFirstCall()
	return &h[maphash.Comparable(functionSeed, [2]string{call.Contract, call.Function})%uint64(len(h))]
}

// takeExtraSteps returns the declaration for the first attempt of transaction.
func (h *stepHints) takeExtraSteps(transaction *contract.Transaction) int {
	if !transaction.HasCall() {
		return 0
	}
	hint := h.findHint(transaction)
	if hint.extraSteps > 0 && hint.useCount >= min(maxHintUseCount, hintCreditSteps/hint.extraSteps) {
		*hint = stepHint{extraSteps: hint.extraSteps / 2}
	}
	if hint.extraSteps < minExtraSteps {
		return 0
	}
	hint.useCount++
	return int(hint.extraSteps)
}

// recordShortage takes a transaction for which extraSteps were too few.
func (h *stepHints) recordShortage(transaction *contract.Transaction, extraSteps int) {
	if transaction.HasCall() {
		hint := h.findHint(transaction)
		*hint = stepHint{extraSteps: min(max(hint.extraSteps, 2*int32(extraSteps), minExtraSteps), ledger.MaxDeclaredSteps)}
	}
}

// computeRetrySteps returns the declaration for the retry of a transaction for which extraSteps were too few.
func computeRetrySteps(extraSteps int) int {
	return min(retryStepFactor*max(extraSteps, minExtraSteps), ledger.MaxDeclaredSteps)
}

// computeMaxCallCount returns how many transactions with extraSteps each fit in one submission.
func computeMaxCallCount(extraSteps int) int {
	return min(ledger.MaxDeclaredSteps/max(extraSteps, 1), ledger.MaxTransactionsPerSubmission)
}
