package harness

import (
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

// OpenClient returns an SDK client for the profile at profilePath, and closes it when t ends.
func OpenClient(t testing.TB, profilePath string) *client.Client {
	t.Helper()
	opened, err := client.Open(profilePath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}
