package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

var firstCluster = ledger.ClusterID{Company: 1}

// passCheckpoints writes to collection until the first cluster's stable checkpoint has advanced count times.
func (s *scenario) passCheckpoints(collection *ledger.Collection, count int) {
	for range count {
		for height := s.getStatus(firstCluster.Orderer(0), collection).CheckpointHeight; s.getStatus(firstCluster.Orderer(0), collection).CheckpointHeight == height; {
			s.awaitReceipt(s.submitLargePut(collection))
			s.runFor(100 * time.Millisecond)
		}
	}
}

// Executors E1 and Z certify a checkpoint while E2 lags; Z withholds its share of an
// earlier bundle and goes silent. E2 must recover from E1 alone, and replies must continue.
func TestExecution06LaggingExecutorRecoversFromOneHonestPeer(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection, e1, e2 := s.FindCollection("a"), firstCluster.Executor(1), s.GetNode(firstCluster.Executor(2))
		z := s.makeFaulty(firstCluster.Executor(0))
		s.startNodes()
		e2.Crash(sim.LosePower)
		s.passCheckpoints(collection, 3)

		z.setVariant(s.findVariant(ledger.RoleExecutor, "withhold-shares"))
		stableHeight := s.getStatus(firstCluster.Orderer(0), collection).CheckpointHeight
		checkpointShareCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == z.ID && message.GetRelease() != nil && len(message.GetRelease().Body) == 0
		})
		withheld := s.submitLargePut(collection)
		s.submitLargePut(collection)
		s.runFor(2 * time.Second)
		s.requireTrue(s.countActs(ledger.RoleExecutor) > 0 && *checkpointShareCount > 0 && withheld.Receipt == nil, "Z did not sign the checkpoint alone")
		s.requireTrue(s.getStatus(firstCluster.Orderer(0), collection).CheckpointHeight == stableHeight, "the checkpoint passed an uncertified bundle")

		z.setVariant(s.findVariant(ledger.RoleExecutor, "silent"))
		pageCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == e1 && message.GetExecutor().GetRecordPage() != nil
		})
		e2.Restart()
		s.awaitReceipt(withheld)
		s.requireTrue(*pageCount > 0, "E2 copied no state from E1")
		s.passCheckpoints(collection, 2)
	})
}

// Z serves altered state to an empty executor, and to one that has only its genesis.
// World.Finish compares the recovered records with those of the honest peer.
func TestExecution06AlteredStateIsRejected(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty: ", isEmpty), func(t *testing.T) {
			runScenario(t, newTopology(1, "a"), func(s *scenario) {
				// Executor 2 asks executor 0 first.
				collection, target := s.FindCollection("a"), s.GetNode(firstCluster.Executor(2))
				z := s.makeFaulty(firstCluster.Executor(0))
				s.startNodes()
				target.Crash(sim.LosePower)
				s.passCheckpoints(collection, 3)
				if isEmpty {
					target.Store = memorykv.New()
				}
				z.setVariant(s.findVariant(ledger.RoleExecutor, "corrupt-transfer"))
				target.Restart()
				s.requireNoError(s.AwaitConvergence())
				s.requireTrue(s.countActs(ledger.RoleExecutor) > 0 && s.isReported(z.ID), "Z served nothing, or was not detected")
				z.setVariant(s.findVariant(ledger.RoleExecutor, "silent"))
				s.passCheckpoints(collection, 1)
			})
		})
	}
}

