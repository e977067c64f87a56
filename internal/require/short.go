package require

import (
	"os"
	"testing"
)

// SkipIfShort skips a test under -short. Call it in a test that starts a deployment, takes
// more than about a second of CPU time, or waits for several seconds.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is too slow for -short")
	}
}

// SkipUnlessCI ends a test that lacks a tool or a privilege. With CI=true the test fails, so that CI checks everything.
func SkipUnlessCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI=true allows no skip: "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}
