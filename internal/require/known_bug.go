package require

import "testing"

// ExpectFailure marks a deterministic check as failing because of an open bug, which the README's known issues
// describe. violation is the check's result. The test fails if it is nil, so that the marker goes with the fix.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known bug no longer shows: assert the correct behavior, and update the README's known issues")
	}
	t.Logf("expected failure: %v", violation)
}
