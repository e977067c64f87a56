package script

import "testing"

func TestSliceIsChargedBeforeItIsBuilt(t *testing.T) {
	for _, global := range []string{"'a' * 1000000", "range(30000)"} {
		program := compileProgram(t, wrapBody("LARGE[::-1]")+"LARGE = "+global)
		var failure *Error
		byteCount := measureAllocation(func() { _, _, failure = program.Run(newCall("null"), &Budget{Steps: 4000}) })
		if failure == nil || failure.Kind != KindStepLimit || byteCount > 100_000 {
			t.Errorf("a slice of %s with 4,000 steps allocates %d bytes, and ends with %v", global, byteCount, failure)
		}
	}
}
