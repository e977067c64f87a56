package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
)

// The latency of one cluster's firewall makes it request a shared interval of 80 ms. That cluster has no voter.
func TestLeaderMayFollowRequestedIntervalButNotExceedIt(t *testing.T) {
	require.SkipIfShort(t)
	const requestedInterval, loadDuration = 80 * time.Millisecond, 12 * time.Second
	runScenario(t, newSpeedTopology(2, "a+b"), func(s *scenario) {
		collection := s.Collections[0]
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startOnVirtualMachines()
		busyCluster := ledger.ClusterID{Company: z.ID.Cluster().Company, Shard: 1 - z.ID.Cluster().Shard}
		s.delayLinks(30*time.Millisecond, func(from, to ledger.NodeID) bool {
			return from.Cluster() == busyCluster && (from.Role() == ledger.RoleFilter || to.Role() == ledger.RoleFilter)
		})
		s.runDenseLoad(collection, 2*time.Second)
		firstHeight := s.getTip(collection).Height
		s.runDenseLoad(collection, loadDuration)
		s.requireTerm(collection, 1)
		interval := loadDuration / time.Duration(s.getTip(collection).Height-firstHeight)
		s.requireTrue(interval > requestedInterval*9/10, "the block interval is %v, expected %v", interval, requestedInterval)

		z.setVariant(byzantine.NewSlowLeader(2 * requestedInterval))
		s.runDenseLoad(collection, adaptationPeriod)
		s.requireTerm(collection, 2)
	})
}
