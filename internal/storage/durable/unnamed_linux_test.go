package durable

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// A process that is killed during the write therefore leaves no plaintext.
func TestIncompleteFileHasNoName(t *testing.T) {
	probe, err := createUnnamedFile(t.TempDir())
	if err != nil {
		require.SkipUnlessCI(t, "the file system lacks O_TMPFILE: %v", err)
	}
	require.NoError(t, probe.Close())
	for _, writeFile := range []func(string, func(*os.File) error) error{CreateFileWith, ReplaceOpenFile} {
		directory := t.TempDir()
		path := filepath.Join(directory, "backup.zip")
		require.NoError(t, writeFile(path, func(file *os.File) error {
			_, err := file.WriteString("records")
			if entries := require.Value(os.ReadDir(directory)); len(entries) > 0 {
				t.Errorf("the directory has %v during the write, expected no entry", entries)
			}
			return err
		}))
		if content, entries := require.Value(os.ReadFile(path)), require.Value(os.ReadDir(directory)); string(content) != "records" || len(entries) != 1 {
			t.Errorf("the output is %q and the directory has %v, expected only the complete output", content, entries)
		}
	}
}
