package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// countPinnedIntervals returns the size of the batches in a filter's blocks, in checkpoint intervals.
func (s *scenario) countPinnedIntervals(filter ledger.NodeID) float64 {
	var byteCount uint32
	for _, status := range s.GetNode(filter).GetStatus().Collections {
		for _, header := range s.delivered[s.FindCollection(status.Name).ID][status.CheckpointHeight+1 : status.Height+1] {
			byteCount += header.Sections[filter.Cluster().Shard].ByteCount + header.Sections[s.Parameters.ShardCount].ByteCount
		}
	}
	return float64(byteCount) / float64(s.Parameters.CheckpointBytes)
}

// Partners fill the windows of 31 collections while one of a's shards executes nothing. Each of them
// begins with a cross-shard transaction, so on the other shard too it can hold a slot without reaching its checkpoint.
func TestFiltersAdmitOnlyAsManyCollectionsAsTheyHaveMemoryFor(t *testing.T) {
	// The reserves have 16 intervals and the pool 12. Each of 8 slots, and the pool's last block, can add one and a block.
	const maxPinnedIntervals = 16 + 12 + 9*1.6
	topology := newTopology(2, append(listHubCollections("b", "c", "d", "e", "f"), "a")...)
	topology.CheckpointBytes = 64 << 10
	require.SkipIfShort(t)
	t.Parallel()
	runSeed(t, 0, topology, func(s *scenario) {
		private, stopped := s.FindCollection("a"), s.Parameters.ListExecutors(ledger.ClusterID{Company: 1, Shard: 1})
		filters := s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleFilter && n.ID.Cluster().Company == 1 })
		runAndCheckMemory := func(duration time.Duration) {
			s.runFor(duration)
			for _, filter := range filters {
				pinned := s.countPinnedIntervals(filter.ID)
				s.requireTrue(pinned <= maxPinnedIntervals, "%s holds %.1f checkpoint intervals", filter.ID, pinned)
			}
		}
		s.startNodes()
		for range 2 {
			s.awaitReceipt(s.submitLargePut(private))
		}
		for _, id := range stopped {
			s.GetNode(id).Crash(sim.KillProcess)
		}
		for round := range 6 {
			for _, collection := range s.Collections {
				if collection == private || !collection.HasMember(1) {
					continue
				}
				partner := collection.Committee[1].Company
				if round == 0 {
					s.submitAdd(partner, collection, 0, 1)
					continue
				}
				arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(0)))
				arrival.Document = make([]byte, s.Parameters.CheckpointBytes/2)
				s.getClient(partner).Submit(arrival)
			}
			runAndCheckMemory(500 * time.Millisecond)
		}
		startedAt := s.Network.GetElapsed()
		for range 12 {
			s.awaitReceipt(s.submitLargePut(private))
			runAndCheckMemory(0)
		}
		// It waits for a preemption in each row, and then keeps its slots.
		s.requireTrue(s.Network.GetElapsed() < startedAt+10*time.Second, "the private collection has needed since %v for six checkpoints", startedAt)

		s.restartNodes()
		var last []*sim.Transaction
		for _, collection := range s.Collections {
			if collection.HasMember(1) {
				last = append(last, s.submitAdd(1, collection, 0, 1))
			}
		}
		for range 20 {
			runAndCheckMemory(500 * time.Millisecond)
		}
		for _, transaction := range last {
			s.awaitReceipt(transaction)
		}
	})
}
