package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// In every cluster, one orderer is much nearer to its peers than they are to each other, and claims that they are slow.
func TestFalseDelaysUnseatNoHonestLeader(t *testing.T) {
	require.SkipIfShort(t)
	runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
		faultyIndex := s.getFollowingOrderer(s.getLeader(collection, 1)).Index()
		for _, cluster := range collection.Committee {
			s.GetNode(cluster.Orderer(faultyIndex)).RunVariants(0, s.findVariant(ledger.RoleOrderer, "false-delays"))
		}
		s.startNodes()
		s.delayLinks(10*time.Millisecond, func(from, to ledger.NodeID) bool {
			return from.Index() != faultyIndex && to.Index() != faultyIndex
		})
		s.runDenseLoad(collection, 8*time.Second)
		s.requireTerm(collection, 1)
	})
}

// Z answers every ping promptly, and is fast until it leads. It then proposes promptly, but ignores each batch for a while.
func TestLeaderThatIsFastUntilItLeadsIsVotedOut(t *testing.T) {
	require.SkipIfShort(t)
	runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
		z := s.makeFaulty(s.getLeader(collection, 2))
		s.startOnVirtualMachines()
		z.delayOffers(func(ledger.NodeID) bool { return s.getStatus(z.ID, collection).Term == 2 })
		s.requireAdaptation(collection, func() {
			first := s.GetNode(s.getLeader(collection, 1)).Host
			first.Pause()
			s.Network.Schedule(600*time.Millisecond, first.Resume)
		})
		s.requireTerm(collection, 3)
	})
}

func TestLeaderThatIsFastTowardSomeVotersIsVotedOut(t *testing.T) {
	require.SkipIfShort(t)
	for favoredCount := range 2 {
		t.Run(fmt.Sprint(favoredCount, " favored"), func(t *testing.T) {
			runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startOnVirtualMachines()
				isFavored := func(id ledger.NodeID) bool {
					return favoredCount > 0 && id.Index() == s.getFollowingOrderer(z.ID).Index()
				}
				s.requireAdaptation(collection, func() {
					s.AvoidedOrderers = []ledger.NodeID{z.ID}
					z.setVariant(byzantine.NewSelectivelySlowLeader(slowNodeDelay, isFavored))
				})
				s.requireTrue(s.getTip(collection).Term > 1, "Z still leads")
			})
		})
	}
}

// delayOffers makes z ignore the batches and availability votes of the selected senders for a while.
func (z *faultyNode) delayOffers(isDelayed func(sender ledger.NodeID) bool) {
	z.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		isHeld := (message.GetBatches() != nil || message.GetAvailability() != nil) && isDelayed(from)
		if isHeld {
			z.Env.NewTimer(func() { z.Honest.HandleMessage(from, message) }).Reset(2 * slowNodeDelay)
		}
		return z.DropIf(isHeld)
	}
}

// The favored voter measures no delay at all and Z never complains, so a quorum needs that voter to join the other two.
func TestLeaderThatOrdersOnlyOneVotersBatchesPromptlyIsVotedOut(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
		collection := s.Collections[0]
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startOnVirtualMachines()
		s.runDenseLoad(collection, time.Second)
		z.delayOffers(func(sender ledger.NodeID) bool { return sender != s.getFollowingOrderer(z.ID) })
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			return z.DropIf(message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN)
		}
		s.runDenseLoad(collection, adaptationPeriod)
		s.requireTerm(collection, 2)
	})
}

// No voter has a batch of its own to time, and only one orderer of another cluster has clients.
func TestSlowLeaderIsVotedOutForSingleOrigin(t *testing.T) {
	require.SkipIfShort(t)
	for _, name := range []string{"a", "a+b"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newSpeedTopology(2, name), func(s *scenario) {
				collection := s.Collections[0]
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startOnVirtualMachines()
				origin := ledger.ClusterID{Company: z.ID.Cluster().Company, Shard: 1 - z.ID.Cluster().Shard}
				s.AvoidedOrderers = s.Parameters.ListOrderers(origin)[1:]
				for index := range 700 {
					if index == 100 {
						z.setVariant(byzantine.NewSlowLeader(2 * slowNodeDelay))
					}
					s.submitAdd(origin.Company, collection, origin.Shard)
					s.runFor(10 * time.Millisecond)
				}
				s.requireTerm(collection, 2)
			})
		})
	}
}

func TestRelayThatAnswersOnlyPingsPromptlyIsReplaced(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a+b+c"), func(s *scenario) {
		collection := s.Collections[0]
		z := s.makeFaulty(s.getLeader(collection, 3).Cluster().Orderer(s.getLeader(collection, 1).Index()))
		s.startOnVirtualMachines()
		s.requireAdaptation(collection, func() { z.setVariant(byzantine.NewSlowRelay(slowNodeDelay)) })
		s.requireTrue(s.countActs(ledger.RoleOrderer) > 0, "Z delayed nothing")
	})
}
