package daemon_test

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/unixsocket"
	"pinegate.example/cordon/internal/wire"
)

type erasingMachine struct {
	node.Machine
	erasedPosition uint64
}

func newErasingMachine(env node.Env, nodeConfig *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
	machine, err := daemon.NewMachine(env, nodeConfig, directory, store)
	return &erasingMachine{Machine: machine}, err
}

func (m *erasingMachine) GetStatus() node.Status {
	m.erasedPosition++
	return node.Status{Collections: []node.CollectionStatus{{Name: "maker", ErasedPosition: m.erasedPosition}}}
}

// stallBackup requests a backup, and then neither sends its list of known files nor reads. It returns once the copy exists.
func (n testNode) stallBackup() net.Conn {
	connection := require.Value(unixsocket.Dial(n.t.Context(), n.getPath("admin.sock")))
	n.t.Cleanup(func() { _ = connection.Close() })
	require.Value(fmt.Fprint(connection, "POST /backup-stream HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n"))
	transporttest.WaitUntil(n.t, "the copy exists", func() bool { return !durable.IsAbsent(n.getPath("data/backup")) })
	return connection
}

func (n testNode) getErasedPosition() uint64 {
	return require.Value(host.FetchStatus(n.t.Context(), n.getPath("admin.sock"))).Collections[0].ErasedPosition
}

func TestErasureReportWaitsForCopyOfBackup(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	defer n.stopProcess(n.startProcess(risingErasure))
	connection := n.stallBackup()
	position := n.getErasedPosition()
	if later := n.getErasedPosition(); later != position {
		t.Errorf("the erased position rose from %d to %d while the copy exists", position, later)
	}
	requireNoError(t, connection.Close())
	transporttest.WaitUntil(t, "the erased position rises", func() bool { return n.getErasedPosition() > position })
	if !durable.IsAbsent(n.getPath("data/backup")) {
		t.Error("the erased position rose before the copy was deleted")
	}
}

func TestStalledBackupEndsAndAdmitsTheNext(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	defer n.stopProcess(n.startProcess(shortBackupTimeout))
	n.stallBackup()
	transporttest.WaitUntil(t, "the copy is deleted", func() bool { return durable.IsAbsent(n.getPath("data/backup")) })
	transporttest.WaitUntil(t, "a backup succeeds", func() bool { return n.updateBackup() == nil })
}

func TestErasureReportWaitsForDeletionOfEarlierStores(t *testing.T) {
	for _, name := range []string{"data.corrupt-1", "data/unconverted-1"} {
		n := provisionNode(t, maker.Orderer(0))
		n.stopProcess(n.startProcess(noFault))
		requireNoError(t, os.Mkdir(n.getPath(name), 0o700))
		process := n.startProcess(risingErasure)
		status := require.Value(host.FetchStatus(t.Context(), n.getPath("admin.sock"))).Collections[0]
		if status.ErasedPosition != 0 || len(status.KeptStores) != 1 || !strings.HasSuffix(status.KeptStores[0], name) {
			t.Errorf("the status is %+v, expected no erased position because of %s", status, name)
		}
		if requireNoError(t, os.Remove(n.getPath(name))); n.getErasedPosition() == 0 {
			t.Errorf("no erasure is reported after the deletion of %s", name)
		}
		n.stopProcess(process)
	}
}
