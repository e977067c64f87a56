package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

func (r *resharing) listNodes(role ledger.Role) (nodes []*sim.Node) {
	for _, id := range r.Parameters.ListCompanyNodes(firstCluster.Company) {
		if id.Cluster() == firstCluster && id.Role() == role {
			nodes = append(nodes, r.GetNode(id))
		}
	}
	return nodes
}

// listKeyReplacementSteps is listSteps for a resharing that replaces the release key.
func (r *resharing) listKeyReplacementSteps(replacedIndex int) []func() {
	survivorCount, sameKeySteps := len(r.executors)-1, r.listSteps(replacedIndex)
	listUpdates := func(role ledger.Role) (steps []func()) {
		for _, n := range r.listNodes(role) {
			steps = append(steps, func() { r.applyNextKeys(n, nil) })
		}
		return steps
	}
	startReplacement := sameKeySteps[survivorCount+len(r.lastRow)]
	return slices.Concat(sameKeySteps[:survivorCount], listUpdates(ledger.RoleOrderer), []func(){startReplacement},
		listUpdates(ledger.RoleExecutor), listUpdates(ledger.RoleFilter))
}

// startKeyReplacement returns once the survivors of executor 1 sign with both keys, and no other node has the new one.
func (s *scenario) startKeyReplacement() *resharing {
	s.startNodes()
	r := s.runResharing(1, true)
	r.executors[1].Crash(sim.LosePower)
	for _, step := range r.listKeyReplacementSteps(1)[:len(r.executors)-1] {
		step()
		s.runFor(2 * time.Second)
	}
	return r
}

func (r *resharing) finishKeyReplacement() {
	for _, step := range r.listKeyReplacementSteps(1)[len(r.executors)-1:] {
		step()
		r.runFor(2 * time.Second)
	}
}

// recordKeyGenerations returns, by filter, the key generation of the last release that it has sent.
func (s *scenario) recordKeyGenerations() map[ledger.NodeID]uint32 {
	generations := map[ledger.NodeID]uint32{}
	s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if release := message.GetRelease(); release != nil && from.Role() == ledger.RoleFilter {
			generations[from] = release.ShareGeneration
		}
	})
	return generations
}

func (r *resharing) requireKeyGeneration(generations map[ledger.NodeID]uint32, expected uint32) {
	r.t.Helper()
	r.awaitReceipt(r.submitAdd(1, r.FindCollection("a"), 0))
	r.runFor(time.Second)
	for _, filter := range r.listNodes(ledger.RoleFilter) {
		actual, hasReleased := generations[filter.ID]
		r.requireTrue(hasReleased && actual == expected, "%s releases under key generation %d, expected %d", filter.ID, actual, expected)
	}
}

func TestReleaseKeyReplacementKeepsReceiptsFlowing(t *testing.T) {
	require.SkipIfShort(t)
	for _, faultBound := range []int{1, 2} {
		t.Run(fmt.Sprint("g=h=", faultBound), func(t *testing.T) {
			runScenario(t, sim.NewTopology(1, 1, faultBound, faultBound, "a"), func(s *scenario) {
				collection, replacedIndex := s.FindCollection("a"), s.Random.IntN(s.Parameters.ExecutorCount())
				generations := s.recordKeyGenerations()
				s.startNodes()
				r := s.runResharing(replacedIndex, true)
				r.executors[replacedIndex].Crash(sim.LosePower)
				s.passCheckpoints(collection, 2)
				for index, step := range r.listKeyReplacementSteps(replacedIndex) {
					inFlight := s.submitAdd(1, collection, 0)
					s.runFor(time.Duration(s.Random.IntN(20)) * time.Millisecond)
					step()
					latency := s.awaitReceipt(inFlight)
					// A submission to a restarting orderer is lost, and the simulated client then waits for up to 2 s.
					if ordererIndex := index - (len(r.executors) - 1); ordererIndex >= 0 && ordererIndex < s.Parameters.OrdererCount() {
						latency = 300 * time.Millisecond
						s.runFor(latency)
						latency += s.awaitReceipt(s.submitAdd(1, collection, 0))
					}
					latency = max(latency, s.awaitReceipt(s.submitAdd(1, collection, 0)))
					s.requireTrue(latency < time.Second, "a transaction took %v at step %d", latency, index)
					s.runFor(2 * time.Second)
					// The first orderer's update switches every filter.
					if index >= len(r.executors)-1 {
						r.requireKeyGeneration(generations, 1)
					}
				}
			})
		})
	}
}

