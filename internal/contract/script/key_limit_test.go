package script

import (
	"strconv"
	"strings"
	"testing"
)

func TestFormat2KeepsItsKeyLimitAndLookupCharge(t *testing.T) {
	source := "def run_keys(count): return [read(str(index)) for index in range(count)]\ndef run(ctx, count): pass\n"
	program, failure := Compile("keys", []byte(source), &Budget{Steps: MaxSteps})
	if failure != nil {
		t.Fatal(failure)
	}
	declareKeys := func(keyCount int, isFormat2 bool) (usedSteps int, failure *Error) {
		budget := Budget{Steps: MaxSteps, HasFormat2KeyLimit: isFormat2}
		_, failure = program.DeclareKeys(&Call{Function: "run", Arguments: []byte(strconv.Itoa(keyCount))}, &budget)
		return MaxSteps - budget.Steps, failure
	}
	if _, failure := declareKeys(257, true); failure == nil || !strings.Contains(failure.Error(), "more than 256 distinct keys") {
		t.Errorf("257 keys in format 2 end with %v", failure)
	}
	expectedSteps, _ := declareKeys(256, false)
	for keyCount := maxSearchedKeys; keyCount < 256; keyCount++ {
		expectedSteps += keyCount/2 - maxSearchedKeys/2
	}
	if usedSteps, failure := declareKeys(256, true); failure != nil || usedSteps != expectedSteps {
		t.Errorf("256 keys in format 2 take %d steps and end with %v, expected %d steps", usedSteps, failure, expectedSteps)
	}
}
