package client

import (
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestStepHintsFollowTheCostOfAFunction(t *testing.T) {
	const callCount = 10_000
	operation := &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "stock", Function: "move", Version: 1, Arguments: []byte("{}")}}}
	transaction := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{operation}})))
	var hints stepHints
	// runCalls returns the retries, and the steps that all attempts declare.
	runCalls := func(count, neededSteps int) (retryCount, declaredSteps int) {
		for range count {
			extraSteps := hints.takeExtraSteps(transaction)
			for declaredSteps += extraSteps; ledger.FreeSteps+extraSteps < neededSteps; declaredSteps += extraSteps {
				hints.recordShortage(transaction, extraSteps)
				retryCount, extraSteps = retryCount+1, computeRetrySteps(extraSteps)
			}
		}
		return retryCount, declaredSteps
	}
	if retryCount, _ := runCalls(1, script.MaxSteps); retryCount != 3 {
		t.Errorf("the first call at the limit took %d retries, expected 3", retryCount)
	}
	if _, declaredSteps := runCalls(callCount, 100); declaredSteps > 8*hintCreditSteps {
		t.Errorf("cheap calls after an expensive one declared %d steps", declaredSteps)
	}
	if retryCount, declaredSteps := runCalls(callCount, 20_000); retryCount > callCount/100 || declaredSteps > callCount*20_000 {
		t.Errorf("calls of 20,000 steps took %d retries, and declared %d steps", retryCount, declaredSteps)
	}
}
