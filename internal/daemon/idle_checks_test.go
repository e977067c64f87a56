package daemon_test

import (
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestStatusOfIdleNodeNamesFailedDiskProbe(t *testing.T) {
	for _, id := range []ledger.NodeID{maker.Orderer(0), maker.Executor(0)} {
		n := provisionNode(t, id)
		command := n.startProcess(failedProbeFault)
		transporttest.WaitUntil(t, "the status names the disk", func() bool {
			status, err := host.FetchStatus(t.Context(), n.getPath("admin.sock"))
			return err == nil && strings.Contains(status.UnreadyCause, syscall.EIO.Error())
		})
		n.stopProcess(command)
	}
}
