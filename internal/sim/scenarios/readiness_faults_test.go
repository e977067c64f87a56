package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// cutLinks breaks the connections between first and second.
func (s *scenario) cutLinks(first, second []ledger.NodeID) {
	listHosts := func(ids []ledger.NodeID) (hosts []*simnet.Host) {
		for _, id := range ids {
			hosts = append(hosts, s.GetNode(id).Host)
		}
		return hosts
	}
	s.Network.Partition(listHosts(first), listHosts(second), simnet.PartitionNoticed)
}

func (s *scenario) listUnreadyNodes() (ids []ledger.NodeID) {
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return !n.GetStatus().Ready }) {
		ids = append(ids, n.ID)
	}
	return ids
}

// writeToEachShard submits one write per shard every second, and waits for the receipts.
func (s *scenario) writeToEachShard(collection *ledger.Collection, duration time.Duration) {
	s.t.Helper()
	for range max(duration/time.Second, 1) {
		for shard := range s.Parameters.ShardCount {
			s.awaitReceipt(s.submitAdd(1, collection, shard))
		}
		s.runFor(time.Second)
	}
}

// With each of these faults the cluster keeps committing, and would stop with one more node of that tier.
func TestNodeThatCouldReplaceNoPeerIsNotReady(t *testing.T) {
	const faultDuration = node.ContributionTimeout + 5*time.Second
	hangDisk := func(s *scenario, id ledger.NodeID, isFaulty bool) {
		if s.GetNode(id).Host.JobDelay = 0; isFaulty {
			s.GetNode(id).Host.JobDelay = 2 * faultDuration
		}
	}
	setClock := func(offset time.Duration) func(*scenario, ledger.NodeID, bool) {
		return func(s *scenario, id ledger.NodeID, isFaulty bool) {
			if s.GetNode(id).Host.SetClockOffset(0); isFaulty {
				s.GetNode(id).Host.SetClockOffset(offset)
			}
		}
	}
	cutFrom := func(listPeers func(*scenario) []ledger.NodeID) func(*scenario, ledger.NodeID, bool) {
		return func(s *scenario, id ledger.NodeID, isFaulty bool) {
			if s.Network.Heal(); isFaulty {
				s.cutLinks([]ledger.NodeID{id}, listPeers(s))
			}
		}
	}
	seat := func(s *scenario) ledger.ClusterID { return s.FindCollection("a").Committee[0] }
	listVoter := func(s *scenario) []ledger.NodeID { return []ledger.NodeID{seat(s).Orderer(3)} }
	for name, test := range map[string]struct {
		// listExpected returns the nodes that are not ready. The first has the fault.
		listExpected func(*scenario) []ledger.NodeID
		setFault     func(s *scenario, id ledger.NodeID, isFaulty bool)
	}{
		"orderer's disk":  {listVoter, hangDisk},
		"clock behind":    {listVoter, setClock(-2 * time.Minute)},
		"clock ahead":     {listVoter, setClock(2 * time.Minute)},
		"executor's disk": {func(*scenario) []ledger.NodeID { return []ledger.NodeID{firstCluster.Executor(0)} }, hangDisk},
		"follower without its seat": {
			func(s *scenario) []ledger.NodeID {
				return []ledger.NodeID{getFollowingCluster(s.FindCollection("a")).Orderer(3)}
			},
			cutFrom(func(s *scenario) []ledger.NodeID { return s.Parameters.ListOrderers(seat(s)) }),
		},
		"executors without a mutual link": {
			func(*scenario) []ledger.NodeID {
				return []ledger.NodeID{firstCluster.Executor(0), firstCluster.Executor(1)}
			},
			cutFrom(func(*scenario) []ledger.NodeID { return []ledger.NodeID{firstCluster.Executor(1)} }),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := newTopology(2, "a")
			topology.CheckpointBytes = ledger.DefaultCheckpointBytes
			s := newScenario(t, 0, topology)
			// Only the periodic checks compare clocks. Their disk probe would hide a failure of the other checks of a disk.
			if strings.HasPrefix(name, "clock") {
				s.addIdleChecks()
			}
			s.startNodes()
			expected := test.listExpected(s)
			test.setFault(s, expected[0], true)
			s.writeToEachShard(s.FindCollection("a"), faultDuration)
			actual := s.listUnreadyNodes()
			s.requireTrue(slices.Equal(actual, expected), "%v are not ready, expected %v", actual, expected)
			s.requireTrue(s.GetNode(expected[0]).GetStatus().UnreadyCause != "", "the status names no cause")
			// Readiness returns without a further transaction.
			test.setFault(s, expected[0], false)
			s.requireNoError(s.RunUntil(3*faultDuration, "readiness", func() bool { return len(s.listUnreadyNodes()) == 0 }))
		})
	}
}

func TestExecutorsStayReadyBesideStoppedPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a"))
	s.startNodes()
	s.GetNode(firstCluster.Executor(0)).Crash(sim.KillProcess)
	s.writeToEachShard(s.FindCollection("a"), node.ContributionTimeout+5*time.Second)
	for index := range 2 {
		status := s.GetNode(firstCluster.Executor(1 + index)).GetStatus()
		s.requireTrue(status.Ready, "executor %d has the status %+v", 1+index, status)
	}
}

// Each kind of link is cut in turn, and with it each node of the two tiers is stopped, if all others of its cluster are ready.
func TestReadyClusterSurvivesAnyStopAfterAnyCutLink(t *testing.T) {
	first, second := firstCluster, ledger.ClusterID{Company: 1, Shard: 1}
	topology := newTopology(2, "a")
	nodes := newScenario(t, 0, topology).Parameters.ListCompanyNodes(1)
	isSameTier := func(a, b ledger.NodeID) bool {
		return a.Cluster() == b.Cluster() && a.Role() == b.Role() && (a.Role() != ledger.RoleFilter || a.Row() == b.Row())
	}
	for _, link := range [][]ledger.NodeID{
		{first.Orderer(0), first.Orderer(1)}, {second.Orderer(0), second.Orderer(1)}, {first.Orderer(0), second.Orderer(0)},
		{first.Orderer(0), first.Filter(0, 0)}, {first.Filter(0, 0), first.Filter(1, 0)}, {first.Filter(1, 0), first.Executor(0)},
		{first.Executor(0), first.Executor(1)}, {first.Executor(0), second.Executor(0)},
	} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			for _, stopped := range nodes {
				if !isSameTier(stopped, link[0]) && !isSameTier(stopped, link[1]) {
					continue
				}
				s := newScenario(t, 0, topology)
				collection := s.FindCollection("a")
				s.startNodes()
				s.cutLinks(link[:1], link[1:])
				s.runFor(node.ContributionTimeout)
				if unready := s.listUnreadyNodes(); len(unready) > 0 {
					s.requireTrue(link[0].Role() == ledger.RoleExecutor && isSameTier(link[0], link[1]), "%v are not ready", unready)
					continue
				}
				// The client's first transaction starts a session, for which the executors exchange decryption shares.
				s.GetNode(stopped).Crash(sim.KillProcess)
				s.writeToEachShard(collection, time.Second)
				s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
			}
		})
	}
}

func TestPendingWorkOfSplitShardIgnoresOtherShardsBlocks(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(2, "a"))
	collection := s.FindCollection("a")
	following := getFollowingCluster(collection)
	orderers := s.Parameters.ListOrderers(following)
	s.startNodes()
	s.cutLinks(orderers[:2], orderers[2:])
	sampleWork := func() (pendingWork []string) {
		s.submitAdd(1, collection, following.Shard)
		s.awaitReceipt(s.submitAdd(1, collection, collection.Committee[0].Shard))
		s.runFor(5 * time.Second)
		for _, id := range orderers {
			pendingWork = append(pendingWork, s.getStatus(id, collection).PendingWork)
		}
		return pendingWork
	}
	earlier, later := sampleWork(), sampleWork()
	index := slices.IndexFunc(earlier, func(work string) bool { return work != "" })
	s.requireTrue(index >= 0 && earlier[index] == later[index], "the pending work has changed from %q to %q", earlier, later)
}

// The other voters time out long before the slow one has synced its report and its two votes.
func TestClusterCommitsAtPaceOfRequiredOrdererWithSlowDisk(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a"))
	collection := s.FindCollection("a")
	s.startNodes()
	s.GetNode(firstCluster.Orderer(3)).Host.JobDelay = 6 * time.Second
	s.writeToEachShard(collection, 2*node.ContributionTimeout)
	s.GetNode(firstCluster.Orderer(2)).Crash(sim.KillProcess)
	for range 4 {
		transaction := s.submitAdd(1, collection, 0)
		s.requireNoError(s.RunUntil(time.Minute, "a receipt", func() bool { return transaction.Receipt != nil }))
	}
}
