package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// isForPartner selects the messages whose loss makes company 2 behave as if it lacked collection.
func isForPartner(collection *ledger.Collection) func(ledger.NodeID, *wire.Message) bool {
	return func(to ledger.NodeID, message *wire.Message) bool {
		return to.Cluster().Company == 2 && message.Collection == uint64(collection.ID)
	}
}

func TestAbandonedCollectionDoesNotBlockReadiness(t *testing.T) {
	runScenario(t, newTopology(2, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		nodes := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 1 })
		awaitReadiness := func() {
			s.requireNoError(s.RunUntil(time.Minute, "readiness", func() bool {
				return !slices.ContainsFunc(nodes, func(n *sim.Node) bool { return !n.GetStatus().Ready })
			}))
		}
		s.isDropped = isForPartner(shared)
		s.startNodes()
		awaitReadiness()
		for _, id := range append(s.Parameters.ListOrderers(shared.Committee[0]), getFollowingCluster(shared).Orderer(0)) {
			s.requireTrue(s.GetNode(id).EraseDisk(), "%s exceeds the fault bound", id)
			s.GetNode(id).Restart()
			awaitReadiness()
			s.awaitReceipt(s.submitAdd(1, private, 0, 1))
			status := s.getStatus(id, shared)
			s.requireTrue(status.IsUnstarted && status.DescribeStall(status) != "", "%s has the status %+v", id, status)
		}
		s.isDropped = nil
		s.runFor(20 * time.Second)
		s.awaitReceipt(s.submitAdd(1, shared, 0, 1))
	})
}

func TestStartedCollectionWithoutBlocksWithholdsReadiness(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		s.startNodes()
		s.isDropped = isForPartner(shared)
		s.losePower()
		s.restartNodes()
		s.runFor(time.Minute)
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer }) {
			s.requireNotReady(n, shared)
		}
	})
}

func TestOrdererThatMissesStartOfCollectionIsNotReady(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		isolated := []ledger.NodeID{shared.Committee[0].Orderer(3), getFollowingCluster(shared).Orderer(3)}
		s.isDropped = isForPartner(shared)
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, _ *wire.Message) bool { return slices.Contains(isolated, to) }
		s.commitBlocks(shared, 1)
		s.runFor(time.Minute)
		for _, id := range isolated {
			s.requireNotReady(s.GetNode(id), shared)
		}
	})
}

// replaceOrdererBeforeStart replaces an orderer of the seat of company 1 while company 2 lacks shared.
func (s *scenario) replaceOrdererBeforeStart(shared *ledger.Collection) *sim.Node {
	s.isDropped = isForPartner(shared)
	s.startNodes()
	s.runFor(20 * time.Second)
	replaced := s.GetNode(shared.Committee[0].Orderer(0))
	s.requireTrue(s.GetOperator(1).ReplaceOrderer(replaced), "the fault bound is reached")
	s.runFor(time.Minute)
	s.requireNotReady(replaced, shared)
	return replaced
}

// If the replacement reported ready, the operator could replace a second orderer, and the first epoch would have no quorum.
func TestReplacementIsNotReadyUntilCollectionStarts(t *testing.T) {
	runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
		shared := s.FindCollection("a+b")
		s.replaceOrdererBeforeStart(shared)
		s.awaitReceipt(s.submitAdd(1, s.FindCollection("a"), 0))
		s.isDropped = nil
		s.runFor(time.Minute)
		s.requireTrue(s.GetOperator(1).ReplaceOrderer(s.GetNode(shared.Committee[0].Orderer(1))), "the fault bound is reached")
		s.runFor(20 * time.Second)
		s.awaitReceipt(s.submitAdd(1, shared, 0))
	})
}

func TestReplacementIsReadyOnceCollectionIsListedAsAbandoned(t *testing.T) {
	runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
		shared, operator := s.FindCollection("a+b"), s.GetOperator(1)
		replaced := s.replaceOrdererBeforeStart(shared)
		member := operator.Member
		agreements := []provision.Agreement{member.GetAgreement(shared.ID), member.GetAgreement(s.FindCollection("a").ID)}
		agreements[0].IsAbandoned = true
		operator.Member = require.Value(member.Join(operator.Environment, member.EncodeOrdererDirectory().Companies, agreements))
		operator.UpdateNodes(func(n *sim.Node) bool { return n == replaced })
		s.requireNoError(s.RunUntil(time.Minute, "readiness", func() bool { return replaced.GetStatus().Ready }))
	})
}

// The company lists the unstarted dependent as abandoned, which also closes it. Only its orderers get that list.
func TestAbandonedDependentDelaysNoErasure(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 0, 0, "a+b+c", "a+b"))
	all, dependent, operator := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.GetOperator(1)
	s.isDropped = isForPartner(dependent)
	s.startNodes()
	s.retainVersionsOf(all)
	member := operator.Member
	agreements := []provision.Agreement{member.GetAgreement(dependent.ID), member.GetAgreement(all.ID)}
	agreements[0].IsAbandoned = true
	operator.Member = require.Value(member.Join(operator.Environment, member.EncodeOrdererDirectory().Companies, agreements))
	s.closeAlone(1, dependent)
	// The simulator would give the executor the orderers' directory.
	executor := s.GetNode(firstCluster.Executor(0))
	executor.Crash(sim.KillProcess)
	executor.Directory = require.Value(ledger.NewDirectory(executor.Config.Directory, member.Directory.Suite))
	executor.Restart()
	position := s.getCommittedTip(all).GetLastPosition() + 10
	s.requireNoError(s.RunUntil(10*time.Minute, "the erasure", func() bool { return s.getStatus(executor.ID, all).ErasedPosition > position }))
}

// Two of the four keys of the first seat are retired, so not even the closure can commit.
func TestDependentThatCanNeverStartDelaysNoErasure(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 1, 1, 0, "a+b+c", "a+b"))
	all, dependent, operator := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.GetOperator(1)
	s.isDropped = isForPartner(dependent)
	s.startNodes()
	s.retainVersionsOf(all)
	member := operator.Member
	agreements := []provision.Agreement{member.GetAgreement(dependent.ID), member.GetAgreement(all.ID)}
	agreements[0].IsAbandoned = true
	operator.Member = require.Value(member.Join(operator.Environment, member.EncodeOrdererDirectory().Companies, agreements))
	for index := range 2 {
		s.requireTrue(operator.ReplaceOrderer(s.GetNode(firstCluster.Orderer(index))), "the fault bound is reached")
		s.requireNoError(s.RunUntil(time.Minute, "the updates", operator.IsIdle))
		s.runFor(30 * time.Second)
	}
	s.closeAlone(1, dependent)
	s.requireNoError(s.RunUntil(time.Minute, "the updates", operator.IsIdle))
	executor, position := s.GetNode(firstCluster.Executor(0)), s.getCommittedTip(all).GetLastPosition()
	s.requireNoError(s.RunUntil(5*time.Minute, "the erasure", func() bool { return s.getStatus(executor.ID, all).ErasedPosition > position }))
	s.requireTrue(s.getCommittedTip(dependent).Height == 0, "the dependent has a block")
	s.requireNoPendingChange(1)

	s.requireTrue(executor.EraseDisk(), "%s exceeds the fault bound", executor.ID)
	executor.Restart()
	s.requireNoError(s.RunUntil(2*time.Minute, "readiness", func() bool { return executor.GetStatus().Ready }))
}
