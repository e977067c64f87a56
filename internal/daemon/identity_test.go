package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestIdentityFileDetectsCopies(t *testing.T) {
	original, copied, renamed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	requireCopied := func(description, directory string, expected bool) {
		t.Helper()
		if actual := require.Value(isCopiedDirectory(directory)); actual != expected {
			t.Errorf("isCopiedDirectory of %s = %t, expected %t", description, actual, expected)
		}
	}
	requireCopied("a new directory", original, false)
	require.NoError(t, writeIdentityFile(original, readFileIdentity))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	requireCopied("a copy", copied, true)

	path := filepath.Join(renamed, IdentityFileName)
	require.NoError(t, os.Rename(original, renamed))
	require.NoError(t, os.Chmod(path, 0o640))
	requireCopied("a renamed directory with another mode", renamed, false)

	require.NoError(t, writeIdentityFile(renamed, readFileIdentity))
	require.NoError(t, os.WriteFile(path, require.Value(os.ReadFile(filepath.Join(copied, IdentityFileName))), 0o600))
	requireCopied("a directory that an earlier copy has overwritten in place", renamed, true)

	require.NoError(t, writeIdentityFile(renamed, readFileIdentity))
	requireCopied("a renewed directory", renamed, false)
	require.NoError(t, invalidateStoreIdentity(renamed))
	requireCopied("an invalidated directory", renamed, true)
}
