package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestReplaceFileAfterCallsBackBetweenWriteAndRename(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path, errCallback := filepath.Join(directory, "output"), errors.New("callback failed")
	require.ErrorIs(t, ReplaceFileAfter(path, []byte("content"), 0o600, func() error {
		entries := require.Value(os.ReadDir(directory))
		if len(entries) != 1 || !IsAbsent(path) {
			t.Fatalf("the directory has %v, expected only a temporary file", entries)
		}
		if content := require.Value(os.ReadFile(filepath.Join(directory, entries[0].Name()))); string(content) != "content" {
			t.Errorf("the temporary file has %q, expected the whole content", content)
		}
		return errCallback
	}), errCallback)
	if entries := require.Value(os.ReadDir(directory)); len(entries) > 0 {
		t.Errorf("the failed call left %v, expected no file", entries)
	}
}
