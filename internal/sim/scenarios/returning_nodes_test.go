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

// measureFollowerLag runs runDenseLoad, and returns the longest time for which follower lacked a delivered block.
func (s *scenario) measureFollowerLag(follower ledger.NodeID, duration time.Duration) (maxLag time.Duration) {
	collection, end := s.Collections[0], s.Network.GetElapsed()+duration
	var awaitedHeight uint64
	var awaitedSince time.Duration
	var sampleLag func()
	sampleLag = func() {
		now := s.Network.GetElapsed()
		if s.getStatus(follower, collection).Height >= awaitedHeight {
			awaitedHeight, awaitedSince = s.getTip(collection).Height, now
		}
		maxLag = max(maxLag, now-awaitedSince)
		if now < end {
			s.Network.Schedule(2*time.Millisecond, sampleLag)
		}
	}
	sampleLag()
	s.runDenseLoad(collection, duration)
	return maxLag
}

// The primary source stays connected and answers its follower, but commits nothing, like a voter that has just returned.
func TestFollowerDoesNotWaitForPrimarySourceThatLags(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newSpeedTopology(2, "a"), func(s *scenario) {
		collection := s.Collections[0]
		primary := s.getFollowingOrderer(s.getLeader(collection, 1))
		follower := s.getRemoteCluster(collection).Orderer(primary.Index())
		s.AvoidedOrderers = []ledger.NodeID{primary}
		s.startOnVirtualMachines()
		copyCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
			return to == follower && from != primary && hasDelivery(message)
		})
		s.runDenseLoad(collection, time.Second)
		s.requireTrue(*copyCount == 0, "other sources sent %d blocks without a fault", *copyCount)

		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool { return to == primary && message.GetAck() == nil }
		lag := s.measureFollowerLag(follower, time.Second)
		s.requireTrue(lag < 100*time.Millisecond, "the follower lagged by %v when the fault began", lag)
		lag = s.measureFollowerLag(follower, 11*time.Second)
		s.requireTrue(lag < 10*time.Millisecond, "the follower lagged by %v later", lag)

		s.isDropped = nil
		s.runDenseLoad(collection, 9*time.Second)
		*copyCount = 0
		s.runDenseLoad(collection, time.Second)
		s.requireTrue(*copyCount == 0, "other sources sent %d blocks after the primary one had caught up", *copyCount)
	})
}

func TestReturningVoterIsServedInSmallStepsOverAllCollections(t *testing.T) {
	require.SkipIfShort(t)
	// The limits allow one full response, and the shorter last one of another collection.
	const missedBlockCount, maxBlocksPerStep, maxSignaturesPerStep = 200, 32, 48
	topology := newSpeedTopology(1, "a", "a+b", "a+c")
	runScenario(t, topology, func(s *scenario) {
		returning := s.GetNode(ledger.ClusterID{Company: 1}.Orderer(3))
		s.AvoidedOrderers = []ledger.NodeID{returning.ID}
		s.startNodes()
		returning.Crash(sim.KillProcess)
		for range missedBlockCount {
			var transactions []*sim.Transaction
			for _, name := range []string{"a", "a+b", "a+c"} {
				transactions = append(transactions, s.submitAdd(1, s.FindCollection(name), 0))
			}
			s.awaitMaxLatency(transactions)
		}
		type step struct {
			sender      ledger.NodeID
			millisecond int64
		}
		blockCounts, signatureCounts := map[step]int{}, map[step]int{}
		s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if current := (step{from, s.Network.GetElapsed().Milliseconds()}); to == returning.ID {
				blockCounts[current] += len(message.GetBlocks().GetBlocks())
				signatureCounts[current] += len(message.GetAttestations().GetSignatures())
			}
		})
		returning.Restart()
		s.runFor(2 * time.Second)
		s.requireTrue(returning.GetStatus().Ready, "the voter is not ready after 2 s")
		for current, blockCount := range blockCounts {
			s.requireTrue(blockCount <= maxBlocksPerStep && signatureCounts[current] <= maxSignaturesPerStep,
				"%s sent %d blocks and %d attestations in one millisecond", current.sender, blockCount, signatureCounts[current])
		}
	})
}

// The leader, and an orderer, an executor and a filter of every cluster, are killed at once and return later.
func TestKilledAndReturningNodesAtMostDoubleTheTail(t *testing.T) {
	require.SkipIfShort(t)
	const window = 5 * time.Second
	topology := newTopology(2, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	for offset := range 4 {
		t.Run(fmt.Sprint("follower offset ", offset), func(t *testing.T) {
			t.Parallel()
			runSeed(t, uint64(offset), topology, func(s *scenario) {
				collection := s.Collections[0]
				leader, remote := s.getLeader(collection, 1), s.getRemoteCluster(collection)
				s.AvoidedOrderers = []ledger.NodeID{leader, remote.Orderer((leader.Index() + offset) % 4)}
				s.startOnVirtualMachines()
				faultFree := s.measureTailLatency(collection, window)
				for row, orderer := range s.AvoidedOrderers {
					for _, id := range []ledger.NodeID{orderer, orderer.Cluster().Executor(0), orderer.Cluster().Filter(row, 0)} {
						s.GetNode(id).Crash(sim.KillProcess)
					}
				}
				outage := s.measureTailLatency(collection, window)
				s.restartNodes()
				catchUp := s.measureTailLatency(collection, window)
				s.t.Logf("p99 %v fault-free, %v in the outage, %v in the catch-up", faultFree, outage, catchUp)
				s.requireTrue(max(outage, catchUp) <= 2*faultFree, "the p99 exceeds twice the fault-free one")
			})
		})
	}
}
