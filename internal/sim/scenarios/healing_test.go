package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The partition lasts long enough for every backoff to reach its maximum.
func TestServiceResumesWithinOneSecondAfterPartition(t *testing.T) {
	require.SkipIfShort(t)
	for name, isCutOff := range map[string]func(id, leader ledger.NodeID) bool{
		"the voting cluster": func(id, leader ledger.NodeID) bool { return id.Cluster() == leader.Cluster() },
		"a following cluster": func(id, leader ledger.NodeID) bool {
			return id.Cluster() != leader.Cluster() && id.Cluster().Company == leader.Cluster().Company
		},
		"a company":          func(id, leader ledger.NodeID) bool { return id.Cluster().Company == leader.Cluster().Company },
		"half of every tier": func(id, _ ledger.NodeID) bool { return id.Index()%2 == 0 },
		"the orderers":       func(id, _ ledger.NodeID) bool { return id.Role() == ledger.RoleOrderer },
	} {
		for _, collectionName := range []string{"a", "a+b+c"} {
			for _, mode := range []simnet.PartitionMode{simnet.PartitionSilent, simnet.PartitionNoticed, simnet.PartitionOneWay} {
				t.Run(fmt.Sprintf("%s of %s in mode %d", name, collectionName, mode), func(t *testing.T) {
					topology := newTopology(2, collectionName)
					topology.CheckpointBytes = ledger.DefaultCheckpointBytes
					runScenario(t, topology, func(s *scenario) {
						leader := s.getLeader(s.Collections[0], 1)
						s.requirePromptHealing(s.ListNodes(func(n *sim.Node) bool { return isCutOff(n.ID, leader) }), mode)
					})
				})
			}
		}
	}
}

func (s *scenario) requirePromptHealing(cutOff []*sim.Node, mode simnet.PartitionMode) {
	collection := s.Collections[0]
	s.startOnVirtualMachines()
	s.runDenseLoad(collection, 300*time.Millisecond)
	s.Network.Schedule(time.Duration(s.Random.IntN(100))*time.Millisecond, func() { s.Isolate(cutOff, mode) })
	s.runDenseLoad(collection, 300*time.Millisecond)
	s.runFor(10*time.Second + time.Duration(s.Random.IntN(2000))*time.Millisecond)
	s.Network.Heal()
	// The simulated client would wait for its timeout if it sent before its connection is up again.
	const reconnectDelay = 10 * time.Millisecond
	s.runFor(reconnectDelay)
	latency := reconnectDelay + s.awaitMaxLatency(s.runSteadyLoad(collection, 50*time.Millisecond))
	s.t.Logf("every shard has answered after %v", latency)
	s.requireTrue(latency < time.Second, "a shard answered %v after the partition ended", latency)
}

// After a real partition each link reconnects at its own time, so what a node repeats for one link
// can be lost on the next. The clients stay connected and send nothing more, so only the nodes can resume.
func TestBacklogDrainsSoonAfterLastLinkReconnects(t *testing.T) {
	require.SkipIfShort(t)
	for name, isCut := range map[string]func(first, second, leader ledger.NodeID) bool{
		"the voters": func(first, second, leader ledger.NodeID) bool {
			return first.Cluster() == leader.Cluster() && first.Role() == ledger.RoleOrderer && second.Role() == ledger.RoleOrderer
		},
		"the followers": func(first, second, leader ledger.NodeID) bool {
			return first.Cluster() != leader.Cluster() && first.Role() == ledger.RoleOrderer && second.Role() == ledger.RoleOrderer
		},
		"the clusters": func(first, second, _ ledger.NodeID) bool { return first.Cluster() != second.Cluster() },
		"all nodes":    func(_, _, _ ledger.NodeID) bool { return true },
	} {
		for _, collectionName := range []string{"a", "a+b+c"} {
			t.Run(name+" of "+collectionName, func(t *testing.T) {
				topology := newTopology(2, collectionName)
				topology.CheckpointBytes = ledger.DefaultCheckpointBytes
				runScenario(t, topology, func(s *scenario) {
					leader := s.getLeader(s.Collections[0], 1)
					s.requireDrainAfterStaggeredHealing(func(first, second ledger.NodeID) bool {
						return isCut(first, second, leader) || isCut(second, first, leader)
					})
				})
			})
		}
	}
}

func (s *scenario) requireDrainAfterStaggeredHealing(isCut func(first, second ledger.NodeID) bool) {
	const reconnectionSpread, maxDrainDuration = 200 * time.Millisecond, 400 * time.Millisecond
	s.startOnVirtualMachines()
	transactions := s.runDenseLoad(s.Collections[0], 300*time.Millisecond)
	var links [][2]*simnet.Host
	isBlocked, areClientsSilent := map[[2]*simnet.Host]bool{}, false
	for index, first := range s.Nodes {
		for _, second := range s.Nodes[:index] {
			if s.Parameters.IsPathAllowed(first.ID, second.ID) && isCut(first.ID, second.ID) {
				links = append(links, [2]*simnet.Host{first.Host, second.Host})
				isBlocked[links[len(links)-1]] = true
			}
		}
	}
	s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		return !isBlocked[[2]*simnet.Host{from, to}] && !isBlocked[[2]*simnet.Host{to, from}] &&
			(!areClientsSilent || message.GetSubmission() == nil)
	}
	transactions = append(transactions, s.runDenseLoad(s.Collections[0], 100*time.Millisecond)...)
	s.runFor(2 * time.Millisecond)
	areClientsSilent = true
	s.runFor(10*time.Second + time.Duration(s.Random.IntN(2000))*time.Millisecond)
	for _, link := range links {
		s.Network.Schedule(time.Duration(s.Random.Int64N(int64(reconnectionSpread))), func() {
			delete(isBlocked, link)
			s.Network.ResetConnection(link[0], link[1])
		})
	}
	s.runFor(reconnectionSpread)
	healedAt := s.Network.GetElapsed()
	s.awaitMaxLatency(transactions)
	duration := s.Network.GetElapsed() - healedAt
	s.t.Logf("the backlog drained %v after the last link had reconnected", duration)
	s.requireTrue(duration < maxDrainDuration, "the backlog took %v to drain", duration)
	areClientsSilent = false
}
