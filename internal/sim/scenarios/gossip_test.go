package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// Company a misses a block. Then c and d stop, and b's orderers restart, so that they never get the status of a quorum.
func TestVoterThatRestartedWithoutQuorumPassesOnCommittedBlocks(t *testing.T) {
	runScenario(t, sim.NewTopology(1, 1, 0, 0, "a+b+c+d"), func(s *scenario) {
		collection := s.FindCollection("a+b+c+d")
		s.startNodes()
		lagging, others := s.splitOrderers(1)
		s.Network.Partition(lagging, others, simnet.PartitionNoticed)
		s.awaitReceipt(s.submitAdd(2, collection, 0))
		s.runFor(time.Second)
		stopped := s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer && n.ID.Cluster().Company > 1 })
		for _, n := range stopped {
			n.Host.Crash()
		}
		restarted, absent := stopped[:len(lagging)], stopped[len(lagging):]
		for _, n := range restarted {
			n.Restart()
		}
		s.runFor(time.Second)
		s.Network.Heal()
		s.runUntil("a has the block", func() bool {
			return !slices.ContainsFunc(lagging, func(host *simnet.Host) bool {
				return s.getStatus(host.GetID(), collection).Height < s.getTip(collection).Height
			})
		})
		for _, n := range absent {
			n.Restart()
		}
	})
}
