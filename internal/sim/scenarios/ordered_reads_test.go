package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// These tests assert when a shard waits on a read that is already in the log. See journal/bugs/stalled-reads/shard-waits-on-ordered-read.md.

// Member a gets no block of the dependency. The other three are a quorum of the reading collection, and do not wait for a.
func TestMemberOutsideQuorumWaitsOnlyAtTheShardOfTheRead(t *testing.T) {
	t.Parallel()
	runSeed(t, 0, newSpeedTopology(2, "a+b+c+d+e", "a+b+c+d", "a"), func(s *scenario) {
		all, reader, private := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d"), s.FindCollection("a")
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == 1 && message.Collection == uint64(all.ID) && message.GetAnnouncements() == nil
		}
		write := s.submitAdd(5, all, 0)
		s.awaitReceipt(write)
		s.runFor(2 * time.Second)
		s.requireReadSeesWrite(s.submitShardRead(2, reader, all, 0), write)

		// This write adds to the value that the read has copied, so no member can execute it without the dependency.
		blocked := s.submitAdd(1, reader, 0)
		require.NoError(t, s.checkWriteLatency(1, reader, 1, time.Second))
		require.NoError(t, s.checkWriteLatency(1, private, 0, time.Second))
		require.NoError(t, s.checkWriteLatency(2, reader, 0, 5*time.Second))
		s.requireTrue(blocked.Receipt == nil, "a has executed a block after the read without the dependency")
		s.isDropped = nil
		s.awaitReceipt(blocked)
	})
}

// stalledExchange is a company whose shard running cannot pass a cross section of shared, for lack of another shard's values.
type stalledExchange struct {
	*scenario
	shared, private  *ledger.Collection
	running, stopped ledger.ClusterID
}

// runWithStalledExchange stops the executor of one shard before a cross section. Its orderers deliver that section, and then stop or keep running.
func runWithStalledExchange(t *testing.T, steps func(*stalledExchange)) {
	for name, stopsOrderers := range map[string]bool{"executors stopped": false, "cluster stopped after delivery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeed(t, 0, newSpeedTopology(4, "a+b", "a"), func(s *scenario) {
				e := &stalledExchange{scenario: s, shared: s.FindCollection("a+b"), private: s.FindCollection("a")}
				e.running, e.stopped = e.private.Committee[0], s.findClusterWithoutSeat(e.shared, e.private)
				s.startNodes()
				s.GetNode(e.stopped.Executor(0)).Crash(sim.KillProcess)
				s.awaitReceipt(s.submitAdd(2, e.shared, e.running.Shard, e.stopped.Shard))
				if s.runFor(time.Second); stopsOrderers {
					for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster() == e.stopped && n.IsRunning() }) {
						n.Crash(sim.KillProcess)
					}
				}
				steps(e)
			})
		})
	}
}

// The executors owe no release of the dependency, so the orderers get the same messages as if they had executed the cross section.
func TestKnownBugReadBehindUnobservedExecutorOutageStallsShard(t *testing.T) {
	runWithStalledExchange(t, func(e *stalledExchange) {
		read := e.submitShardRead(1, e.private, e.shared, e.running.Shard)
		e.runFor(time.Second)
		require.ExpectFailure(e.t, e.checkWriteLatency(1, e.private, e.running.Shard, 5*time.Second), "has no receipt")
		e.restartNodes()
		e.awaitReceipt(read)
	})
}

// A cross-shard read has its origin at a third shard, whose own executors owe nothing.
func TestReadBehindOverdueReleaseWaitsOutsideLog(t *testing.T) {
	runWithStalledExchange(t, func(e *stalledExchange) {
		owed := e.submitAdd(1, e.shared, e.running.Shard)
		e.runFor(6 * time.Second)
		thirdShard := 0
		for thirdShard == e.running.Shard || thirdShard == e.stopped.Shard {
			thirdShard++
		}
		arrival := e.newArrival(workload.Copy, e.private, workload.NewBalanceKey(e.findRecord(thirdShard)))
		arrival.Source, arrival.SourceKey = e.newArrival(workload.Get, e.shared).Collection, workload.NewBalanceKey(e.findRecord(e.running.Shard))
		reads := []*sim.Transaction{e.getClient(1).Submit(arrival)[0], e.submitShardRead(1, e.private, e.shared, e.running.Shard)}
		e.requireOnlyReadWaits(reads[0], e.private, e.running.Shard)
		e.requirePendingWork(e.running, e.private, "to execute the latest blocks of a+b")
		e.restartNodes()
		e.awaitReceipt(owed)
		for _, read := range reads {
			e.requireReadSeesWrite(read, owed)
		}
	})
}
