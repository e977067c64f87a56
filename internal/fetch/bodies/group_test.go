package bodies

import (
	"testing"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
)

// The offerer would report a query that names the block as misbehavior.
func TestPrivateBlockIsNotNamedToOffererInAnotherCluster(t *testing.T) {
	parameters, cluster := ledger.Parameters{ShardCount: 2, OrdererFaults: 1}, ledger.ClusterID{Company: 1}
	self, leader, offerer := cluster.Orderer(0), cluster.Orderer(1), ledger.ClusterID{Company: 1, Shard: 1}.Orderer(0)
	var script simnet.Script
	simnet.New(1, parameters).AddHost(self, script.Build)
	table := NewTable(Config{
		Self: self, Parameters: parameters, Collection: &ledger.Collection{Committee: []ledger.ClusterID{cluster}},
		Fetcher: fetch.New(script.Env, fetch.Config{Self: self}), CacheUsage: &CacheUsage{},
	})
	digests := []ledger.Hash{{1}}
	table.OpenDemand(Request{Digests: digests, Sources: []ledger.NodeID{offerer}})
	table.OpenDemand(Request{Digests: digests, Sources: []ledger.NodeID{leader}, Height: 1})
	for source, expectedCount := range map[ledger.NodeID]int{offerer: 0, leader: 1} {
		if query := table.bodyByDigest[digests[0]].group.buildQuery(source).GetBatchFetch(); len(query.Blocks) != expectedCount {
			t.Errorf("the query to %s names %d blocks, expected %d", source, len(query.Blocks), expectedCount)
		}
	}
}
