package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var twoShards = harness.Topology{Companies: twoCompanies.Companies, ShardCount: 2, SharedCollections: twoCompanies.SharedCollections}

// waitForEpoch waits until every running orderer that has collection is in epoch, except for the nodes in exempt.
func (c *consortium) waitForEpoch(collection string, epoch uint32, exempt ...local.Node) {
	c.t.Helper()
	harness.WaitUntil(c.t, func() error {
		for _, node := range c.ListActiveNodes() {
			if node.ID.Role() != ledger.RoleOrderer || slices.Contains(exempt, node) {
				continue
			}
			if status, isMember := c.GetCollectionStatuses(node)[collection]; isMember && (status.Epoch != epoch || status.PendingChangeCount > 0) {
				return fmt.Errorf("%s has the status %+v, expected epoch %d", node.Name, status, epoch)
			}
		}
		return nil
	})
}

// findSeatShard returns the shard whose orderers vote in collection for the maker.
func (c *consortium) findSeatShard(collection string) int {
	if c.GetCollectionStatuses(c.FindNode("maker-s0-orderer0"))[collection].Leader != "" {
		return 0
	}
	return 1
}

func (c *consortium) eraseAndRestart(nodes ...local.Node) {
	c.t.Helper()
	c.KillNodes(nodes...)
	for _, node := range nodes {
		harness.EraseDisk(c.t, node.GetDataDirectory())
	}
	c.StartNodes(nodes...)
}

func TestOperationsMoveSeat(t *testing.T) {
	c := startConsortium(t, twoShards, harness.UseFrequentCheckpoints)
	collections := []string{"maker", "maker+supplier"}
	// These followers and voters lose their voting records before their roles change, and the others are needed afterwards.
	emptiedBefore := []local.Node{c.FindNode("maker-s0-orderer1"), c.FindNode("maker-s1-orderer1")}
	c.eraseAndRestart(emptiedBefore...)
	shards := map[string]int{}
	for _, collection := range collections {
		shards[collection] = 1 - c.findSeatShard(collection)
		c.runAs("maker", "collection move-seat --collection %s --shard %d", collection, shards[collection])
	}
	expectFailure(t, "already on shard", "collection", "move-seat", "--collection=maker", fmt.Sprint("--shard=", shards["maker"]), "--dir", c.GetCompanyDirectory("maker"))
	c.updateNodes("maker")
	for _, collection := range collections {
		if c.waitForEpoch(collection, 1); c.findSeatShard(collection) != shards[collection] {
			t.Errorf("the seat in %s is not on shard %d", collection, shards[collection])
		}
	}
	c.waitForEpoch("supplier", 0)
	c.load.WaitForReceipts()

	emptiedAfter := []local.Node{c.FindNode("maker-s0-orderer2"), c.FindNode("maker-s1-orderer2"), c.FindNode("supplier-s0-orderer2"), c.FindNode("supplier-s1-orderer2")}
	c.eraseAndRestart(emptiedAfter...)
	c.checkAudits()
	c.finishAndCheck(slices.Concat(emptiedBefore, emptiedAfter)...)
}

// checkAudits requires that both members verify the same shared log, through its current block.
func (c *consortium) checkAudits() {
	c.t.Helper()
	height := fmt.Sprint("--height=", c.GetCollectionStatuses(c.FindNode("supplier-s0-orderer0"))["maker+supplier"].Height)
	c.load.WaitForReceipts()
	if maker, supplier := c.auditLog("maker+supplier", "--company=maker", height), c.auditLog("maker+supplier", "--company=supplier", height); maker.Hash != supplier.Hash {
		c.t.Errorf("the maker verified %+v, and the supplier %+v", maker, supplier)
	}
}

// installReplacement stops node, and starts the bundle in outputDirectory with an empty disk.
func (c *consortium) installReplacement(node local.Node, outputDirectory string) {
	c.t.Helper()
	c.KillNodes(node)
	require.NoError(c.t, os.Rename(filepath.Join(outputDirectory, node.Name, "config.json"), node.GetConfigPath()))
	if node.ID.Role() == ledger.RoleOrderer {
		harness.EraseDisk(c.t, node.GetDataDirectory())
	}
	c.StartNodes(node)
}

func TestOperationsReplaceOrdererAndFilter(t *testing.T) {
	c := startConsortium(t, twoShards, harness.UseFrequentCheckpoints)
	shard := c.findSeatShard("maker+supplier")
	findNode := func(name string) local.Node { return c.FindNode(fmt.Sprintf("maker-s%d-%s", shard, name)) }
	replaced, peer, filter := findNode("orderer0"), findNode("orderer1"), findNode("row0-filter0")
	oldConfig := require.Value(config.ReadNodeConfig(replaced.GetConfigPath()))
	require.NoError(t, config.SaveNodeConfig(c.getPath("old", "config.json"), oldConfig))

	c.runAs("maker", "company replace-node --reuse-addresses %s --output %s", replaced.GetConfigPath(), c.getPath("orderer"))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("orderer"))
	c.waitForEpoch("maker+supplier", 1, replaced)
	c.waitForEpoch("maker", 1, replaced)
	waitForRefusal := func(expected string) {
		harness.WaitUntil(t, func() error {
			if !strings.Contains(c.ReadLog(peer), expected) {
				return fmt.Errorf("the log of %s lacks %q", peer.Name, expected)
			}
			return nil
		})
	}
	// The old machine still runs. Given its successor's certificate, it connects and attests with its retired key.
	waitForRefusal("certificate of " + replaced.Name + " is retired")
	oldConfig.Tls = require.Value(config.ReadNodeConfig(c.getPath("orderer", replaced.Name, "config.json"))).Tls
	c.KillNodes(replaced)
	require.NoError(t, config.SaveNodeConfig(replaced.GetConfigPath(), oldConfig))
	c.LaunchNodes(replaced)
	waitForRefusal("invalid signature of " + replaced.ID.String())
	c.installReplacement(replaced, c.getPath("orderer"))
	c.runAs("maker", "company replace-node --reuse-addresses %s --output %s", filter.GetConfigPath(), c.getPath("filter"))
	c.installReplacement(filter, c.getPath("filter"))
	expectFailure(t, "is for its replacement", "node", "apply", "--config", c.getPath("old", "config.json"), filepath.Join(c.writeUpdates("maker"), replaced.Name))

	// A second orderer fails for good, so every quorum needs the new key until that one is replaced too.
	c.KillNodes(peer)
	c.load.WaitForReceipts()
	c.runAs("maker", "company replace-node --reuse-addresses %s --output %s", peer.GetConfigPath(), c.getPath("failed"))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("failed"))
	c.installReplacement(peer, c.getPath("failed"))
	c.waitForEpoch("maker+supplier", 2)

	harness.RunCommand(t, "node", "state", "--config", peer.GetConfigPath(), "--output", c.getPath("state.json"))
	c.runAs("maker", "company confirm %s", c.getPath("state.json"))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.writeUpdates("maker"))
	if len(require.Value(config.ReadNodeConfig(filter.GetConfigPath())).Directory.LastRefusedKey) == 0 {
		t.Error("the update after the confirmation refuses no key")
	}

	// The emptied nodes need renewed attestations of what the retired keys signed.
	emptied := []local.Node{findNode("orderer2"), c.FindNode(fmt.Sprintf("maker-s%d-orderer1", 1-shard)), findNode("executor0")}
	c.eraseAndRestart(emptied...)
	c.checkAudits()
	c.finishAndCheck(append(emptied, replaced, peer, filter)...)
}
