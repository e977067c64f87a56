package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestRestoreKeepsDataDirectoryDuringExtraction(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, fillEmptyDirectory(directory, func(stagingPath string) error {
		if _, err := os.Stat(directory); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(stagingPath, "table"), nil, 0o600)
	}))
	require.Value(os.Stat(filepath.Join(directory, "table")))
}

func TestRepeatedRestoreFinishesInstallationInMountPoint(t *testing.T) {
	original := isMountPoint
	t.Cleanup(func() { isMountPoint = original })
	AssumeMountPoints()
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, installingName, "tables"), 0o700))
	if err := fillEmptyDirectory(directory, nil); err == nil || !strings.Contains(err.Error(), "start the node") {
		t.Fatalf("the error is %v, expected a request to start the node", err)
	}
	require.Value(os.Stat(filepath.Join(directory, "tables")))
}

func TestAbandonedStoresAreDeleted(t *testing.T) {
	writeNothing := func(string) error { return nil }
	restoreStore := func(directory string) error { return fillEmptyDirectory(directory, writeNothing) }
	for name, test := range map[string]struct {
		suffix       string
		runOperation func(directory string) error
	}{
		"start after a partial successor":    {".successor.partial", finishRenamedReplacement},
		"restore after a partial successor":  {".successor.partial", restoreStore},
		"restore after a complete successor": {".successor", restoreStore},
		"quarantine after a partial restore": {".partial", func(directory string) error {
			_, err := moveDirectoryAside(directory, writeNothing)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.MkdirAll(filepath.Join(directory+test.suffix, "tables"), 0o700))
			require.NoError(t, test.runOperation(directory))
			if remaining := require.Value(filepath.Glob(directory + "*/tables")); len(remaining) > 0 {
				t.Errorf("%v remains, expected its deletion", remaining)
			}
		})
	}
}
