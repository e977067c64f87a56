package require

import (
	"regexp"
	"testing"
)

// ExpectFailure marks a deterministic check as failing because of an open bug, which docs/known-issues.md
// describes. violation is the check's result. The test fails if it is nil, so that the marker goes with the fix. It also
// fails if the violation's text does not match the regular expression pattern, so that the marker hides no other failure.
func ExpectFailure(t testing.TB, violation error, pattern string) {
	t.Helper()
	switch {
	case violation == nil:
		t.Fatalf("the known bug no longer shows: assert the correct behavior, and update docs/known-issues.md")
	case !regexp.MustCompile(pattern).MatchString(violation.Error()):
		t.Fatalf("violation = %q, expected a match of %q", violation, pattern)
	default:
		t.Logf("expected failure: %v", violation)
	}
}
