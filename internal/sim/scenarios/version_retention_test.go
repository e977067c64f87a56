package scenarios

import (
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func (s *scenario) retainVersions(retention time.Duration, companies ...ledger.CompanyID) {
	for _, company := range companies {
		s.GetOperator(company).RetainVersions(retention)
		s.runUntil("the updates", s.GetOperator(company).IsIdle)
	}
}

// getErasedPosition returns the lowest one of the collection's running executors.
func (s *scenario) getErasedPosition(collection *ledger.Collection) uint64 {
	position := uint64(math.MaxUint64)
	for _, n := range s.Nodes {
		if n.ID.Role() == ledger.RoleExecutor && collection.HasMember(n.ID.Cluster().Company) && n.IsRunning() {
			position = min(position, s.getStatus(n.ID, collection).ErasedPosition)
		}
	}
	return position
}

// waitUntilErased needs a load on the collection and its dependents.
func (s *scenario) waitUntilErased(collection *ledger.Collection, position uint64) {
	s.t.Helper()
	s.requireNoError(s.RunUntil(2*time.Minute, "erasure", func() bool { return s.getErasedPosition(collection) >= position }))
}

// The random outages can exceed the retention.
func TestBasesRaceWithOutagesAndStateTransfers(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(2, "a", "a+b"), raceBases)
}

func raceBases(s *scenario) {
	private, shared := s.FindCollection("a"), s.FindCollection("a+b")
	s.CaptureOutcomes()
	s.startNodes()
	s.retainVersions(4*time.Second, 1, 2)
	outdated := s.GetNode(ledger.ClusterID{Company: 2}.Executor(1))
	stopLoad := s.StartLoad(600 * time.Millisecond)
	s.runFor(2 * time.Second)
	backup := outdated.CopyDisk()
	s.waitUntilErased(shared, s.getTip(shared).GetLastPosition())
	s.StartQueries()
	stopFaults := s.StartFaults()
	s.runFor(15 * time.Second)
	stopFaults()
	s.requireNoError(s.RunUntil(2*time.Minute, "readiness", func() bool {
		return len(s.ListNodes(func(n *sim.Node) bool { return !n.GetStatus().Ready })) == 0
	}))
	privatePosition, sharedPosition := s.getTip(private).GetLastPosition(), s.getTip(shared).GetLastPosition()
	s.requireTrue(outdated.RestoreDisk(backup), "%s exceeds the fault bound", outdated.ID)
	outdated.Restart()
	s.eraseDisksInTurn(s.Parameters.ListExecutors(firstCluster)...)
	for range 3 {
		s.StartQueries()
	}
	s.waitUntilErased(private, privatePosition)
	s.waitUntilErased(shared, sharedPosition)
	// The kinds and positions of the queries are random, so those so far may include no scan of a retained position.
	for round := 0; round < 20 && s.Counters["query/scan"] == 0; round++ {
		s.StartQueries()
		s.runFor(time.Second)
	}
	stopLoad()
	s.requireTrue(s.Counters["query/pruned"] > 0 && s.Counters["query/scan"] > 0, "expected both refused and answered queries")
}

func TestLaggingDependentKeepsTheVersionsThatItReads(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(2, "a", "a+b"), func(s *scenario) {
		private, shared := s.FindCollection("a"), s.FindCollection("a+b")
		own, partner := firstCluster.Executor(0), ledger.ClusterID{Company: 2}.Executor(0)
		s.startNodes()
		s.retainVersions(2*time.Second, 1, 2)
		s.awaitReceipt(s.submitAdd(1, shared, 0))
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Role() == ledger.RoleExecutor && to.Cluster().Shard == 1 && message.Collection == uint64(private.ID)
		}
		// Shard 1 will need this value from shard 0, whose own copy of the dependent passes every base.
		read := s.submitCopy(1, private, shared)
		advance := func() {
			s.awaitReceipt(s.submitAdd(1, shared, 0))
			s.passCheckpoints(shared, 1)
			s.runFor(time.Second)
		}
		for s.getStatus(partner, shared).ErasedPosition < 2 || s.getStatus(own, shared).RetentionBlockers == nil {
			advance()
		}
		status := s.getStatus(own, shared)
		s.requireTrue(status.ErasedPosition == 0 && slices.Equal(status.RetentionBlockers, []string{"a checkpoint of a"}), "the status is %+v", status)
		s.awaitReceipt(s.submitShardRead(1, private, shared, 0))
		for height := s.getTip(private).Height; s.getStatus(own, private).CheckpointHeight < height; {
			s.submitAdd(1, private, 0)
			s.runFor(20 * time.Millisecond)
		}
		s.runFor(2 * time.Second)
		status = s.getStatus(own, shared)
		s.requireTrue(status.ErasedPosition == 0 && slices.Equal(status.RetentionBlockers, []string{"a on shard 1"}), "the status is %+v", status)
		s.isDropped = nil
		s.awaitReceipt(read)
		s.waitUntilErased(shared, 1)
	})
}

func TestRetryBeforeTheEarliestPositionDoesNotExecuteAgain(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.retainVersions(2*time.Second, 1)
		c := s.newRawClient(1, 0)
		sendPayment := func() *submission.Sealed {
			return c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(0)), newPayment(c.findKey(1))))
		}
		for position := c.awaitApplied(sendPayment(), 0).Position; s.getErasedPosition(collection) < position; {
			s.passCheckpoints(collection, 1)
			s.runFor(time.Second)
		}
		c.awaitNotExecuted(sendPayment(), 0, wire.Reason_REASON_HISTORY_PRUNED)
		c.requireValue(collection, c.findKey(1), "1")
	})
}

func TestExecutorWithABaseRecoversFromEachDamagedFile(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(1, "a"), func(s *scenario) {
		collection, n := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0))
		s.startNodes()
		s.retainVersions(2*time.Second, 1)
		eraseTip := func() {
			s.awaitReceipt(s.submitAdd(1, collection, 0))
			for position, count := s.getTip(collection).GetLastPosition(), 0; s.getErasedPosition(collection) < position; count++ {
				s.requireTrue(count < 40, "position %d is not erased", position)
				s.passCheckpoints(collection, 1)
				s.runFor(time.Second)
			}
		}
		for _, kind := range []string{"index", "values", "snapshot"} {
			eraseTip()
			n.Crash(sim.KillProcess)
			store := n.CopyDisk()
			damaged, _ := records.FindDamagedFile(files.NewCorruptionError(require.Value(store.GetFiles().List(kind))[0], "test"))
			s.requireNoError(damaged.Discard(store))
			s.requireTrue(n.RestoreDisk(store), "%s exceeds the fault bound", n.ID)
			n.Restart()
			s.runUntil("readiness without a file of "+kind, func() bool { return n.GetStatus().Ready })
		}
		eraseTip()
	})
}

func TestOutcomeThatLeftTheRetentionIsCheckedInTheHistory(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.CaptureOutcomes()
		s.startNodes()
		s.retainVersions(4*time.Second, 1)
		s.isDropped = func(to ledger.NodeID, _ *wire.Message) bool { return to.Role() == ledger.RoleClient }
		write := s.submitAdd(1, collection, 0)
		s.waitUntilErased(collection, s.getTip(collection).GetLastPosition()+1)
		s.isDropped = nil
		s.awaitReceipt(write)
		s.requireTrue(s.Counters["transaction/pruned outcome"] == 1, "the retry was not answered with history_pruned")
	})
}
