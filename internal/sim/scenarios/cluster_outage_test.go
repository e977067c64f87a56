package scenarios

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

var runsAllOutages = flag.Bool("all-outages", false, "stop every set of clusters, instead of each single one and a sample of the larger sets")

// outageModel says which transactions must get a receipt while some clusters are stopped.
type outageModel struct {
	shardCount int
	// stoppedMask has a bit for each cluster, by company and then by shard.
	stoppedMask uint
	// crossCollection has ordered a cross-shard transaction during the outage, unless it is nil.
	crossCollection *ledger.Collection
}

func (m outageModel) isRunning(company ledger.CompanyID, shard int) bool {
	return m.stoppedMask>>(int(company-1)*m.shardCount+shard)&1 == 0
}

func (m outageModel) hasAllShards(company ledger.CompanyID) bool {
	return m.stoppedMask>>(int(company-1)*m.shardCount)&(1<<m.shardCount-1) == 0
}

func (m outageModel) hasSeat(company ledger.CompanyID, collection *ledger.Collection) bool {
	seat, _ := collection.FindSeat(company)
	return m.isRunning(company, collection.Committee[seat].Shard)
}

// hasQuorum counts the members that have their seat and are selected.
func (m outageModel) hasQuorum(collection *ledger.Collection, isSelected func(ledger.CompanyID) bool) bool {
	memberCount := 0
	for _, seat := range collection.Committee {
		if m.hasSeat(seat.Company, collection) && isSelected(seat.Company) {
			memberCount++
		}
	}
	return 3*memberCount > 2*len(collection.Committee)
}

func (m outageModel) canOrder(collection *ledger.Collection) bool {
	return m.hasQuorum(collection, func(ledger.CompanyID) bool { return true })
}

// canExecute reports whether a running shard of company can execute every block of collection.
func (m outageModel) canExecute(company ledger.CompanyID, collection *ledger.Collection) bool {
	return collection != m.crossCollection || m.hasAllShards(company)
}

// canWrite does not depend on any other collection.
func (m outageModel) canWrite(cluster ledger.ClusterID, collection *ledger.Collection) bool {
	company := cluster.Company
	return m.isRunning(company, cluster.Shard) && m.canOrder(collection) && m.hasSeat(company, collection) && m.canExecute(company, collection)
}

// canRead needs no particular seat of source.
func (m outageModel) canRead(cluster ledger.ClusterID, collection, source *ledger.Collection) bool {
	isReady := func(company ledger.CompanyID) bool {
		return m.knowsLatestBlock(company, source) && (m.canExecute(company, source) || !m.isRunning(company, cluster.Shard))
	}
	return m.canWrite(cluster, collection) && isReady(cluster.Company) && m.hasQuorum(collection, isReady)
}

// knowsLatestBlock is false if company cannot tell the stopped seats of source from ones that commit without it.
func (m outageModel) knowsLatestBlock(company ledger.CompanyID, source *ledger.Collection) bool {
	stoppedCount := 0
	for _, seat := range source.Committee {
		if seat.Company != company && !m.hasSeat(seat.Company, source) {
			stoppedCount++
		}
	}
	if m.hasSeat(company, source) {
		return 3*stoppedCount <= 2*len(source.Committee)
	}
	return stoppedCount < len(source.Committee)-1
}

func (m outageModel) listWritingClusters(collection *ledger.Collection) (clusters []ledger.ClusterID) {
	for _, seat := range collection.Committee {
		for shard := range m.shardCount {
			if cluster := (ledger.ClusterID{Company: seat.Company, Shard: shard}); m.canWrite(cluster, collection) {
				clusters = append(clusters, cluster)
			}
		}
	}
	return clusters
}

