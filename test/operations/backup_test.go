package operations

import (
	"archive/zip"
	"fmt"
	"os"
	"strings"
	"testing"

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
		harness.RunCommand(t, "node", "backup", "--config", node.GetConfigPath(), "--output", c.getPath(node.Name+".zip"))
	}
	restoreOrderer := []string{"node", "restore", "--config", orderer.GetConfigPath()}
	expectFailure(t, "already running", append(restoreOrderer, c.getPath(orderer.Name+".zip"))...)
	c.WaitForCheckpoints(executor, 2)

	c.KillNodes(nodes...)
	expectFailure(t, "must be empty", append(restoreOrderer, c.getPath(orderer.Name+".zip"))...)
	c.checkInvalidBackups(orderer, c.getPath(executor.Name+".zip"))
	for _, node := range nodes {
		harness.EraseDisk(t, node.GetDataDirectory())
		harness.RunCommand(t, "node", "restore", "--config", node.GetConfigPath(), c.getPath(node.Name+".zip"))
	}
	c.StartNodes(nodes...)
	c.load.WaitForReceipts()
	c.finishAndCheck(nodes...)

	// Without its peers, a restored orderer shows what its backup held. With one peer
	// fewer than a quorum, its votes would be needed, and it must withhold them.
	peers := []local.Node{c.FindNode("maker-s0-orderer0"), c.FindNode("maker-s0-orderer2")}
	c.KillNodes(append(peers, orderer, c.FindNode("maker-s0-orderer3"))...)
	harness.EraseDisk(t, orderer.GetDataDirectory())
	harness.RunCommand(t, append(restoreOrderer, c.getPath(orderer.Name+".zip"))...)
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
	path := c.getPath(node.Name + ".zip")
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	truncatedPath := c.writeFile("truncated.zip", string(content[:len(content)/2]))
	content[len(content)/2] ^= 1
	for invalidPath, expected := range map[string]string{
		foreignPath: "is a backup of", truncatedPath: "not a complete backup", c.writeFile("altered.zip", string(content)): "checksum",
	} {
		harness.EraseDisk(c.t, node.GetDataDirectory())
		expectFailure(c.t, expected, "node", "restore", "--config", node.GetConfigPath(), invalidPath)
	}
	archive, err := zip.OpenReader(path)
	require.NoError(c.t, err)
	defer func() { _ = archive.Close() }()
	require.NoError(c.t, os.CopyFS(node.GetDataDirectory(), archive))
	expectFailure(c.t, `found version "2-backup"`, "node", "--config", node.GetConfigPath())
}
