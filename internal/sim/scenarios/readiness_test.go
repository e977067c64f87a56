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

func runForEachOrderer(t *testing.T, topology sim.Topology, steps func(s *scenario, index int)) {
	for index := range 4 {
		t.Run(fmt.Sprint("orderer ", index), func(t *testing.T) {
			runScenario(t, topology, func(s *scenario) { steps(s, index) })
		})
	}
}

func (s *scenario) commitBlocks(collection *ledger.Collection, blockCount int) {
	s.t.Helper()
	for range blockCount {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	}
}

func (s *scenario) requireNotReady(n *sim.Node, collection *ledger.Collection) {
	s.t.Helper()
	s.requireTrue(!n.GetStatus().Ready, "%s is ready at height %d of %d",
		n.ID, s.getStatus(n.ID, collection).Height, s.getTip(collection).Height)
}

func hasDelivery(message *wire.Message) bool {
	return message.GetDelivery() != nil || message.GetDeliveries() != nil
}

// One orderer of the voting cluster has an empty disk, and so states height 0. No block reaches the follower.
func TestFollowerIsNotReadyAfterOneLowAnnouncement(t *testing.T) {
	runForEachOrderer(t, newTopology(2, "a"), func(s *scenario, index int) {
		collection := s.FindCollection("a")
		s.startNodes()
		follower, source := s.GetNode(getFollowingCluster(collection).Orderer(0)), s.GetNode(collection.Committee[0].Orderer(index))
		follower.Crash(sim.KillProcess)
		s.commitBlocks(collection, 10)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == follower.ID && hasDelivery(message) || to == source.ID && message.GetBlocks() != nil
		}
		s.requireTrue(source.EraseDisk(), "the fault bound is reached")
		s.restartNodes()
		s.runFor(5 * time.Second)
		s.requireNotReady(follower, collection)
	})
}

// A whole company restarts while it is cut off, so its voting cluster is as far behind as its followers.
func TestFollowerIsNotReadyBeforeItsVotingCluster(t *testing.T) {
	runScenario(t, newTopology(2, "a+b+c+d"), func(s *scenario) {
		collection := s.FindCollection("a+b+c+d")
		s.startNodes()
		nodes := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 4 && n.ID.Role() == ledger.RoleOrderer })
		s.Isolate(nodes, simnet.PartitionNoticed)
		s.commitBlocks(collection, 3)
		for _, n := range nodes {
			n.Crash(sim.KillProcess)
		}
		s.restartNodes()
		s.runFor(5 * time.Second)
		for _, n := range nodes {
			s.requireNotReady(n, collection)
		}
	})
}

// A block that moves the seat is notarized. A follower of the destination cluster is then replaced, so that block
// names its retired key. If it reported ready, one further empty disk would leave the new seat without a quorum.
func TestReplacedFollowerIsNotReadyBeforeItsKeyIsCommitted(t *testing.T) {
	runForEachOrderer(t, newTopology(2, "a"), func(s *scenario, index int) {
		collection := s.FindCollection("a")
		following := getFollowingCluster(collection)
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE
		}
		s.GetOperator(1).MoveSeat(collection, following.Shard)
		s.runFor(5 * time.Second)
		replaced, emptied := s.GetNode(following.Orderer(index)), s.GetNode(following.Orderer((index+1)%4))
		s.requireTrue(s.GetOperator(1).ReplaceOrderer(replaced), "the fault bound is reached")
		s.runFor(8 * time.Second)
		s.requireNotReady(replaced, collection)
		s.isDropped = nil
		s.runUntil("the fault budget for the next disk", emptied.EraseDisk)
		emptied.Restart()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	})
}

// One orderer of each of two clusters restarts: the former seat's with an empty disk, and the current seat's
// with a disk from before the seat move. No message of the current epoch reaches the latter.
func TestOldDiskDoesNotVoteBeforeCatchUpAfterSeatMove(t *testing.T) {
	require.SkipIfShort(t)
	runForEachOrderer(t, newTopology(2, "a"), func(s *scenario, index int) {
		collection := s.FindCollection("a")
		following := getFollowingCluster(collection)
		s.startNodes()
		s.commitBlocks(collection, 1)
		s.runFor(time.Second)
		restored, emptied := s.GetNode(following.Orderer(index)), s.GetNode(collection.Committee[0].Orderer((index+1)%4))
		oldDisk := restored.CopyDisk()
		s.GetOperator(1).MoveSeat(collection, following.Shard)
		s.awaitEpoch(collection, 1)
		s.commitBlocks(collection, 50)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool { return to == restored.ID && message.Epoch == 1 }
		s.requireTrue(emptied.EraseDisk() && restored.RestoreDisk(oldDisk), "the fault bound is reached")
		signedCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == restored.ID && (message.GetProposal() != nil || message.GetVotes() != nil)
		})
		s.restartNodes()
		s.runFor(time.Second)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.runFor(2 * time.Second)
		s.requireNotReady(restored, collection)
		s.requireTrue(*signedCount == 0, "the orderer sent %d proposals and votes before it caught up", *signedCount)
	})
}

// Restarted filters announce height 0, and no peer's answer arrives.
func TestExecutorWithOldDiskIsNotReadyWithoutAnyPeer(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		executor := s.GetNode(collection.Committee[0].Executor(0))
		executor.Crash(sim.KillProcess)
		s.commitBlocks(collection, 5)
		s.Isolate(s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }), simnet.PartitionNoticed)
		for _, filter := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleFilter }) {
			filter.Crash(sim.KillProcess)
		}
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == executor.ID && message.GetExecutor() != nil
		}
		s.restartNodes()
		s.runFor(10 * time.Second)
		s.requireNotReady(executor, collection)
	})
}

// Z states that it has caught up at height 0, and the honest sources' answers to an earlier start arrive late.
func TestFollowerIgnoresUnderstatedAndStaleAnswers(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		follower, z := s.GetNode(getFollowingCluster(collection).Orderer(0)), s.makeFaulty(collection.Committee[0].Orderer(1))
		var staleNonce uint64
		s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
			if from == follower.ID && staleNonce == 0 {
				staleNonce = message.GetCatchUpRequest().GetNonce()
			}
		})
		s.startNodes()
		follower.Crash(sim.KillProcess)
		s.commitBlocks(collection, 3)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == follower.ID && hasDelivery(message)
		}
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if answer := message.GetCatchUpAnswer(); answer != nil {
				answer.Height = 0
			}
			return true
		}
		follower.Restart()
		s.runFor(time.Second)
		stale := &wire.Message_CatchUpAnswer{CatchUpAnswer: &wire.CatchUpAnswer{Nonce: staleNonce, CaughtUp: true}}
		for _, source := range s.Parameters.ListOrderers(collection.Committee[0]) {
			s.GetNode(source).Host.GetEnv().Send(&wire.Message{Collection: uint64(collection.ID), Body: stale}, follower.ID)
		}
		s.runFor(time.Second)
		s.requireNotReady(follower, collection)
	})
}
