package scenarios

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// One executor returns below the installed base, and another has stopped for good. It receives what a faulty peer
// sends in TestFaultyPeerMakesTransferSkipNoNeededVersion, but here the cluster has no receipt unless it fetches that base.
func TestTransferOfBaseNeedsOnlyOnePeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	all, restarted := s.FindCollection("a+b+c"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersionsOf(all)
	restarted.Crash(sim.KillProcess)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
	restarted.Restart()
	height := s.getTip(all).Height
	s.requireNoError(s.RunUntil(10*time.Minute, "the transfer", func() bool { return s.getStatus(restarted.ID, all).Height >= height }))
	s.requireApplied(s.submitAdd(1, all, 0))
}

// The returning executor needs the stable checkpoints of each reader on both shards. One reader has a base too.
func TestTransferOfBaseFromOnePeerChecksEveryReader(t *testing.T) {
	for name, erasesDisk := range map[string]bool{"restart": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(2, 0, 1, 0, "a+b+c", "a+b", "a"))
			collections := []*ledger.Collection{s.FindCollection("a+b+c"), s.FindCollection("a+b")}
			restarted := s.GetNode(firstCluster.Executor(0))
			s.startNodes()
			for _, collection := range collections {
				s.retainVersionsOf(collection)
			}
			restarted.Crash(sim.KillProcess)
			for _, collection := range collections {
				s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(collection) > 0 }))
			}
			if erasesDisk {
				s.requireTrue(restarted.EraseDisk(), "%s exceeds the fault bound", restarted.ID)
			}
			s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
			restarted.Restart()
			for _, collection := range collections {
				height := s.getTip(collection).Height
				s.requireNoError(s.RunUntil(10*time.Minute, "the transfer", func() bool { return s.getStatus(restarted.ID, collection).Height >= height }))
			}
			s.requireApplied(s.submitCopy(1, s.FindCollection("a"), collections[0]))
		})
	}
}

// startUnstartedDependent lets the executors install a base of the result while returning is down. Company 1 then adds a
// dependent, which company 2 never starts, and which thus has no checkpoint.
func (s *scenario) startUnstartedDependent(returning *sim.Node) *ledger.Collection {
	all, dependent, operator := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.GetOperator(1)
	dependentAgreement := operator.Member.GetAgreement(dependent.ID)
	setDependents := func(o *sim.Operator, agreements ...provision.Agreement) {
		agreements = append(agreements, o.Member.GetAgreement(all.ID))
		o.Member = require.Value(o.Member.Join(o.Environment, o.Member.EncodeOrdererDirectory().Companies, agreements))
		o.UpdateNodes(func(*sim.Node) bool { return true })
		s.runUntil("the updates", o.IsIdle)
	}
	setDependents(operator)
	setDependents(s.GetOperator(2))
	// The transport drops the messages of an unknown collection.
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		n := s.GetNode(to)
		return n != nil && n.Directory.FindCollection(ledger.CollectionID(message.Collection)) == nil
	}
	s.startNodes()
	s.retainVersionsOf(all)
	returning.Crash(sim.KillProcess)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(all) > 0 }))
	setDependents(operator, dependentAgreement)
	return all
}

// See journal/bugs/coupled-progress/unstarted-dependent-delays-transfer.md.
func TestKnownBugUnstartedDependentDelaysTransferFromOnePeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	restarted, stopped := s.GetNode(firstCluster.Executor(0)), s.GetNode(firstCluster.Executor(2))
	all := s.startUnstartedDependent(restarted)
	stopped.Crash(sim.KillProcess)
	restarted.Restart()

	transaction := s.submitAdd(1, all, 0)
	s.runFor(30 * time.Second)
	var violation error
	if transaction.Receipt == nil {
		violation = errors.New("no receipt within 30 s while one executor is stopped")
	}
	stopped.Restart()
	s.requireApplied(transaction)
	require.ExpectFailure(t, violation, "no receipt within 30 s")
}

// All peers are up. The executor has every block, but cannot show that the dependent has passed its base.
func TestKnownBugUnstartedDependentKeepsRebuiltExecutorUnready(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+b"))
	rebuilt := s.GetNode(firstCluster.Executor(0))
	all := s.startUnstartedDependent(rebuilt)
	s.requireTrue(rebuilt.EraseDisk(), "%s exceeds the fault bound", rebuilt.ID)
	rebuilt.Restart()
	s.runFor(5 * time.Minute)
	var violation error
	if !rebuilt.GetStatus().Ready {
		violation = errors.New(s.getStatus(rebuilt.ID, all).WaitingFor)
	}
	s.GetNode(firstCluster.Executor(2)).Crash(sim.KillProcess)
	s.requireApplied(s.submitAdd(1, all, 0))
	require.ExpectFailure(t, violation, "every shard and dependent")
}
