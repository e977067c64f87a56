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

// Format 2 refuses this source. Format 1 accepted it, so a replay or a restart must still compile it.
func TestLineTableOfFormat1IsBounded(t *testing.T) {
	head, tail, gap := "def f(a):\n ("+strings.Repeat("[a[0]],", 500), ") = a\n", strings.Repeat("\n", 100_000)
	measureCompilation := func(source string) int {
		return int(measureAllocation(func() {
			if _, failure := Compile("c.star", []byte(source), &Budget{Steps: MaxSteps, UsesFormat1Dialect: true}); failure != nil {
				t.Fatal(failure)
			}
		}))
	}
	adjacentBytes, distantBytes := measureCompilation(head+tail+gap), measureCompilation(head+gap+tail)
	if distantBytes > adjacentBytes+MaxMemoryBytes {
		t.Errorf("moving whitespace raises the allocation from %d to %d bytes", adjacentBytes, distantBytes)
	}
}

// Only the position of the gap, which follows the failure, decides whether a source gets compact positions.
func TestCompactPositionsChangeNoMessage(t *testing.T) {
	head, tail, gap := "\ndef large(a):\n ("+strings.Repeat("[a[0]],", 30), ") = a\n", strings.Repeat("\n", 100_000)
	for _, source := range []string{
		"x = 1\ny =   x + ''", "x = [1]\n(x[0],\n [y, z]) = 1, 2", "x = {}\nx['a'] += 1", "x = missing", "x = 1\nx = 2",
		"def f(a):\n while a:\n  return a.b\nx = f(1)", "x = (lambda a: -a)('')", "x = [a for a, b in [1]]", "x = [1][::0]",
		"def f_keys(): pass\ndef f(ctx, args): pass", "def f(*, a): pass\nx = f(**{'b': 1})", "def f(a, a): pass",
		"def f():\n a = b\n b = 1\nx = f()", "x = {'a': 1, 'a': 2}", "def f():\n for a in 1: pass\nx = 1 if f() else 2",
	} {
		compileFailure := func(padding string) Error {
			_, failure := Compile("c.star", []byte(source+padding), &Budget{Steps: MaxSteps, UsesFormat1Dialect: true})
			if failure == nil || !strings.HasPrefix(failure.Message, "c.star:") {
				t.Fatalf("%q: got %v, expected a failure with a position", source, failure)
			}
			return *failure
		}
		if actual, expected := compileFailure(head+gap+tail), compileFailure(head+tail+gap); actual != expected {
			t.Errorf("%q: got %+v, expected %+v", source, actual, expected)
		}
	}
}
