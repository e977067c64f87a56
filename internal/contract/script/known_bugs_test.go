package script

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// Format 2 refuses this source. Format 1 accepted it, so a replay or a restart must still compile it.
func TestKnownBugLineTableOfFormat1IsUnbounded(t *testing.T) {
	head, tail, gap := "def f(a):\n ("+strings.Repeat("[a[0]],", 500), ") = a\n", strings.Repeat("\n", 100_000)
	measureCompilation := func(source string) int {
		return int(measureAllocation(func() {
			if _, failure := Compile("c.star", []byte(source), &Budget{Steps: MaxSteps, UsesFormat1Dialect: true}); failure != nil {
				t.Fatal(failure)
			}
		}))
	}
	adjacentBytes, distantBytes := measureCompilation(head+tail+gap), measureCompilation(head+gap+tail)
	var violation error
	if distantBytes > adjacentBytes+MaxMemoryBytes {
		violation = fmt.Errorf("moving whitespace raises the allocation from %d to %d bytes", adjacentBytes, distantBytes)
	}
	require.ExpectFailure(t, violation)
}
