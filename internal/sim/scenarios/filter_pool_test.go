package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// The executors of a's shard 1 stop, so each shared collection stalls at a cross-shard transaction, and its later blocks
// stay in the filters of shard 0. The private collection writes only to shard 0, and reads no dependency.
func TestStalledCollectionsDoNotDelayHealthyOneInFilters(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const maxLatency = 500 * time.Millisecond
	measurePrivateLatency := func(partners ...string) (latency time.Duration) {
		topology := sim.NewTopology(2, 0, 0, 1, append(listHubCollections(partners...), "a")...)
		topology.CheckpointBytes = 64 << 10
		s := newScenario(t, 0, topology)
		private := s.FindCollection("a")
		s.startNodes()
		s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0)).Crash(sim.KillProcess)
		for round := range 6 {
			for _, collection := range s.Collections {
				if collection == private {
					continue
				}
				partner := collection.Committee[1].Company
				if round == 0 {
					s.submitAdd(partner, collection, 0, 1)
					continue
				}
				put := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(0)))
				put.Document = make([]byte, s.Parameters.CheckpointBytes/2)
				s.getClient(partner).Submit(put)
			}
			s.runFor(500 * time.Millisecond)
		}
		for range 6 {
			latency = max(latency, s.awaitReceipt(s.submitLargePut(private)))
		}
		// During each pause, the private collection loses its slot as an idle holder.
		for range 4 {
			s.runFor(4 * time.Second)
			latency = max(latency, s.awaitReceipt(s.submitLargePut(private)))
		}
		t.Logf("the highest latency with %d partners is %v", len(partners), latency)
		return latency
	}
	if latency := measurePrivateLatency("b", "c"); latency > maxLatency/2 {
		t.Fatalf("the latency beside 3 stalled collections is %v, expected at most %v", latency, maxLatency/2)
	}
	if latency := measurePrivateLatency("b", "c", "d", "e", "f"); latency > maxLatency {
		t.Errorf("a private write took %v beside 31 stalled collections, expected at most %v", latency, maxLatency)
	}
}
