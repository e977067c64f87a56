package disk

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestReplayRecoversBlocksThatEveryExecutorLost(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}), harness.UseFrequentCheckpoints)
	c := harness.OpenClient(t, d.GetClientProfilePath("maker", 0))
	submit := func(operations ...client.Operation) *client.Receipt {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		receipt, err := c.Submit(ctx, client.Transaction{Collection: "maker", Operations: operations})
		require.NoError(t, err)
		return receipt
	}
	value := bytes.Repeat([]byte{'x'}, 5000)
	for index := range 40 { // These writes pass several checkpoints.
		submit(client.Put("key/"+strconv.Itoa(index), value))
	}

	require.NoError(t, local.StopNodes(d.Nodes...))
	for _, node := range d.SelectNodes(func(node local.Node) bool { return node.ID.Role() != ledger.RoleFilter }) {
		if node.ID.Role() == ledger.RoleExecutor {
			for _, path := range require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), "*"))) {
				// No log holds the imported records.
				if node.ID.Index() > 0 || strings.HasSuffix(path, ".cordon") && !strings.HasPrefix(filepath.Base(path), "genesis-") {
					require.NoError(t, os.RemoveAll(path))
				}
			}
		}
		harness.RunCommand(t, "node", "replay", "--config", node.GetConfigPath())
	}
	d.StartNodes(d.Nodes...)
	d.WaitForConvergence()
	if actual := submit(client.Get("key/0")).Values[0].Data; !bytes.Equal(actual, value) {
		t.Fatalf("the record has %d bytes that differ from the written ones", len(actual))
	}
}
