package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// runForEachCommittee runs steps in a private collection, and in shared ones without and with relays.
func runForEachCommittee(t *testing.T, steps func(*scenario, *ledger.Collection)) {
	for name, shardCount := range map[string]int{"a": 2, "a+b": 1, "a+b+c": 1} {
		if testing.Short() && name != "a" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runScenario(t, newSpeedTopology(shardCount, name), func(s *scenario) { steps(s, s.FindCollection(name)) })
		})
	}
}

func TestLateLeaderHandsOverWithoutGap(t *testing.T) {
	require.SkipIfShort(t)
	runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
		s.startOnVirtualMachines()
		latency := s.requireAdaptation(collection, func() { s.delaySends(s.getLeader(collection, 1)) })
		// A leader that is also a relay adds its delay up to four times. Any timeout would add 200 ms.
		s.requireTrue(latency < 6*slowNodeDelay, "a transaction took %v during the handover", latency)
		s.requireTerm(collection, 2)
	})
}

func TestMostlyStoppedLeaderIsReplaced(t *testing.T) {
	require.SkipIfShort(t)
	for _, period := range []time.Duration{100 * time.Millisecond, time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
				s.startOnVirtualMachines()
				s.requireAdaptation(collection, func() { s.pauseRepeatedly(s.getLeader(collection, 1), period) })
				s.requireTerm(collection, 2)
			})
		})
	}
}

// The late orderer is the next leader or, in another cluster, has the index of the first relays.
func TestLateVoterOrRelayCostsNothing(t *testing.T) {
	require.SkipIfShort(t)
	runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
		leader, late := s.getLeader(collection, 1), s.getLeader(collection, 2)
		if late.Cluster() != leader.Cluster() {
			late = late.Cluster().Orderer(leader.Index())
		}
		s.startOnVirtualMachines()
		s.requireAdaptation(collection, func() { s.delaySends(late) })
		s.requireTerm(collection, 1)
	})
}

// The next leader has returned, and cannot catch up in another collection.
func TestReturningOrdererGetsNoLead(t *testing.T) {
	runScenario(t, newSpeedTopology(1, "a+b", "a+c", "b+c"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		returning := s.GetNode(s.getLeader(collection, 2))
		s.AvoidedOrderers = []ledger.NodeID{returning.ID, s.getLeader(collection, 1)}
		s.startOnVirtualMachines()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == returning.ID && message.Collection != uint64(collection.ID)
		}
		returning.Crash(sim.KillProcess)
		returning.Restart()
		s.runDenseLoad(collection, 2*time.Second)
		s.GetNode(s.getLeader(collection, 1)).Crash(sim.KillProcess)
		latency := s.awaitMaxLatency(s.runDenseLoad(collection, 300*time.Millisecond))
		s.requireTrue(latency < 100*time.Millisecond, "a transaction took %v, expected no timeout", latency)
		s.requireTerm(collection, 3)
	})
}

// Consecutive leaders, one of each cluster, stop with their connections open.
func TestSilentLeadersCauseNoGapOfOneSecond(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a+b+c+d+e+f+g+h"), func(s *scenario) {
		collection := s.Collections[0]
		s.startOnVirtualMachines()
		s.awaitMaxLatency(s.runDenseLoad(collection, time.Second))
		for index := range collection.Committee {
			silent := s.getLeader(collection, uint64(1+index))
			s.AvoidedOrderers = append(s.AvoidedOrderers, silent)
			s.GetNode(silent).Host.Pause()
		}
		latency := s.awaitMaxLatency(s.runDenseLoad(collection, time.Second))
		s.t.Logf("the highest latency is %v", latency)
		s.requireTrue(latency < time.Second, "a transaction took %v", latency)
	})
}

func TestLeaderStaysWhenEveryNodeIsSlow(t *testing.T) {
	require.SkipIfShort(t)
	for index, slowDown := range []func(*scenario){
		func(s *scenario) { s.delayLinks(slowNodeDelay/2, func(_, _ ledger.NodeID) bool { return true }) },
		func(s *scenario) { s.Network.MaxJobDelay = slowNodeDelay },
	} {
		t.Run(fmt.Sprint("fault ", index), func(t *testing.T) {
			runForEachCommittee(t, func(s *scenario, collection *ledger.Collection) {
				s.startOnVirtualMachines()
				s.runDenseLoad(collection, 2*time.Second)
				slowDown(s)
				s.runDenseLoad(collection, 10*time.Second)
				s.requireTerm(collection, 1)
			})
		})
	}
}

