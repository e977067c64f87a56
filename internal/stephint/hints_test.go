package stephint

import (
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func newTransaction() *contract.Transaction {
	operation := &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "stock", Function: "move", Version: 1, Arguments: []byte("{}")}}}
	return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{operation}})))
}

// runCalls keeps pendingCount attempts unanswered. It returns the retries, and the steps that all attempts declare.
func runCalls(hints *Hints, callCount, pendingCount, neededSteps int) (retryCount, declaredSteps int) {
	transaction := newTransaction()
	var pending []int
	for callCount > 0 || len(pending) > 0 {
		for ; callCount > 0 && len(pending) < pendingCount; callCount-- {
			pending = append(pending, hints.TakeExtraSteps(transaction))
		}
		extraSteps, result := pending[0], &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
		if pending, declaredSteps = pending[1:], declaredSteps+extraSteps; ledger.FreeSteps+extraSteps < neededSteps {
			result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED}
		}
		if retrySteps := hints.RecordResult(transaction, extraSteps, result); retrySteps > 0 {
			retryCount, pending = retryCount+1, append(pending, retrySteps)
		}
	}
	return retryCount, declaredSteps
}

func TestDeclarationCoversTheEstimateAndTheHint(t *testing.T) {
	var hints Hints
	transaction := newTransaction()
	for _, test := range []struct{ estimatedSteps, expected int }{{1000, 0}, {10_000, 32_768}, {script.MaxSteps, ledger.MaxDeclaredSteps}} {
		if transaction.EstimatedSteps = test.estimatedSteps; hints.TakeExtraSteps(transaction) != test.expected {
			t.Errorf("an estimate of %d steps declares %d, expected %d", test.estimatedSteps, hints.TakeExtraSteps(transaction), test.expected)
		}
	}
	// The estimate omits the transaction's calls that have only static keys.
	runCalls(&hints, 10, 1, 100_000)
	if transaction.EstimatedSteps = 10_000; hints.TakeExtraSteps(transaction) < 100_000-ledger.FreeSteps {
		t.Error("an estimate has lowered the function's hint")
	}
}

func TestStepHintsFollowTheCostOfAFunction(t *testing.T) {
	const callCount = 10_000
	var hints Hints
	if retryCount, _ := runCalls(&hints, 1, 1, script.MaxSteps); retryCount != 3 {
		t.Errorf("the first call at the limit took %d retries, expected 3", retryCount)
	}
	if _, declaredSteps := runCalls(&hints, callCount, 1, 100); declaredSteps > 64<<20 {
		t.Errorf("cheap calls after an expensive one declared %d steps", declaredSteps)
	}
	if retryCount, declaredSteps := runCalls(&hints, callCount, 1, 20_000); retryCount > callCount/100 || declaredSteps > callCount*20_000 {
		t.Errorf("calls of 20,000 steps took %d retries, and declared %d steps", retryCount, declaredSteps)
	}
}

func TestHintSurvivesABacklog(t *testing.T) {
	const callCount, pendingCount, neededSteps = 200_000, 2_000, ledger.FreeSteps + 700
	var hints Hints
	retryCount, declaredSteps := runCalls(&hints, callCount, pendingCount, neededSteps)
	if retryCount > pendingCount+callCount/1000 || declaredSteps > callCount*1500 {
		t.Errorf("calls of %d steps took %d retries, and declared %d steps", neededSteps, retryCount, declaredSteps)
	}
	if runCalls(&hints, callCount, pendingCount, 100); hints != (Hints{}) {
		t.Errorf("after %d calls within the free steps, the hints are %v, expected none", callCount, hints)
	}
}
