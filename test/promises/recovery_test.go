package promises

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// firstTableSuffix ends the name of a collection's index table number 0.
const firstTableSuffix = "-0000000000000000.cordon"

// drawNodeGroups returns groupCount disjoint groups, each with one node of every cluster.
func (in *injector) drawNodeGroups(groupCount int, getID func(ledger.ClusterID, int) ledger.NodeID) [][]local.Node {
	groups := make([][]local.Node, groupCount)
	for _, cluster := range in.ListClusters() {
		for groupIndex, nodeIndex := range in.random.Perm(groupCount) {
			groups[groupIndex] = append(groups[groupIndex], in.GetNode(getID(cluster, nodeIndex)))
		}
	}
	return groups
}

// restartExecutors keeps one executor of every cluster down while another restarts. Decryption and
// signing need two executors, so each step requires that the restarted one recovers with a single peer.
func (in *injector) restartExecutors() {
	groups := in.drawNodeGroups(3, ledger.ClusterID.Executor)
	in.KillNodes(groups[0]...)
	in.waitForProgress("")
	in.KillNodes(groups[1]...)
	time.Sleep(minFaultDuration)
	in.StartNodes(groups[1]...)
	in.waitForProgress("")
	// No executor that ran throughout remains, and the one that returns is behind.
	in.KillNodes(groups[2]...)
	in.StartNodes(groups[0]...)
	in.waitForProgress("")
}

// waitForIndexMerge waits until an executor has merged a collection's first index table, and so deleted it.
func (in *injector) waitForIndexMerge() {
	harness.WaitUntil(in.t, func() error {
		for _, node := range in.ListCompanyNodes(bulkFlow.company) {
			paths, err := filepath.Glob(filepath.Join(node.GetDataDirectory(), "index-*.cordon"))
			require.NoError(in.t, err)
			for _, path := range paths {
				if firstPath := path[:strings.LastIndex(path, "-")] + firstTableSuffix; !slices.Contains(paths, firstPath) {
					return nil
				}
			}
		}
		return fmt.Errorf("no executor of company %s has merged index tables", bulkFlow.company)
	})
}

// replaceDisks erases the disks of one group after another, each once the previous group is ready.
func (in *injector) replaceDisks(groups [][]local.Node) {
	for _, group := range groups {
		in.KillNodes(group...)
		for _, node := range group {
			harness.EraseDisk(in.t, node.GetDataDirectory())
		}
		in.StartNodes(group...)
	}
}

// replaceOrdererDisks replaces the disk of every orderer, also in the clusters that vote in no collection.
// Meanwhile the executors of one cluster that does not vote in its private collection are down, so they
// must afterwards execute batches that only the new disks hold.
func (in *injector) replaceOrdererDisks() {
	follower := drawElement(in.random, in.SelectNodes(func(node local.Node) bool {
		return isOrderer(node) && in.GetCollectionStatuses(node)[node.Company].Leader == ""
	})...)
	outageEnded := make(chan struct{})
	defer close(outageEnded)
	in.load.longOutages.Store(follower.Company, outageEnded)
	in.KillNodes(in.SelectNodes(func(node local.Node) bool {
		return node.ID.Cluster() == follower.ID.Cluster() && node.ID.Role() == ledger.RoleExecutor
	})...)
	time.Sleep(minFaultDuration)
	in.replaceDisks(in.drawNodeGroups(4, ledger.ClusterID.Orderer))
}
