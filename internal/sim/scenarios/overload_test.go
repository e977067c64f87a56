package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// largeValueLoad sends puts of 256 KiB to all orderers of company 1 in turn, and retries none.
type largeValueLoad struct {
	*rawClient
	collection *ledger.Collection
	// sentAtByID holds the submissions that have neither receipts nor a rejection.
	sentAtByID                map[ledger.SubmissionID]time.Duration
	sentCount, rejectionCount int
	maxLatency                time.Duration
}

func (s *scenario) newLargeValueLoad(collection *ledger.Collection) *largeValueLoad {
	l := &largeValueLoad{rawClient: s.newRawClient(1, 0), collection: collection, sentAtByID: map[ledger.SubmissionID]time.Duration{}}
	l.script.OnMessage = func(_ ledger.NodeID, message *wire.Message) {
		if rejection := message.GetRejection(); rejection != nil {
			l.rejectionCount++
			delete(l.sentAtByID, ledger.SubmissionID(rejection.SubmissionId))
		}
		for _, answer := range submission.ListAnswers(message) {
			id := ledger.SubmissionID(answer.SubmissionId)
			l.maxLatency = max(l.maxLatency, s.Network.GetElapsed()-l.sentAtByID[id])
			delete(l.sentAtByID, id)
		}
	}
	return l
}

func (l *largeValueLoad) sendPuts(putCount, putsPerSecond int) {
	value := make([]byte, 256<<10)
	for range putCount {
		shard, index := l.sentCount%l.Parameters.ShardCount, l.sentCount/l.Parameters.ShardCount%l.Parameters.OrdererCount()
		put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: l.findKey(shard), Value: value}}}
		sealed := l.sealDraft(l.collection, l.newDraft(fmt.Sprint(l.sentCount), put))
		body := &wire.Message_Submission{Submission: sealed.Encoded}
		l.script.Env.Send(&wire.Message{Collection: uint64(l.collection.ID), Body: body}, sealed.Cluster.Orderer(index))
		l.sentAtByID[sealed.ID] = l.Network.GetElapsed()
		l.sentCount++
		l.runFor(time.Second / time.Duration(putsPerSecond))
	}
}

func (l *largeValueLoad) awaitAnswers() {
	l.runUntil("an answer to every put", func() bool { return len(l.sentAtByID) == 0 })
	l.t.Logf("%d puts, %d rejections, maximum latency %v, term %d", l.sentCount, l.rejectionCount, l.maxLatency, l.getTip(l.collection).Term)
}

// outboxPutCount puts fill the outboxes of the 16 orderers of four shards.
const outboxPutCount = 16 * 32

// These scenarios run under one seed and in sequence, because each keeps over 1 GiB on its simulated disks and links.

// A firewall latency of 140 ms sets a long block interval, at which full blocks would hold at most 120 puts per second.
func TestBurstOfLargeValuesIsNotLimitedByBlockInterval(t *testing.T) {
	require.SkipIfShort(t)
	runSeed(t, 0, newSpeedTopology(4, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		s.delayLinks(130*time.Millisecond, func(from, to ledger.NodeID) bool {
			return from.Role() == ledger.RoleFilter && to.Role() == ledger.RoleExecutor
		})
		s.runDenseLoad(collection, 6*time.Second)
		s.requireTrue(s.getTip(collection).PeriodMs >= 32, "the leader's period is only %d ms", s.getTip(collection).PeriodMs)
		load := s.newLargeValueLoad(collection)
		load.sendPuts(outboxPutCount, 4000)
		s.runFor(500 * time.Millisecond)
		burstRejectionCount := load.rejectionCount
		load.sendPuts(200, 400)
		load.awaitAnswers()
		s.requireTerm(collection, 1)
		s.requireTrue(load.maxLatency < time.Second && load.rejectionCount == burstRejectionCount,
			"expected latencies below 1 s, and no rejection at 400 puts per second")
	})
}

// checkBacklogEndsNoTerm fills the outboxes of four shards, whose writes must then wait for over minLatency.
func (s *scenario) checkBacklogEndsNoTerm(collection *ledger.Collection, minLatency time.Duration) {
	term, load := s.getTip(collection).Term, s.newLargeValueLoad(collection)
	load.sendPuts(outboxPutCount, 4000)
	load.sendPuts(400, 400)
	load.awaitAnswers()
	s.requireTrue(load.maxLatency > minLatency, "the load caused no backlog of %v", minLatency)
	s.requireTerm(collection, term)
}

// With a round trip of 80 ms between the voters, the leader needs seconds for the 35 blocks that the origins admit in format 4.
func TestBacklogOfFullBlocksCausesNoLeaderChange(t *testing.T) {
	require.SkipIfShort(t)
	topology := newSpeedTopology(4, "a")
	topology.Format = ledger.Format4
	runSeed(t, 0, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		s.delayLinks(40*time.Millisecond, func(from, to ledger.NodeID) bool {
			return from.Role() == ledger.RoleOrderer && to.Role() == ledger.RoleOrderer
		})
		s.runDenseLoad(collection, 3*time.Second)
		s.checkBacklogEndsNoTerm(collection, 3*time.Second)
	})
}

// Blocks of format 5 hold four times as much. Their backlog outlasts only a leader timeout that has not adapted to a round trip of 160 ms.
func TestBacklogOfFullShardSectionsCausesNoLeaderChange(t *testing.T) {
	require.SkipIfShort(t)
	runSeed(t, 0, newSpeedTopology(4, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startOnVirtualMachines()
		s.delayLinks(80*time.Millisecond, func(from, to ledger.NodeID) bool {
			return from.Role() == ledger.RoleOrderer && to.Role() == ledger.RoleOrderer && from.Cluster() == collection.Committee[0]
		})
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.checkBacklogEndsNoTerm(collection, 1500*time.Millisecond)
	})
}
