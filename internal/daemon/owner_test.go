package daemon_test

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/datadir"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// expectForeignStore requires that the node exits without ever answering, and keeps its store.
func (n testNode) expectForeignStore() {
	var output strings.Builder
	command, exits := n.buildCommand(noFault), make(chan error, 1)
	command.Stderr = &output
	requireNoError(n.t, command.Start())
	go func() { exits <- command.Wait() }()
	transporttest.WaitUntil(n.t, "the node exits", func() bool {
		if _, err := host.FetchStatus(n.t.Context(), n.getPath("admin.sock")); err == nil {
			n.t.Fatal("the node runs on a foreign store")
		}
		return len(exits) > 0
	})
	if <-exits == nil || !strings.Contains(output.String(), kv.ErrForeignStore.Error()) {
		n.t.Fatalf("output is %q, expected a failure that names %q", &output, kv.ErrForeignStore)
	}
	n.expectQuarantineCount(0)
}

func TestNodeRefusesForeignStore(t *testing.T) {
	production, rehearsal := transporttest.NewConsortium(t), transporttest.NewConsortium(t)
	for name, c := range map[string]struct {
		sourceLedger        *transporttest.Consortium
		source, destination ledger.NodeID
	}{
		"executor of another ledger":  {rehearsal, maker.Executor(0), maker.Executor(0)},
		"executor of another company": {production, transporttest.Supplier.Executor(0), maker.Executor(0)},
		"orderer of another ledger":   {rehearsal, maker.Orderer(0), maker.Orderer(0)},
		"orderer of the same cluster": {production, maker.Orderer(1), maker.Orderer(0)},
		"another role":                {production, maker.Executor(0), maker.Orderer(0)},
	} {
		t.Run(name, func(t *testing.T) {
			source, destination := provisionNodeOf(t, c.sourceLedger, c.source), provisionNodeOf(t, production, c.destination)
			source.stopProcess(source.startProcess(noFault))
			requireNoError(t, os.Rename(source.getPath("data"), destination.getPath("data")))
			destination.expectForeignStore()
			requireNoError(t, os.Rename(destination.getPath("data"), source.getPath("data")))
			source.stopProcess(source.startProcess(noFault))
		})
	}
}

func TestExecutorAcceptsStoreOfItsPeer(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	source, destination := provisionNodeOf(t, consortium, maker.Executor(1)), provisionNodeOf(t, consortium, maker.Executor(0))
	source.stopProcess(source.startProcess(noFault))
	requireNoError(t, os.Rename(source.getPath("data"), destination.getPath("data")))
	destination.stopProcess(destination.startProcess(noFault))
}

// The initial store asserts that its orderer has never voted.
func TestOrdererRefusesInitialStoreOfItsPeer(t *testing.T) {
	consortium, peer := transporttest.NewConsortium(t), maker.Orderer(1)
	n := provisionNodeOf(t, consortium, maker.Orderer(0))
	requireNoError(t, datadir.Initialize(n.getPath("data"), consortium.BuildNodeConfig(t, peer), consortium.GetDirectory(peer), nil))
	n.expectForeignStore()
}
