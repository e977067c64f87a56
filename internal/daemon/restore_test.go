package daemon_test

import (
	"errors"
	"os"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// writeBackup runs the node, and returns the path of its backup.
func (n testNode) writeBackup() string {
	process := n.startProcess(noFault)
	require.Value(daemon.UpdateBackup(n.t.Context(), n.getPath("config.json"), n.getPath("backup")))
	n.stopProcess(process)
	return n.getPath("backup")
}

func TestRestoreRefusesBackupOfAnotherLedgerWithEqualNames(t *testing.T) {
	for _, id := range []ledger.NodeID{maker.Executor(0), maker.Orderer(0)} {
		rehearsal, production := transporttest.NewConsortium(t), transporttest.NewConsortium(t)
		path, n := provisionNodeOf(t, rehearsal, id).writeBackup(), provisionNodeOf(t, production, id)
		require.ErrorIs(t, daemon.Restore(t.Context(), n.getPath("config.json"), path), kv.ErrForeignStore)
	}
}

func TestRestoreFollowsSymbolicLink(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	target := n.getPath("volume")
	requireNoError(t, errors.Join(os.Mkdir(target, 0o700), os.Symlink(target, n.getPath("data"))))
	backupPath := n.writeBackup()
	if daemon.Restore(t.Context(), n.getPath("config.json"), backupPath) == nil {
		t.Fatal("Restore accepted a link to a directory that holds a store")
	}
	requireNoError(t, errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o700), daemon.Restore(t.Context(), n.getPath("config.json"), backupPath)))
	if require.Value(os.Readlink(n.getPath("data"))) != target || len(require.Value(os.ReadDir(target))) == 0 {
		t.Fatalf("the restored store is not in %s", target)
	}
	n.stopProcess(n.startProcess(noFault))
}
