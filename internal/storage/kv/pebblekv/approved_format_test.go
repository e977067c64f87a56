package pebblekv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
)

func TestApprovalMarkerSurvivesPowerLoss(t *testing.T) {
	fileSystem, options := vfs.NewCrashableMem(), RecordOptions()
	options.FileSystem = fileSystem
	store := require.Value(Open("/store", options))
	defer store.Close()
	require.NoError(t, store.MarkApprovedFormat(4))
	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/store/CORDON-FORMAT-4")
	require.NoError(t, err)
}

func TestBackupOfReopenedStoreHasApprovalMarkerOnlyIfStoreHasIt(t *testing.T) {
	directory := t.TempDir()
	for _, expected := range []bool{false, true} {
		store, backupPath := require.Value(Open(directory, RecordOptions())), filepath.Join(t.TempDir(), "backup")
		require.NoError(t, store.WriteBackup(backupPath))
		require.NoError(t, require.Value(OpenBackup(backupPath, RecordOptions())).Close())
		if _, err := os.Stat(filepath.Join(backupPath, "CORDON-FORMAT-4")); (err == nil) != expected {
			t.Errorf("the restored marker has the error %v, expected it to exist: %t", err, expected)
		}
		require.NoError(t, store.MarkApprovedFormat(4))
		require.NoError(t, store.Close())
	}
}
