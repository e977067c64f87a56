package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
)

// A cluster without a voter requests an interval of 62.5 ms.
func TestLeaderMayFollowRequestedIntervalButNotExceedIt(t *testing.T) {
	require.SkipIfShort(t)
	const requestedInterval, loadDuration = time.Second / 16, 12 * time.Second
	runScenario(t, newSpeedTopology(2, "a+b"), func(s *scenario) {
		collection := s.Collections[0]
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startOnVirtualMachines()
		busyCluster := ledger.ClusterID{Company: z.ID.Cluster().Company, Shard: 1 - z.ID.Cluster().Shard}
		runLoad := func(duration time.Duration) {
			for range duration / time.Second {
				s.requestInterval(collection, busyCluster, 3)
				s.runDenseLoad(collection, time.Second)
			}
		}
		runLoad(2 * time.Second)
		firstHeight := s.getTip(collection).Height
		runLoad(loadDuration)
		s.requireTerm(collection, 1)
		interval := loadDuration / time.Duration(s.getTip(collection).Height-firstHeight)
		s.requireTrue(interval > requestedInterval*9/10, "the block interval is %v, expected %v", interval, requestedInterval)

		z.setVariant(byzantine.NewSlowLeader(2 * requestedInterval))
		s.runDenseLoad(collection, adaptationPeriod)
		s.requireTerm(collection, 2)
	})
}
