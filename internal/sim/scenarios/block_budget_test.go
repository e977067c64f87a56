package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// listHubCollections returns every set of company a and at least one of partners.
func listHubCollections(partners ...string) []string {
	names := []string{"a"}
	for _, partner := range partners {
		for _, name := range names {
			names = append(names, name+"+"+partner)
		}
	}
	return names[1:]
}

func (s *scenario) countLeaderChanges() (changeCount uint64) {
	for _, collection := range s.Collections {
		changeCount += max(s.getTip(collection).Term, 1) - 1
	}
	return changeCount
}

func buildIntervalMessage(collection *ledger.Collection, interval *wire.BlockInterval) *wire.Message {
	return &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_BlockInterval{BlockInterval: interval}}
}

// requestInterval makes the orderers of cluster request an interval from all orderers of collection's members.
func (s *scenario) requestInterval(collection *ledger.Collection, cluster ledger.ClusterID, step uint32) {
	for _, from := range s.Parameters.ListOrderers(cluster) {
		for _, seat := range collection.Committee {
			for shard := range s.Parameters.ShardCount {
				recipients := s.Parameters.ListOrderers(ledger.ClusterID{Company: seat.Company, Shard: shard})
				recipients = slices.DeleteFunc(recipients, func(id ledger.NodeID) bool { return id == from })
				s.GetNode(from).Host.GetEnv().Send(buildIntervalMessage(collection, &wire.BlockInterval{Step: step}), recipients...)
			}
		}
	}
}

// The hub's orderers can afford about 130 blocks per second. 30 small collections together need 200.
func TestSmallCollectionsDoNotDelayBusyOne(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSeed(t, 0, newSpeedTopology(1, listHubCollections("b", "c", "d", "e", "f")...), func(s *scenario) {
		s.startOnVirtualMachines()
		hub, busy := s.Topology.GetCompanyID("a"), s.FindCollection("a+b")
		small := slices.DeleteFunc(slices.Clone(s.Collections), func(c *ledger.Collection) bool { return c == busy })
		for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: hub}) {
			s.GetNode(id).Host.SetCPU(simnet.CPU{EventCost: 300 * time.Microsecond})
		}
		// runLoad returns the highest latencies of 100 transactions per second in busy, and smallCount times as many in small.
		runLoad := func(duration time.Duration, smallCount int) (busyLatency, smallLatency time.Duration) {
			var busyTransactions, smallTransactions []*sim.Transaction
			for range duration / (10 * time.Millisecond) {
				busyTransactions = append(busyTransactions, s.submitAdd(hub, busy, 0))
				for range smallCount {
					collection := small[s.Random.IntN(len(small))]
					company := collection.Committee[s.Random.IntN(len(collection.Committee))].Company
					smallTransactions = append(smallTransactions, s.submitAdd(company, collection, 0))
				}
				s.runFor(10 * time.Millisecond)
			}
			return s.awaitMaxLatency(busyTransactions), s.awaitMaxLatency(smallTransactions)
		}
		busyLatency, smallLatency := runLoad(4*time.Second, 2)
		t.Logf("busy %v, small %v, %d leader changes", busyLatency, smallLatency, s.countLeaderChanges())
		s.requireTrue(busyLatency <= time.Second, "the busy collection's latency is %v, expected at most 1 s", busyLatency)
		s.requireTrue(smallLatency <= flowcontrol.MaxInterval+time.Second, "a small collection's latency is %v", smallLatency)
		s.requireTrue(s.countLeaderChanges() == 0, "%d leader changes, expected none", s.countLeaderChanges())

		runLoad(6*time.Second, 0)
		messageCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return message.GetBudgetRequest() != nil || message.GetBlockInterval() != nil
		})
		busyLatency, _ = runLoad(2*time.Second, 0)
		s.requireTrue(busyLatency <= 150*time.Millisecond, "the latency after the overload is %v", busyLatency)
		s.requireTrue(*messageCount == 0, "%d messages about the budget after the overload, expected none", *messageCount)
	})
}

