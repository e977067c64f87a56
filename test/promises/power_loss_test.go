package promises

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// runPowerLoss kills every node, and saves the disks for the fault "old-disk".
func (in *injector) runPowerLoss() {
	in.KillNodes(in.Nodes...)
	if in.discardUnsyncedWrites != nil {
		for _, node := range in.Nodes {
			in.syncTree(node.GetLogPath())
		}
		markerPath := getScratchPath(in.Deployment, "unsynced")
		require.NoError(in.t, os.WriteFile(markerPath, []byte("marker"), 0o600))
		in.discardUnsyncedWrites()
		if content, _ := os.ReadFile(markerPath); string(content) == "marker" {
			in.t.Fatalf("the unsynced file %s survived the power loss", markerPath)
		}
		require.NoError(in.t, os.RemoveAll(markerPath))
	}
	for _, node := range in.Nodes {
		if node.ID.Role() != ledger.RoleFilter {
			in.replaceDirectory(node.GetDataDirectory()+oldCopySuffix, node.GetDataDirectory())
		}
	}
}

// copyProfileFromImage returns a path of the profile that stays readable during a power loss. A gateway or a mirror keeps running then,
// so none of its files may be on the image: an open one prevents the unmount, and a missing token is replaced.
func copyProfileFromImage(t *testing.T, path string) string {
	if !*shouldDiscardUnsynced {
		return path
	}
	copyPath := filepath.Join(t.TempDir(), filepath.Base(path))
	require.NoError(t, os.WriteFile(copyPath, require.Value(os.ReadFile(path)), 0o600))
	return copyPath
}

// syncTree makes the files at and below root survive a power loss. It is for files that no node has to sync.
func (in *injector) syncTree(root string) {
	if in.discardUnsyncedWrites == nil {
		return
	}
	require.NoError(in.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}))
}
