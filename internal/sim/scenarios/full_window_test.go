package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// Company a's executors fall behind in a collection that b keeps filling. Its private collection then waits
// for that one, and its shards for each other, so the filters find releases late although the executors are idle.
func TestCompanyCatchesUpThroughFullWindows(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(2, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		runLoad := func(duration time.Duration) {
			for step := range duration / (25 * time.Millisecond) {
				for range 3 {
					s.submitAdd(2, shared, 0, 1)
				}
				if step%8 == 0 {
					s.submitCopy(1, private, shared)
					s.submitAdd(1, shared, 0, 1)
				}
				s.runFor(25 * time.Millisecond)
			}
		}
		s.Network.MaxJobDelay = 10 * time.Millisecond
		s.startOnVirtualMachines()
		runLoad(time.Second)
		for shard := range 2 {
			executors := s.Parameters.ListExecutors(ledger.ClusterID{Company: 1, Shard: shard})
			for range 4 {
				for _, id := range executors {
					s.GetNode(id).Host.Pause()
				}
				runLoad(time.Second)
				for _, id := range executors {
					s.GetNode(id).Host.Resume()
				}
				runLoad(100 * time.Millisecond)
			}
		}
		runLoad(15 * time.Second)
		for range 10 {
			runLoad(time.Second)
			lag := s.getTip(shared).Height - s.getStatus(ledger.ClusterID{Company: 1}.Executor(0), shared).Height
			s.requireTrue(lag < 10, "the executors still lag by %d blocks", lag)
		}
	})
}
