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
