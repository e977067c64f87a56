package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// checkWriteLatency returns an error unless a write without a read gets its receipt within timeout.
func (s *scenario) checkWriteLatency(company ledger.CompanyID, collection *ledger.Collection, shard int, timeout time.Duration) error {
	write := s.submitAdd(company, collection, shard)
	if s.runFor(timeout); write.Receipt == nil {
		return fmt.Errorf("a write to %s without a read has no receipt after %v", collection.Name, timeout)
	}
	return nil
}

// The executor of b misses the blocks of a+b, and then needs about a minute for them.
func TestReadOfBackloggedDependencyDelaysNoWrite(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(1, 1, 0, 0, "a+b", "b")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	shared, private := s.FindCollection("a+b"), s.FindCollection("b")
	executor := s.GetNode(ledger.ClusterID{Company: 2}.Executor(0))
	s.startNodes()
	executor.Crash(sim.KillProcess)
	for range 600 {
		s.submitAdd(1, shared, 0)
		s.runFor(20 * time.Millisecond)
	}
	s.Network.MaxJobDelay = 100 * time.Millisecond
	executor.Restart()
	require.NoError(t, s.checkWriteLatency(2, private, 0, 3*time.Second))
	read := s.submitCopy(2, private, shared)
	s.runFor(time.Second)
	require.NoError(t, s.checkWriteLatency(2, private, 0, 3*time.Second))
	s.Network.MaxJobDelay = time.Millisecond
	s.awaitReceipt(read)
	s.requireTrue(*read.Entry.SourcePosition >= 600, "the read has the stale position %d", *read.Entry.SourcePosition)
}

// No announcement shows progress, so every read stalls. One client sends 2 MB with a read of each dependency to every orderer.
func TestStalledReadsLeaveRoomForOtherTransactions(t *testing.T) {
	t.Parallel()
	dependencies := []string{"a+b", "a+c", "a+d", "a+b+c", "a+b+d", "a+c+d", "a+b+c+d"}
	topology := sim.NewTopology(2, 1, 0, 0, append(dependencies, "a")...)
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	s := newScenario(t, 0, topology)
	private := s.FindCollection("a")
	cluster := s.findClusterWithoutSeat(private)
	s.startNodes()
	for _, name := range dependencies {
		s.awaitReceipt(s.submitAdd(1, s.FindCollection(name), cluster.Shard))
	}
	s.runFor(time.Second)
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
		for _, announcement := range message.GetAnnouncements().GetAnnouncements() {
			announcement.UsableHeight = 0
		}
		return false
	}
	c := s.newRawClient(1, 0)
	key := c.findKey(cluster.Shard)
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: make([]byte, 245<<10)}}}
	for _, name := range dependencies {
		id := s.FindCollection(name).ID
		for _, orderer := range s.Parameters.ListOrderers(cluster) {
			draft := c.newDraft(fmt.Sprint(name, orderer), newRead(id, key), put, put, put, put, put, put, put, put)
			draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(id)}}
			body := &wire.Message_Submission{Submission: c.sealDraft(private, draft).Encoded}
			c.script.Env.Send(&wire.Message{Collection: uint64(private.ID), Body: body}, orderer)
		}
		s.runFor(2 * time.Second)
	}
	require.NoError(t, s.checkWriteLatency(1, private, cluster.Shard, time.Second))
}

// All disks of the cluster without the seat return to an earlier state, which exceeds the fault bounds.
// The intact shard executes in the order of the log, so it also stops for its own keys. See journal/bugs/coupled-progress/restored-shard-stops-healthy-shards.md.
func TestRestoredShardStopsOtherShardsAtTheFirstCrossShardTransaction(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 1, 0, 0, "a"))
	collection := s.FindCollection("a")
	lost, intact := s.findClusterWithoutSeat(collection), collection.Committee[0]
	nodes := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster() == lost && n.Store != nil })
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, lost.Shard))
	s.runFor(time.Second)
	var restoreFunctions []func()
	for _, n := range nodes {
		backup := n.CopyDisk()
		restoreFunctions = append(restoreFunctions, func() { n.Store = backup })
	}
	s.awaitReceipt(s.submitAdd(1, collection, lost.Shard))
	s.stopCluster(lost)
	for _, restoreDisk := range restoreFunctions {
		restoreDisk()
	}
	s.restartNodes()
	s.runFor(5 * time.Second)
	require.NoError(t, s.checkWriteLatency(1, collection, intact.Shard, time.Second))
	keys := []workload.Key{workload.NewBalanceKey(s.findRecord(intact.Shard)), workload.NewBalanceKey(s.findRecord(lost.Shard))}
	crossRead := s.getClient(1).Submit(s.newArrival(workload.Get, collection, keys...))[0]
	s.runFor(time.Second)
	read := s.getClient(1).Submit(s.newArrival(workload.Get, collection, keys[0]))[0]
	s.runFor(30 * time.Second)
	s.requireTrue(crossRead.Receipt == nil && read.Receipt == nil, "a read after the lost write of shard %d has a receipt", lost.Shard)
}
