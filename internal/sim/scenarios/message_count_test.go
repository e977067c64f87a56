package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestOnlyAwaitedBlockOfSmallCommitteeHasSeparateAttestations(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(2, "a+b+c", "a+b"))
	s.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond}
	s.startNodes()
	attestationCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
		return from.Cluster().Company == 1 && from.Cluster() != to.Cluster() && message.GetAttestations() != nil
	})
	for _, each := range []struct {
		name          string
		submitter     ledger.CompanyID
		expectedCount int
	}{{"a+b", 1, 8}, {"a+b", 2, 0}, {"a+b+c", 1, 0}} {
		*attestationCount = 0
		s.awaitReceipt(s.submitAdd(each.submitter, s.FindCollection(each.name), 0, 1))
		s.runFor(time.Second)
		s.requireTrue(*attestationCount == each.expectedCount, "%+v: the followers got %d attestations", each, *attestationCount)
	}
}

func TestLeaderSubscribesToAnnouncementsOnlyForFrequentReads(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(1, "a+b", "a"))
	shared, private := s.FindCollection("a+b"), s.FindCollection("a")
	s.startNodes()
	requestCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetAnnouncementRequest() != nil })
	announcementCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetAnnouncements() != nil })
	// Each of the leader's 3 peers gets a request and answers it per read, or announces each block.
	const blockCount = 120
	for _, each := range []struct{ blocksPerRead, maxMessageCount int }{{6, 3 * blockCount / 2}, {1, 3 * blockCount * 5 / 4}} {
		for index := range 2 * blockCount {
			if index == blockCount {
				*requestCount, *announcementCount = 0, 0
			}
			s.submitAdd(2, shared, 0)
			if s.runFor(25 * time.Millisecond); index%each.blocksPerRead == 0 {
				s.submitCopy(1, private, shared)
			}
		}
		s.requireTrue(*announcementCount > 0 && *requestCount+*announcementCount <= each.maxMessageCount,
			"%+v: %d requests and %d announcements", each, *requestCount, *announcementCount)
	}
}

func TestTwoMembersUseRelaysOnlyIfBusyOrDistant(t *testing.T) {
	const directVoteCount, relayedVoteCount, blockCount = 112, 40, 20
	for name, each := range map[string]struct {
		blockInterval, siteDelay time.Duration
		expectedCount            int
	}{
		"idle": {time.Second, 0, directVoteCount}, "busy": {50 * time.Millisecond, 0, relayedVoteCount},
		"distant": {time.Second, 20 * time.Millisecond, relayedVoteCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, newSpeedTopology(1, "a+b"))
			s.Network.DefaultConditions, s.Network.MaxJobDelay = simnet.Conditions{MinDelay: time.Millisecond}, 0
			s.startNodes()
			s.delayLinks(each.siteDelay, func(from, to ledger.NodeID) bool { return from.Cluster() != to.Cluster() })
			voteCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetVotes() != nil })
			for range blockCount {
				*voteCount = 0
				s.submitAdd(1, s.Collections[0], 0)
				s.runFor(each.blockInterval)
			}
			s.requireTrue(*voteCount == each.expectedCount, "the last block took %d votes, expected %d", *voteCount, each.expectedCount)
		})
	}
}

// No announcement arrives, so the read becomes overdue at its origin and at every voter.
func TestOnlyLeaderEvaluatesYoungReadUnderOverload(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(1, "a+b+c", "a+b"))
	all, pair := s.FindCollection("a+b+c"), s.FindCollection("a+b")
	s.startOnVirtualMachines()
	s.delayLinks(400*time.Millisecond, func(_, to ledger.NodeID) bool { return to == firstCluster.Executor(0) })
	intervalCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
		return message.GetBudgetRequest().GetIntervalStep() > 0
	})
	s.runDenseLoad(pair, 2*time.Second)
	s.requireTrue(*intervalCount > 0, "the load caused no overload")
	leader := s.getLeader(pair, s.getTip(pair).Term)
	s.AvoidedOrderers = append(s.AvoidedOrderers, leader)
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetAnnouncements() != nil }
	requestCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
		return from != leader && message.GetAnnouncementRequest() != nil
	})
	read := s.submitCopy(2, pair, all)
	s.runDenseLoad(pair, 850*time.Millisecond)
	s.requireTrue(*requestCount == 0, "%d requests preceded the read's first second", *requestCount)
	s.runDenseLoad(pair, time.Second)
	s.requireTrue(*requestCount > 0, "only the leader has evaluated the read")
	s.isDropped = nil
	s.awaitReceipt(read)
}

func TestFollowersOfStoppedVoterTurnToDifferentOnes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newSpeedTopology(4, "a"))
	collection := s.Collections[0]
	s.startNodes()
	stopped := s.getFollowingOrderer(s.getLeader(collection, 1))
	s.AvoidedOrderers = append(s.AvoidedOrderers, stopped)
	s.GetNode(stopped).Crash(sim.KillProcess)
	s.runFor(100 * time.Millisecond)
	sources := map[ledger.NodeID]bool{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if to.Role() == ledger.RoleOrderer && to.Index() == stopped.Index() && message.GetDelivery() != nil {
			sources[from] = true
		}
	})
	s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	s.requireTrue(len(sources) == 3, "the 3 followers of %s have the sources %v", stopped, sources)
}
