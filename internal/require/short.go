package require

import "testing"

// SkipIfShort skips a test under -short. Call it in a test that starts a deployment, takes
// more than about a second of CPU time, or waits for several seconds.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is too slow for -short")
	}
}