// Every executor and filter has its configuration from before the replacement, and no filter learns the new key.
func TestOrderersRefuseRetiredReleaseKey(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		generations := s.recordKeyGenerations()
		r := s.startKeyReplacement()
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			if probe := message.GetProbe(); probe != nil {
				probe.ReleaseKey = nil
			}
			return false
		}
		for _, orderer := range r.listNodes(ledger.RoleOrderer) {
			r.applyNextKeys(orderer, nil)
			s.runFor(2 * time.Second)
		}
		clear(generations)
		blocked := s.submitAdd(1, s.FindCollection("a"), 0)
		s.runFor(3 * time.Second)
		s.requireTrue(len(generations) > 0, "no filter has released under the retired key")
		s.requireTrue(blocked.Receipt == nil, "the retired key produced a receipt")
		s.isDropped = nil
		r.finishKeyReplacement()
		s.awaitReceipt(blocked)
	})
}

func TestFiltersRefuseRetiredReleaseKey(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		generations := s.recordKeyGenerations()
		r := s.startKeyReplacement()
		for index, executor := range r.executors {
			r.loadConfig(executor, r.oldConfigs[index])
		}
		r.applyNextKeys(s.GetNode(firstCluster.Orderer(0)), nil)
		s.runFor(2 * time.Second)
		clear(generations)
		blocked := s.submitAdd(1, s.FindCollection("a"), 0)
		s.runFor(3 * time.Second)
		s.requireTrue(len(generations) == 0, "the retired shares got a release through %d filters", len(generations))
		r.finishKeyReplacement()
		s.awaitReceipt(blocked)
	})
}

// If an inner neighbor could choose when a filter switches keys, the choice would pass the firewall.
func TestFilterIgnoresReleaseKeyOfInnerNeighbor(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		generations := s.recordKeyGenerations()
		r := s.startKeyReplacement()
		r.applyNextKeys(r.lastRow[0], nil)
		s.runFor(2 * time.Second)
		s.awaitReceipt(s.submitAdd(1, s.FindCollection("a"), 0))
		for filter, generation := range generations {
			s.requireTrue(generation == 0 || filter == r.lastRow[0].ID, "%s has switched keys", filter)
		}
		r.finishKeyReplacement()
	})
}

// Only one orderer has its update, and then it, a survivor and a filter fail.
func TestReleaseKeyOutlivesOnlyUpdatedOrderer(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		generations := s.recordKeyGenerations()
		r := s.startKeyReplacement()
		updated, filter := s.GetNode(firstCluster.Orderer(0)), s.GetNode(firstCluster.Filter(0, 0))
		r.applyNextKeys(updated, nil)
		r.loadConfig(r.executors[1], r.confirmedConfigs[1])
		r.executors[1].Restart()
		s.runFor(2 * time.Second)
		for _, n := range []*sim.Node{updated, filter, r.executors[0]} {
			n.Crash(sim.KillProcess)
		}
		filter.Restart()
		s.runFor(2 * time.Second)
		r.requireKeyGeneration(generations, 1)
		updated.Restart()
		r.executors[0].Restart()
		r.finishKeyReplacement()
	})
}

func TestReleaseKeyReplacementRacesWithRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		replacedIndex := s.Random.IntN(s.Parameters.ExecutorCount())
		s.startNodes()
		r := s.runResharing(replacedIndex, true)
		stopLoad, stopFaults := s.StartLoad(500*time.Millisecond), s.StartFaults()
		for _, step := range r.listKeyReplacementSteps(replacedIndex) {
			s.runFor(time.Duration(s.Random.IntN(1500)) * time.Millisecond)
			step()
		}
		stopLoad()
		stopFaults()
	})
}
