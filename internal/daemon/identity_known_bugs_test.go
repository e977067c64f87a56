package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// checkCopyIsDetected returns an error if an orderer would trust the voting records in directory.
func checkCopyIsDetected(directory string) error {
	if !require.Value(isCopiedDirectory(directory)) {
		return errors.New("the copy counts as the original directory")
	}
	return nil
}

// A directory of v0.2.0 has a store and no identity file.
func TestKnownBugCopyWithoutIdentityFileIsUndetected(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(original, "votes"), []byte("term 1"), 0o600))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.ExpectFailure(t, checkCopyIsDetected(copied), "counts as the original")
}

// Only a start or an orderly stop replaces the identity file, and a write in place keeps its inode.
func TestKnownBugCopyWrittenBackAfterKillIsUndetected(t *testing.T) {
	checkOverwrittenDirectory := func(isKilled bool) error {
		original, copied := t.TempDir(), t.TempDir()
		require.NoError(t, writeIdentityFile(original, readFileIdentity))
		require.NoError(t, os.WriteFile(filepath.Join(original, "votes"), []byte("term 1"), 0o600))
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
		require.NoError(t, os.WriteFile(filepath.Join(original, "votes"), []byte("term 2"), 0o600))
		if !isKilled {
			require.NoError(t, writeIdentityFile(original, readFileIdentity))
		}
		for _, entry := range require.Value(os.ReadDir(copied)) {
			content := require.Value(os.ReadFile(filepath.Join(copied, entry.Name())))
			require.NoError(t, os.WriteFile(filepath.Join(original, entry.Name()), content, 0o600))
		}
		return checkCopyIsDetected(original)
	}
	require.NoError(t, checkOverwrittenDirectory(false))
	require.ExpectFailure(t, checkOverwrittenDirectory(true), "counts as the original")
}
