package script

import (
	"strings"
	"testing"
)

// The two sources differ only in the position of their whitespace.
func TestDistantAssignmentTargetsCostNoExtraMemory(t *testing.T) {
	head, tail := "def f(a):\n ("+strings.Repeat("a[0],", 3000)+"a[0]", ")="+strings.Repeat("1,", 3000)+"1\n"
	for _, whitespace := range []string{"\n", " "} {
		gap := strings.Repeat(whitespace, 100_000)
		adjacentBytes := measureAllocation(func() { compileProgram(t, head+tail+gap) })
		if distantBytes := measureAllocation(func() { compileProgram(t, head+gap+tail) }); distantBytes > 2*adjacentBytes {
			t.Errorf("a gap of %q raises the allocation from %d to %d bytes", whitespace, adjacentBytes, distantBytes)
		}
	}
}

func TestLineTableIsBounded(t *testing.T) {
	gap, targets := strings.Repeat("\n", 100_000), strings.Repeat("[a[0]],", 3000)
	for name, statement := range map[string]string{
		"calls":         strings.Repeat("a(", 70) + gap + "a" + strings.Repeat(",a)", 70),
		"assignment":    "(" + targets + gap + ") = a",
		"loop":          "for (" + gap + targets + ") in a: pass",
		"comprehension": "[0 for (" + gap + targets + ") in a]",
	} {
		if output, _, _ := runSource("def f(a):\n "+statement, "null"); !strings.Contains(output, "span too many lines") {
			t.Errorf("%s: got %q, expected a refusal of the source", name, output)
		}
	}
	compileProgram(t, "x = ["+strings.Repeat(`{"a":[1,-2]},`, 1000)+strings.Repeat(" ", 100_000)+"len('')]")
	compileProgram(t, wrapBody(strings.Repeat("if args:\n  args[0] += 1\n", 4000)))
}