func TestLeaderStaysWhenSitesAreFarApart(t *testing.T) {
	require.SkipIfShort(t)
	for _, name := range []string{"a+b", "a+b+c+d"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newSpeedTopology(1, name), func(s *scenario) {
				s.startOnVirtualMachines()
				s.delayLinks(30*time.Millisecond, func(from, to ledger.NodeID) bool {
					return from.Cluster().Company%3 != to.Cluster().Company%3
				})
				s.runDenseLoad(s.Collections[0], 10*time.Second)
				s.requireTerm(s.Collections[0], 1)
			})
		})
	}
}

// This covers the whole path, with every tier at its full size.
func TestAnySlowOrdererCostsNothing(t *testing.T) {
	require.SkipIfShort(t)
	topology := newTopology(2, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	for name, slowDown := range map[string]func(*scenario, ledger.NodeID){
		"late":    (*scenario).delaySends,
		"stopped": func(s *scenario, id ledger.NodeID) { s.pauseRepeatedly(id, 300*time.Millisecond) },
	} {
		for shard := range 2 {
			t.Run(fmt.Sprint(name, " in shard ", shard), func(t *testing.T) {
				runForEachOrderer(t, topology, func(s *scenario, index int) {
					s.startOnVirtualMachines()
					s.requireAdaptation(s.Collections[0], func() {
						slowDown(s, ledger.ClusterID{Company: 1, Shard: shard}.Orderer(index))
					})
				})
			})
		}
	}
}

// Large batches of a shared collection reach each member through one voter, which their origin chooses.
func TestLateRelayOfLargeBatchesCostsLittle(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a+b"), func(s *scenario) {
		s.documentBytes = 12 << 10
		relayedCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to == s.getLeader(s.Collections[0], 2) && message.GetBatches().GetFanout() == wire.Fanout_FANOUT_TO_RELAY
		})
		s.startOnVirtualMachines()
		s.requireAdaptation(s.Collections[0], func() { s.delaySends(s.getLeader(s.Collections[0], 2)) })
		s.requireTrue(*relayedCount > 0, "the late voter was never a relay")
	})
}

// runWithSlowLeaders delays what any leader sends, as if leading overloaded it. It returns the number of leader changes.
func (s *scenario) runWithSlowLeaders(delay, duration time.Duration) (changeCount int) {
	const step = 100 * time.Millisecond
	collection := s.Collections[0]
	for range duration / step {
		term := max(s.getTip(collection).Term, 1)
		leader := s.getLeader(collection, term)
		s.Network.ClearConditions()
		s.delayLinks(delay, func(from, _ ledger.NodeID) bool { return from == leader })
		s.runSteadyLoad(collection, step)
		if s.getTip(collection).Term > term {
			changeCount++
		}
	}
	return changeCount
}

func TestSecondLeaderThatLeadingMakesSlowStaysUntilItGetsWorse(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
		const leadingDelay = 15 * time.Millisecond
		s.startOnVirtualMachines()
		changeCount := s.runWithSlowLeaders(leadingDelay, 30*time.Second)
		s.requireTrue(changeCount == 1, "%d leader changes, expected 1", changeCount)
		s.requireTrue(s.runWithSlowLeaders(leadingDelay+slowNodeDelay, time.Second) > 0, "the leader stays at any delay")
	})
}

func TestLeaderChangesBackOffWhenEveryLeaderIsVerySlow(t *testing.T) {
	require.SkipIfShort(t)
	for _, delay := range []time.Duration{slowNodeDelay, 2 * slowNodeDelay} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
				s.startOnVirtualMachines()
				// Terms of 0.5, 1, 2, 4, 8 and 16 s fill the 30 s.
				changeCount := s.runWithSlowLeaders(delay, 30*time.Second)
				s.requireTrue(changeCount > 1 && changeCount <= 6, "%d leader changes in 30 s", changeCount)
			})
		})
	}
}

