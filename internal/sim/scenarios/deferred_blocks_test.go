package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// deferralPeriod is the longest deferral of a delivery.
const deferralPeriod = 32 * time.Millisecond

// startDeferralScenario returns two companies with two shards and fast links, so that only a deferral takes long.
func startDeferralScenario(t *testing.T) *scenario {
	t.Parallel()
	topology := newSpeedTopology(2, "a+b", "a")
	topology.FilterFaults = 1
	s := newScenario(t, 0, topology)
	s.Network.DefaultConditions, s.Network.MaxJobDelay = simnet.Conditions{MinDelay: 100 * time.Microsecond}, 0
	s.startNodes()
	return s
}

// startPartnersBlocks returns once company 1 has deferred a cross section of company 2, on links that it has just written.
func (s *scenario) startPartnersBlocks(shared *ledger.Collection) {
	s.runFor(10 * deferralPeriod)
	s.awaitReceipt(s.submitAdd(2, shared, 0, 1))
	s.awaitReceipt(s.submitAdd(2, shared, 0, 1))
}

func TestPartnersBlockEntersFirewallWithNextAwaitedOneOrAfterPeriod(t *testing.T) {
	s := startDeferralScenario(t)
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	sentTimes := map[ledger.CollectionID][]time.Duration{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		id := ledger.CollectionID(message.Collection)
		if from == firstCluster.Orderer(0) && to == firstCluster.Filter(0, 0) && message.GetDelivery() != nil {
			sentTimes[id] = append(sentTimes[id], s.Network.GetElapsed())
		}
	})
	for _, hasAwaitedBlock := range []bool{false, true} {
		clear(sentTimes)
		startedAt := s.Network.GetElapsed() + 10*deferralPeriod
		if s.startPartnersBlocks(shared); hasAwaitedBlock {
			s.submitAdd(1, private, 0)
		}
		s.runFor(2 * deferralPeriod)
		first, second := sentTimes[shared.ID][0], sentTimes[shared.ID][1]
		s.requireTrue(first-startedAt < deferralPeriod/4, "an idle link deferred a block for %v", first-startedAt)
		if hasAwaitedBlock {
			s.requireTrue(second <= sentTimes[private.ID][0] && second < first+deferralPeriod, "the blocks were sent at %v", sentTimes)
		} else {
			s.requireTrue(second == first+deferralPeriod, "the blocks were sent at %v", sentTimes)
		}
	}
}

func TestEachFilterGetsAwaitedBlockAtOnceFromTwoOrderers(t *testing.T) {
	s := startDeferralScenario(t)
	private := s.FindCollection("a")
	cluster := s.getLeader(private, 1).Cluster()
	for _, stopped := range []ledger.NodeID{0, cluster.Orderer(2)} {
		if stopped != 0 {
			s.AvoidedOrderers = append(s.AvoidedOrderers, stopped)
			s.GetNode(stopped).Crash(sim.KillProcess)
		}
		// A filter that has lost its source tries several for 16 blocks. The last block starts a period on every link.
		for range 20 {
			s.awaitReceipt(s.submitAdd(1, private, cluster.Shard))
		}
		s.runFor(2 * deferralPeriod)
		s.awaitReceipt(s.submitAdd(1, private, cluster.Shard))
		var copyCounts []*int
		for _, filter := range s.Parameters.ListInnerNeighbors(cluster.Orderer(0)) {
			copyCounts = append(copyCounts, s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
				return to == filter && message.GetDelivery() != nil
			}))
		}
		s.awaitReceipt(s.submitAdd(1, private, cluster.Shard))
		for index, copyCount := range copyCounts {
			s.requireTrue(*copyCount == 2, "filter %d got %d copies while %s was stopped, expected 2", index, *copyCount, stopped)
		}
	}
}

// In each case, the awaited block needs a partner's cross section, which the company's other shard has deferred too.
func TestAwaitedBlockWaitsForNoDeferredOne(t *testing.T) {
	s := startDeferralScenario(t)
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	var slowest time.Duration
	s.Network.OnLatency = func(host *simnet.Host, stage node.Stage, latency time.Duration) {
		if stage == node.StageCertification && host.GetID().Cluster().Company == 1 && host.GetID().Row() == s.Parameters.FilterFaults {
			slowest = max(slowest, latency)
		}
	}
	for _, each := range []struct {
		name   string
		submit func() *sim.Transaction
	}{
		{"a write to one shard", func() *sim.Transaction { return s.submitAdd(1, shared, 1) }},
		{"a write to both shards", func() *sim.Transaction { return s.submitAdd(1, shared, 0, 1) }},
		{"a dependency read", func() *sim.Transaction { return s.submitCopy(1, private, shared) }},
	} {
		s.startPartnersBlocks(shared)
		slowest = 0
		s.awaitReceipt(each.submit())
		s.requireTrue(slowest > 0 && slowest < 3*time.Millisecond, "%s was certified after %v", each.name, slowest)
	}
}

func TestExecutorsKeepUpWithDeferredCrossSections(t *testing.T) {
	s := startDeferralScenario(t)
	shared := s.FindCollection("a+b")
	for range 200 {
		s.submitAdd(2, shared, 0, 1)
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(2 * deferralPeriod)
	position := s.getStatus(ledger.ClusterID{Company: 1}.Executor(0), shared).Position
	s.requireTrue(position == s.getTip(shared).GetLastPosition(), "the executor has position %d of %d", position, s.getTip(shared).GetLastPosition())
}

func TestDeferredBlocksAddNoSourceToFilter(t *testing.T) {
	s := startDeferralScenario(t)
	shared := s.FindCollection("a+b")
	repeatCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
		return from.Cluster().Company == 1 && message.GetAck().GetRepeat()
	})
	for range 100 {
		s.submitAdd(2, shared, 0, 1)
		s.runFor(time.Duration(5+s.Random.IntN(20)) * time.Millisecond)
		// These blocks end the deferral on the links of the primary senders only.
		if s.Random.IntN(2) == 0 {
			s.submitAdd(1, s.FindCollection("a"), 0)
		}
	}
	s.requireTrue(*repeatCount == 0, "the filters requested %d repeats", *repeatCount)
}