func TestOutageOfAnyClustersMatchesModel(t *testing.T) {
	const shardCount, clusterCount = 2, 8
	topology := sim.NewTopology(shardCount, 1, 0, 0, "a+b+c+d", "a+b+c", "a+b", "b+c", "c+d", "a", "b")
	for stoppedMask := range uint(1 << clusterCount) {
		if !*runsAllOutages && bits.OnesCount(stoppedMask) > 1 && stoppedMask%17 != 3 {
			continue
		}
		for _, hasCrossSection := range []bool{false, true} {
			t.Run(fmt.Sprintf("stopped=%08b cross=%v", stoppedMask, hasCrossSection), func(t *testing.T) {
				t.Parallel()
				runSeed(t, uint64(stoppedMask), topology, func(s *scenario) {
					s.checkOutage(outageModel{shardCount: shardCount, stoppedMask: stoppedMask}, hasCrossSection)
				})
			})
		}
	}
}

func (s *scenario) checkOutage(model outageModel, hasCrossSection bool) {
	s.startNodes()
	for _, collection := range s.Collections {
		s.submitAdd(collection.Committee[0].Company, collection, 0, 1)
	}
	s.runFor(time.Second)
	for _, n := range s.Nodes {
		if !model.isRunning(n.ID.Cluster().Company, n.ID.Cluster().Shard) {
			n.Crash(sim.KillProcess)
		}
	}
	all := s.FindCollection("a+b+c+d")
	intactIndex := slices.IndexFunc(all.Committee, func(seat ledger.ClusterID) bool { return model.hasAllShards(seat.Company) })
	if hasCrossSection && intactIndex >= 0 && model.canOrder(all) {
		s.awaitReceipt(s.submitAdd(all.Committee[intactIndex].Company, all, 0, 1))
		model.crossCollection = all
	}
	// These writes replace the stopped leaders, and make the earlier positions stale.
	for _, write := range s.submitPossibleWrites(model) {
		s.awaitReceipt(write)
	}
	s.runFor(2 * time.Second)
	tips := map[ledger.CollectionID]*ledger.Header{}
	for _, collection := range s.Collections {
		tips[collection.ID] = s.getTip(collection)
	}

	for range 2 { // The first round starts the standbys.
		s.checkReadsDuringOutage(model, tips)
	}
	for _, write := range s.submitPossibleWrites(model) {
		latency := s.awaitReceipt(write)
		s.requireTrue(latency < maxFaultFreeLatency, "a write in %s took %v", write.Entry.Collection, latency)
	}
	for _, collection := range s.Collections {
		s.requireTrue(s.getTip(collection).Term == tips[collection.ID].Term, "%s has changed its leader", collection.Name)
	}
}

func (s *scenario) submitPossibleWrites(model outageModel) (writes []*sim.Transaction) {
	for _, collection := range s.Collections {
		for _, cluster := range model.listWritingClusters(collection) {
			writes = append(writes, s.submitAdd(cluster.Company, collection, cluster.Shard))
		}
	}
	return writes
}

// checkReadsDuringOutage makes each cluster read each dependency of the collections that it can write.
func (s *scenario) checkReadsDuringOutage(model outageModel, tips map[ledger.CollectionID]*ledger.Header) {
	var checks []func()
	for _, collection := range s.Collections {
		for _, source := range s.Collections {
			if !collection.HasSuperset(source.ID) {
				continue
			}
			for _, cluster := range model.listWritingClusters(collection) {
				read := s.submitShardRead(cluster.Company, collection, source, cluster.Shard)
				checks = append(checks, func() {
					name, isExpected := fmt.Sprintf("the read of %s in %s by %v", source.Name, collection.Name, cluster), model.canRead(cluster, collection, source)
					s.requireTrue(isExpected == (read.Receipt != nil), "%s has a receipt: %v, expected %v", name, !isExpected, isExpected)
					s.requireTrue(!isExpected || *read.Entry.SourcePosition >= tips[source.ID].GetLastPosition(), "%s is stale", name)
				})
			}
		}
	}
	s.runFor(3 * time.Second)
	for _, check := range checks {
		check()
	}
}
