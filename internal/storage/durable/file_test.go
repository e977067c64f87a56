package durable

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestRepetitionRemovesTemporaryFileOfKilledProcess(t *testing.T) {
	for name, writeFile := range map[string]func(string) error{
		"create":  func(path string) error { return CreateFileWith(path, func(*os.File) error { return nil }) },
		"replace": func(path string) error { return ReplaceFile(path, nil, 0o600) },
	} {
		directory := t.TempDir()
		path, unrelatedPath := filepath.Join(directory, "backup[1].zip"), filepath.Join(directory, ".backup[1].zip.2026")
		require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
		// The end of a process closes its files.
		abandoned := require.Value(createHiddenFile(path))
		require.NoError(t, abandoned.Close())
		require.NoError(t, writeFile(path))
		if !IsAbsent(abandoned.Name()) || IsAbsent(unrelatedPath) {
			t.Errorf("%s left %v, expected the output and the unrelated file", name, require.Value(os.ReadDir(directory)))
		}
	}
}

func TestConcurrentWriterKeepsItsTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.csv")
	require.NoError(t, ReplaceFileWith(path, 0o600, func(io.Writer) error { return ReplaceFile(path, nil, 0o600) }))
}

func TestAnyOutputRemovesTemporaryFileOfKilledProcess(t *testing.T) {
	directory := t.TempDir()
	abandoned := require.Value(createHiddenFile(filepath.Join(directory, "backup-1.zip")))
	require.NoError(t, abandoned.Close())
	require.NoError(t, CreateFileWith(filepath.Join(directory, "backup-2.zip"), func(*os.File) error { return nil }))
	if !IsAbsent(abandoned.Name()) {
		t.Errorf("%s exists after the next backup", abandoned.Name())
	}
}