// Leader Z sends nothing to one voter, claims an overload itself, and censors a company.
func TestWithheldBlocksExtendNoTimeout(t *testing.T) {
	runScenario(t, newSpeedTopology(1, "a+b"), func(s *scenario) {
		collection := s.Collections[0]
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startNodes()
		isolated := s.getFollowingOrderer(z.ID)
		requestCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from != z.ID && (message.GetBlockInterval() != nil || message.GetBudgetRequest() != nil)
		})
		z.setVariant(byzantine.Variant{Install: func(n *byzantine.Node) {
			s.findVariant(ledger.RoleOrderer, "censor-company").Install(n)
			n.OnSend = func(to ledger.NodeID, _ *wire.Message) bool { return to != isolated }
			n.OnTick = func() {
				for _, cluster := range collection.Committee {
					peers := slices.DeleteFunc(s.Parameters.ListOrderers(cluster), func(id ledger.NodeID) bool { return id == z.ID })
					n.Env.Send(buildIntervalMessage(collection, &wire.BlockInterval{Step: 15}), peers...)
					if cluster == z.ID.Cluster() {
						n.Env.Send(buildIntervalMessage(collection, &wire.BlockInterval{Step: 15, IsMeasurement: true}), peers...)
					}
				}
			}
		}})
		s.runFor(200 * time.Millisecond)
		stopLoad := s.StartLoad(20 * time.Millisecond)
		transactions := s.runSteadyLoad(collection, 1500*time.Millisecond)
		s.requireTrue(s.countActs(ledger.RoleOrderer) > 0 && s.getTip(collection).Term > 1, "Z censored nothing, or still leads")
		s.requireTrue(*requestCount == 0, "honest orderers sent %d budget requests, expected none", *requestCount)
		s.awaitMaxLatency(transactions)
		stopLoad()
	})
}

// A cluster of company b requests 2 s.
func TestLeaderObeysBudgetRequestWithoutTimeouts(t *testing.T) {
	runScenario(t, newSpeedTopology(2, "a+b"), func(s *scenario) {
		collection := s.Collections[0]
		s.startNodes()
		s.requestInterval(collection, ledger.ClusterID{Company: 2, Shard: 1 - collection.Committee[1].Shard}, 13)
		s.runFor(10 * time.Millisecond)
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		overdueCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetBatches().GetOverdue() })
		var transactions []*sim.Transaction
		for index := range 24 {
			transactions = append(transactions, s.submitAdd(ledger.CompanyID(1+index%2), collection, index/2%2))
			s.runFor(250 * time.Millisecond)
		}
		latency := s.awaitMaxLatency(transactions)
		s.requireTrue(latency <= 2200*time.Millisecond, "the latency is %v, expected one interval", latency)
		// The first block, one for each of four intervals, and one burst of the clients' retries.
		s.requireTrue(s.getTip(collection).Height <= 6, "%d blocks, expected at most 6", s.getTip(collection).Height)
		s.requireTrue(*overdueCount == 0, "origins sent %d overdue offers, expected none", *overdueCount)
		s.requireTerm(collection, 1)
	})
}

// Lost proposals change the leader of a+b again and again, as a faulty partner can. Then a+c needs a new leader.
func TestPartnerCannotSpendLeaderChangesOfAnotherCollection(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(1, "a+b", "a+c"), func(s *scenario) {
		disturbed, other := s.FindCollection("a+b"), s.FindCollection("a+c")
		s.startNodes()
		// Each leader of a+b commits only the first block of its term.
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			proposal := message.GetProposal()
			return message.Collection == uint64(disturbed.ID) && proposal != nil && len(proposal.Reports) == 0
		}
		const duration = 10 * time.Second
		s.runSteadyLoad(disturbed, duration)
		term := s.getTip(disturbed).Term
		s.requireTrue(term >= 6 && term <= 10, "a+b is in term %d after %v, expected a burst and then one change in 2 s", term, duration)

		leader := s.GetNode(s.getLeader(other, 1))
		s.AvoidedOrderers = append(s.AvoidedOrderers, leader.Host.GetID())
		leader.Host.Pause()
		latency := s.awaitReceipt(s.submitAdd(1, other, 0))
		s.requireTrue(latency < time.Second, "a+c took %v to replace its leader, expected under 1 s", latency)
		leader.Host.Resume()
	})
}

// Every member submits to each of 91 idle collections at once. The hub's orderers can afford about 130 blocks per second.
func TestBurstInIdleCollectionsDoesNotCollapseHub(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var names []string
	for first := 'b'; first <= 'o'; first++ {
		for second := first + 1; second <= 'o'; second++ {
			names = append(names, "a+"+string(first)+"+"+string(second))
		}
	}
	topology := newSpeedTopology(1, names...)
	topology.ExecutorFaults, topology.FilterFaults = 0, 0
	runSeed(t, 0, topology, func(s *scenario) {
		s.startOnVirtualMachines()
		for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: s.Topology.GetCompanyID("a")}) {
			s.GetNode(id).Host.SetCPU(simnet.CPU{EventCost: 300 * time.Microsecond})
		}
		var transactions []*sim.Transaction
		for _, collection := range s.Collections {
			for _, seat := range collection.Committee {
				transactions = append(transactions, s.submitAdd(seat.Company, collection, 0))
			}
		}
		latency := s.awaitMaxLatency(transactions)
		t.Logf("%v, %d leader changes", latency, s.countLeaderChanges())
		s.requireTrue(latency < 15*time.Second, "the burst took %v", latency)
	})
}
