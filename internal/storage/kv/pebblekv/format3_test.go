package pebblekv

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
)

func TestFormat3MarkerSurvivesPowerLoss(t *testing.T) {
	fileSystem, options := vfs.NewCrashableMem(), RecordOptions()
	options.FileSystem = fileSystem
	store := require.Value(Open("/store", options))
	defer store.Close()
	require.NoError(t, store.MarkFormat3())
	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/store/" + format3Marker)
	require.NoError(t, err)
}

func TestBackupOfReopenedStoreHasFormat3MarkerOnlyIfStoreHasIt(t *testing.T) {
	directory := t.TempDir()
	for _, expected := range []bool{false, true} {
		store, backupPath := require.Value(Open(directory, RecordOptions())), filepath.Join(t.TempDir(), "backup")
		require.NoError(t, store.WriteBackup(backupPath))
		require.NoError(t, require.Value(OpenBackup(backupPath, RecordOptions())).Close())
		if _, err := os.Stat(filepath.Join(backupPath, format3Marker)); (err == nil) != expected {
			t.Errorf("the restored marker has the error %v, expected it to exist: %t", err, expected)
		}
		require.NoError(t, store.MarkFormat3())
		require.NoError(t, store.Close())
	}
}