// After a power loss the shards resume at different blocks, and a dependent
// collection executes a read of a position far before the restored one.
func TestExecution07ShardsAndDependentReplayFromDifferentPositions(t *testing.T) {
	runScenario(t, newTopology(2, "a+b", "a"), func(s *scenario) {
		all, private := s.FindCollection("a+b"), s.FindCollection("a")
		ahead, behind := firstCluster.Executor(0), ledger.ClusterID{Company: 1, Shard: 1}.Executor(0)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, all, 0))
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Role() == ledger.RoleExecutor && message.Collection == uint64(private.ID) && message.GetDelivery() != nil
		}
		read := s.submitCopy(1, private, all)
		s.runUntil("the read to commit", func() bool { return s.getTip(private).Height > 0 })
		s.awaitReceipt(s.submitAdd(1, all, 0))
		s.passCheckpoints(all, 3)
		for range 4 {
			s.awaitReceipt(s.submitAdd(1, all, 0, 1))
		}
		for _, id := range s.Parameters.ListExecutors(firstCluster) {
			s.requireNoError(records.NewStore(s.GetNode(id).Store).Sync(uint64(all.ID)))
		}

		s.losePower()
		s.isDropped = nil
		s.restartNodes()
		s.requireTrue(s.getStatus(ahead, all).Height > s.getStatus(behind, all).Height, "both shards resume at block %d", s.getStatus(ahead, all).Height)
		s.requireTrue(s.getStatus(ahead, private).Height == 0 && s.getStatus(behind, all).Position > 2, "the dependent collection is not behind")
		requestCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == behind && message.GetExecutor().GetSliceRequest() != nil
		})
		s.awaitReceipt(read)
		s.awaitReceipt(s.submitAdd(1, all, 1, 0))
		value := string(read.Receipt.Result.Values[0].Data)
		s.requireTrue(read.Receipt.DependencyPositions[0] == 1 && value == fmt.Sprint(sim.InitialBalance+1), "read %q at %v", value, read.Receipt.DependencyPositions)
		s.requireTrue(*requestCount > 0, "shard 1 asked for no old values")
	})
}

// The checkpoint that would have opened a full window is lost in a power loss.
func TestExecution07LostCheckpointReopensFullWindow(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetCheckpoint() != nil }
		for range 4 * ledger.WindowCheckpoints {
			s.submitLargePut(collection)
			s.runFor(100 * time.Millisecond)
		}
		// The status names a block that is still being ordered first.
		s.runUntil("a full window", func() bool {
			return strings.Contains(s.getStatus(firstCluster.Orderer(0), collection).WaitingFor, "checkpoint")
		})
		status := s.getStatus(firstCluster.Orderer(0), collection)
		s.requireTrue(status.CheckpointHeight == 0 && strings.Contains(status.WaitingFor, "checkpoint"), "the window is not full: %+v", status)
		s.losePower()
		s.isDropped = nil
		s.restartNodes()
		s.requireNoError(s.AwaitReceipts())
		s.passCheckpoints(collection, ledger.WindowCheckpoints)
	})
}

// In an idle collection the orderers' disks are replaced one after another. Later its leader dies while it is idle.
func TestExecution16IdleCollectionSurvivesDiskReplacementsAndLeaderDeath(t *testing.T) {
	for _, name := range []string{"a", "a+b"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, name), func(s *scenario) {
				collection := s.FindCollection(name)
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				orderers := s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
				for _, n := range orderers {
					s.runUntil("an idle consortium", s.Network.IsQuiescent)
					s.requireTrue(n.EraseDisk(), "the previous orderer has not recovered")
					n.Restart()
					s.requireTrue(!n.GetStatus().Ready, "%s is ready with an empty disk", n.ID)
					// After four recoveries in a row, the voters allow one in 30 s.
					s.requireNoError(s.RunUntil(35*time.Second, "the orderer to recover", func() bool { return n.GetStatus().Ready }))
				}
				s.runUntil("an idle consortium", s.Network.IsQuiescent)
				s.requireTrue(!slices.ContainsFunc(orderers, func(n *sim.Node) bool { return s.getStatus(n.ID, collection).Position != 1 }), "an orderer lost the log")

				term := s.getTip(collection).Term
				s.GetNode(s.getLeader(collection, term)).Crash(sim.LosePower)
				s.runFor(time.Minute)
				write := s.submitAdd(1, collection, 0)
				s.awaitReceipt(write)
				value := string(write.Receipt.Result.Values[0].Data)
				s.requireTrue(s.getTip(collection).Term > term && value == fmt.Sprint(sim.InitialBalance+2), "the balance is %q in term %d", value, s.getTip(collection).Term)
			})
		})
	}
}
