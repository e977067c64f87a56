package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// waitUntilIdleErasure runs without any client until the executors report the erasure of position, and then searches their files.
func (s *scenario) waitUntilIdleErasure(collection *ledger.Collection, position uint64, timeout time.Duration) {
	s.t.Helper()
	for deadline := s.Network.GetElapsed() + timeout; s.getErasedPosition(collection) < position; s.runFor(timeout / 100) {
		s.requireTrue(s.Network.GetElapsed() < deadline, "position %d is not erased, and the status is %+v", position, s.getStatus(firstCluster.Executor(0), collection))
	}
	for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor }) {
		s.requireNoError(findValue(n, erasedValue))
	}
}

// The collections a and b are idle dependents, and the first orderer of each cluster is down.
func TestIdleCollectionErasesPurgedValue(t *testing.T) {
	t.Parallel()
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		s := newScenario(t, 0, newTopologyInFormat(format, 2, "a+b", "a", "b"))
		collection, key := s.FindCollection("a+b"), []byte("patient")
		s.startNodes()
		c := s.allowPurges(collection)
		c.applyEach(collection, c.newDraft("put", newPutOf(key, erasedValue)).Transactions[0])
		purgePosition := c.applyEach(collection, c.newDraft("purge", contract.NewPurge(key)).Transactions[0])
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer && n.ID.Index() == 0 }) {
			n.Crash(sim.KillProcess)
		}
		s.waitUntilIdleErasure(collection, purgePosition, 5*time.Minute)
	})
}

// A block adds at most 10 minutes to the log time. The manual promises 1.5 retentions, and about one padded probe per round.
func TestIdleCollectionErasesWithinItsPromisedTime(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const retention = 2 * 24 * time.Hour
	topology := newTopology(1, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	collection, key := s.FindCollection("a"), []byte("patient")
	s.startNodes()
	c := s.allowPurges(collection)
	c.applyOperations(collection, "put", newPutOf(key, erasedValue))
	operator := s.GetOperator(1)
	operator.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 2, Seconds: uint64(retention / time.Second), PurgingCompanies: []uint32{1}}))
	operator.UpdateNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	s.runUntil("the retention", func() bool { return operator.IsIdle() && s.getTip(collection).VersionRetention.Revision == 2 })
	s.waitUntilIdleErasure(collection, c.applyOperations(collection, "purge", contract.NewPurge(key)), retention*3/2)

	checkpointCount, maxCount := s.getTip(collection).LogBytes/topology.CheckpointBytes, uint64(128*s.Network.GetElapsed()/retention)+10
	s.requireTrue(checkpointCount <= maxCount, "the log has %d checkpoints, expected at most %d", checkpointCount, maxCount)
}

// An executor that has fetched a base is ready only after a later checkpoint of each dependent, here the idle collection a.
func TestRebuiltExecutorBecomesReadyBesideIdleDependent(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a", "a+b"))
	shared, executor := s.FindCollection("a+b"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersions(4*time.Second, 1, 2)
	for range 10 {
		s.passCheckpoints(shared, 1)
		s.runFor(time.Second)
	}
	s.requireTrue(executor.EraseDisk(), "%s exceeds the fault bound", executor.ID)
	executor.Restart()
	s.requireNoError(s.RunUntil(2*time.Minute, "readiness", func() bool { return executor.GetStatus().Ready }))
	s.requireNoError(s.Finish())
}

func TestOnlyRetentionOfVersionsCausesProbes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a+b", "a", "b"))
	s.startNodes()
	s.retainLogs(1, 2)
	s.allowPurges(s.FindCollection("a"))
	s.runFor(2 * time.Minute)
	for name, isProbed := range map[string]bool{"a": true, "a+b": false, "b": false} {
		position := s.getTip(s.FindCollection(name)).GetLastPosition()
		s.requireTrue(position > 0 == isProbed, "%s is at position %d", name, position)
	}
}
