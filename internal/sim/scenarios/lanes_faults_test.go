package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// splitLane returns the orderers of lane, and all other orderers.
func (s *scenario) splitLane(lane ledger.ClusterID) (own, others []*simnet.Host) {
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
		if n.ID.Cluster() == lane {
			own = append(own, n.Host)
		} else {
			others = append(others, n.Host)
		}
	}
	return own, others
}

func TestFormatChangeUnderLoadStartsLanes(t *testing.T) {
	t.Parallel()
	topology := newLaneTopology("a+b")
	topology.Format = ledger.Format4
	runSeed(t, 0, topology, func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		laneCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return message.GetLane() != nil || message.GetBatches().GetInLane()
		})
		stopLoad := s.startLaneLoad(collection, 1, 2)
		for _, company := range []ledger.CompanyID{1, 2} {
			s.runFor(time.Second)
			s.requireTrue(*laneCount == 0, "format 4 has sent %d messages in a lane", *laneCount)
			s.GetOperator(company).ApproveFormat()
			s.runUntil("the updates", s.GetOperator(company).IsIdle)
		}
		s.runUntil("the lanes", func() bool { return *laneCount > 100 })
		s.losePower()
		s.restartNodes()
		stopLoad()
		s.replaceDisksInTurn(s.getLaneCluster(collection, 1))
	})
}

// The lane has reported batches, and is cut off before it learns of their blocks. Its company then closes the collection alone.
func TestReportedBatchesSurvivePowerLossAndSoleClosure(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		lane := s.getLaneCluster(collection, 1)
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster() == lane && (message.GetDelivery() != nil || message.GetBlocks() != nil)
		}
		foreignCount := s.countForeignBodies(collection)
		for range 5 {
			s.awaitReceipt(s.submitLanePut(2, collection, lane.Shard))
		}
		s.requireTrue(*foreignCount == 0, "%d messages carried a body to another shard", *foreignCount)
		s.runFor(time.Second)
		s.losePower()
		s.isDropped = nil
		for _, n := range s.listCompanyNodes(1) {
			n.Restart()
		}
		s.closeAlone(1, collection)
		s.requireAnswers(1)
		s.restartNodes()
		s.closeAlone(2, collection)
	}, "a+b")
}

func TestLanesSurviveClockErrorsAndSilentPartition(t *testing.T) {
	require.SkipIfShort(t)
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.BusyBytesPerSecond = 1
		s.startNodes()
		own, others := s.splitLane(s.getLaneCluster(collection, 1))
		stopLoad := s.startLaneLoad(collection, 2)
		s.runFor(time.Second)
		s.Network.Partition(own, others, simnet.PartitionSilent)
		for _, offset := range []time.Duration{20 * time.Second, -20 * time.Second, 0} {
			s.setOrdererClocks(offset)
			s.runFor(2 * time.Second)
		}
		stopLoad()
		s.Network.Heal()
		s.requireAnswers(1, collection)
		s.runFor(time.Second)
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2), maxLaneLatency)
		s.requireTrue(*foreignCount == 0, "the lanes have not resumed: %d messages carried a body to another shard", *foreignCount)
	}, "a+b")
}
