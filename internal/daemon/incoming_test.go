package daemon_test

import (
	"os"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/datadir"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// An executor that recovers from a lost disk is not ready while a peer is down.
func TestNewEmptyCollectionIsNotTakenForLostDisk(t *testing.T) {
	consortium, id := transporttest.NewConsortium(t), maker.Executor(0)
	for name, prepareDirectory := range map[string]func(path string) error{
		"bundle": func(path string) error {
			return datadir.Initialize(path, consortium.BuildNodeConfig(t, id), consortium.GetDirectory(id), nil)
		},
		"update": func(path string) error {
			return os.MkdirAll(daemon.GetIncomingPath(path, ledger.CollectionID(consortium.Shared)), 0o700)
		},
		"lost disk": func(string) error { return nil },
	} {
		n := provisionNodeOf(t, consortium, id)
		requireNoError(t, prepareDirectory(n.getPath("data")))
		n.stopProcess(n.startProcess(noFault))
		store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.RecordOptions()))
		if isRecovering := require.Value(records.NewStore(store).IsRecovering(consortium.Shared)); isRecovering != (name == "lost disk") {
			t.Errorf("%s: isRecovering is %v", name, isRecovering)
		}
		requireNoError(t, store.Close())
	}
}
