package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestOperationsBackUpAndRestore(t *testing.T) {
	c := startConsortium(t, twoCompanies, harness.UseFrequentCheckpoints)
	orderer, executor := c.FindNode("maker-s0-orderer1"), c.FindNode("maker-s0-executor1")
	nodes := []local.Node{orderer, executor}
	backedUpHeight := c.GetCollectionStatuses(orderer)["maker"].Height
	for _, node := range nodes {
		// A backup counts in the metrics only if the node is ready at its start.
		harness.WaitUntil(t, func() error {
			harness.RunCommand(t, "node", "backup", "--config", node.GetConfigPath(), "--output", c.getPath(node.Name))
			_, err := os.Stat(node.GetDataDirectory() + ".last-backup")
			return err
		})
	}
	restoreOrderer := []string{"node", "restore", "--config", orderer.GetConfigPath()}
	expectFailure(t, "already running", append(restoreOrderer, c.getPath(orderer.Name))...)
	c.WaitForCheckpoints(executor, 2)

	c.KillNodes(nodes...)
	expectFailure(t, "must be empty", append(restoreOrderer, c.getPath(orderer.Name))...)
	c.checkInvalidBackups(orderer, c.getPath(executor.Name))
	for _, node := range nodes {
		harness.EraseDisk(t, node.GetDataDirectory())
		harness.RunCommand(t, "node", "restore", "--config", node.GetConfigPath(), c.getPath(node.Name))
	}
	c.StartNodes(nodes...)
	c.load.WaitForReceipts()
	c.finishAndCheck(nodes...)

	// Without its peers, a restored orderer shows what its backup held. With one peer
	// fewer than a quorum, its votes would be needed, and it must withhold them.
	peers := []local.Node{c.FindNode("maker-s0-orderer0"), c.FindNode("maker-s0-orderer2")}
	c.KillNodes(append(peers, orderer, c.FindNode("maker-s0-orderer3"))...)
	harness.EraseDisk(t, orderer.GetDataDirectory())
	harness.RunCommand(t, append(restoreOrderer, c.getPath(orderer.Name))...)
	c.LaunchNodes(orderer)
	if height := c.GetCollectionStatuses(orderer)["maker"].Height; height < backedUpHeight {
		t.Errorf("the restored orderer is at height %d, expected at least %d", height, backedUpHeight)
	}
	c.LaunchNodes(peers...)
	harness.WaitUntil(t, func() error {
		if wait := c.GetCollectionStatuses(peers[0])["maker"].WaitingFor; !strings.Contains(wait, "quorum") {
			t.Fatalf("a peer waits for %q, expected a quorum that excludes the restored orderer", wait)
		}
		if status, err := c.FetchStatus(orderer); err != nil || status.Network.Traffic["status"].ReceivedMessages < 20 {
			return fmt.Errorf("the orderers have not exchanged their state: %w", err)
		}
		return nil
	})
}

// checkInvalidBackups requires that neither a foreign, truncated or altered backup nor an unpacked one starts node.
func (c *consortium) checkInvalidBackups(node local.Node, foreignPath string) {
	expectRefusal := func(expected, path string) {
		harness.EraseDisk(c.t, node.GetDataDirectory())
		expectFailure(c.t, expected, "node", "restore", "--config", node.GetConfigPath(), path)
	}
	expectRefusal("is a backup of", foreignPath)
	expectFailure(c.t, "holds no store", "node", "backup", "--config", node.GetConfigPath(), "--output", c.getPath(node.Name))

	damagedPath := c.getPath("damaged")
	require.NoError(c.t, os.CopyFS(damagedPath, os.DirFS(c.getPath(node.Name))))
	chunkPath := require.Value(filepath.Glob(filepath.Join(damagedPath, "chunks", "*", "*")))[0]
	content := require.Value(os.ReadFile(chunkPath))
	content[len(content)/2] ^= 1
	require.NoError(c.t, os.WriteFile(chunkPath, content, 0o600))
	expectRefusal("checksum", damagedPath)
	require.NoError(c.t, os.Truncate(chunkPath, int64(len(content)/2)))
	expectRefusal("is damaged", damagedPath)
	require.NoError(c.t, os.Remove(filepath.Join(damagedPath, "manifest")))
	expectRefusal("not a complete backup", damagedPath)

	directory := require.Value(backup.Open(c.getPath(node.Name)))
	defer directory.Close()
	require.NoError(c.t, directory.ExtractFiles(c.t.Context(), node.GetDataDirectory()))
	expectFailure(c.t, `found version "2-backup"`, "node", "--config", node.GetConfigPath())
}