// The leader is fast, but its answers to pings are lost. Any latency is then that of the handover.
func TestHandoverWaitsForNoTimeout(t *testing.T) {
	require.SkipIfShort(t)
	for _, name := range []string{"a", "a+b+c"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newSpeedTopology(2, name), func(s *scenario) {
				collection := s.Collections[0]
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startOnVirtualMachines()
				z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool { return z.DropIf(message.GetPing().GetAnswer()) }
				// The orderers of the other cluster learn of the new leader at different times.
				s.delayLinks(10*time.Millisecond, func(from, to ledger.NodeID) bool {
					return from.Cluster() == z.ID.Cluster() && to.Cluster().Shard != from.Cluster().Shard && to.Index() >= 2 &&
						to.Role() == ledger.RoleOrderer && to.Cluster().Company == from.Cluster().Company
				})
				var transactions []*sim.Transaction
				for index := range 600 {
					company := collection.Committee[index%len(collection.Committee)].Company
					transactions = append(transactions, s.submitAdd(company, collection, index%2))
					s.runFor(2 * time.Millisecond)
				}
				latency := s.awaitMaxLatency(transactions)
				s.t.Logf("the highest latency is %v", latency)
				s.requireTrue(latency < 100*time.Millisecond, "a transaction took %v", latency)
				s.requireTerm(collection, 2)
			})
		})
	}
}

func TestFollowerDoesNotReturnToLateSource(t *testing.T) {
	runSeed(t, 0, newSpeedTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		late := s.getLeader(collection, 2)
		s.startOnVirtualMachines()
		s.delaySends(late)
		s.runDenseLoad(collection, 2*time.Second)
		deliveryCount := 0
		s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if from == late && to.Role() == ledger.RoleOrderer && message.GetDelivery() != nil {
				deliveryCount++
			}
		})
		s.runDenseLoad(collection, 6*time.Second)
		s.requireTrue(deliveryCount == 0, "the late voter streamed %d blocks to a follower", deliveryCount)
	})
}

// With its complaint, one voter that had not found the first leader slow would end the second term.
func TestReplacedLeaderToleratesEquallySlowSuccessor(t *testing.T) {
	runSeed(t, 10, newSpeedTopology(1, "a"), func(s *scenario) {
		first := s.getLeader(s.Collections[0], 1)
		s.startOnVirtualMachines()
		complaintCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == first && message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN && message.GetVotes().GetTerm() == 2
		})
		changeCount := s.runWithSlowLeaders(15*time.Millisecond, 5*time.Second)
		s.requireTrue(changeCount == 1 && *complaintCount == 0, "%d leader changes, and %d complaints of the first leader", changeCount, *complaintCount)
	})
}

// Every quorum needs the late orderer, so only its role as the leader can be taken from it.
func TestSlowLeaderIsReplacedWhilePeerIsDown(t *testing.T) {
	t.Parallel()
	runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		stopped := s.getLeader(collection, 2)
		s.AvoidedOrderers = append(s.AvoidedOrderers, stopped)
		s.GetNode(stopped).Crash(sim.KillProcess)
		s.runDenseLoad(collection, time.Second)
		s.delaySends(s.getLeader(collection, 1))
		s.runDenseLoad(collection, adaptationPeriod)
		s.requireTerm(collection, 3)
		s.runDenseLoad(collection, 2*adaptationPeriod)
		s.requireTerm(collection, 3)
	})
}

// With a second such orderer in its cluster, the leader is no outlier.
func TestLeastStalledOrdererLeads(t *testing.T) {
	t.Parallel()
	runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		for term := range uint64(2) {
			defer s.GetNode(s.getLeader(collection, term+1)).Host.StallRandomly(time.Millisecond, 20*time.Millisecond, 0.6)()
		}
		s.runDenseLoad(collection, 8*time.Second)
		s.requireTerm(collection, 3)
		s.runDenseLoad(collection, 2*adaptationPeriod)
		s.requireTerm(collection, 3)
	})
}

// One orderer never stalls, as a faulty one could pretend. No other is better than the leader.
func TestOneFastOrdererUnseatsNoLeaderAmongEquals(t *testing.T) {
	t.Parallel()
	runScenario(t, newSpeedTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		for term := range uint64(3) {
			defer s.GetNode(s.getLeader(collection, term+1)).Host.StallRandomly(time.Millisecond, 20*time.Millisecond, 0.25)()
		}
		s.runDenseLoad(collection, 20*time.Second)
		s.requireTerm(collection, 1)
	})
}
