package mempool_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func buildReport(height uint64, batch *ledger.Batch) *wire.Message {
	report := &wire.LaneReport{Height: height, Summaries: [][]byte{batch.EncodeSummary()}}
	return &wire.Message{Body: &wire.Message_Lane{Lane: &wire.LaneMessage{Body: &wire.LaneMessage_Report{Report: report}}}}
}

// newReportedBatch returns a voter that has 2f+1 reports at height 0 of a batch with baseHeight.
func newReportedBatch(t *testing.T, baseHeight uint64) (*testVoter, *ledger.Batch) {
	v := newTestVoter("all")
	batch := v.buildBatch(ledger.ClusterID{Company: 2, Shard: v.remote.Shard}, baseHeight)
	for _, reporter := range v.listQuorum() {
		v.checkHeld(t, batch, false)
		require.NoError(t, v.HandleMessage(reporter, buildReport(0, batch)))
	}
	return v, batch
}

// checkHeld compares what the voter would accept in a child of the last of uncommitted with what it would propose as the leader.
func (v *testVoter) checkHeld(t *testing.T, batch *ledger.Batch, isExpected bool, uncommitted ...*consensus.Block) {
	t.Helper()
	parent := v.tip
	if len(uncommitted) > 0 {
		parent = uncommitted[len(uncommitted)-1].Header
	}
	isAccepted := v.NewLaneView(uncommitted).FindReported(batch.Digest) != nil
	isProposed := len(v.SelectContent(parent, uncommitted).Block.Summaries) > 0
	if isAccepted != isExpected || isProposed != isExpected {
		t.Errorf("the batch is accepted: %t, and proposed: %t, expected %t", isAccepted, isProposed, isExpected)
	}
}

// A leader could otherwise withhold a batch while the disks of its reporters are replaced in turn.
func TestRecoveryBatchVoidsReportOnlyIfItsOriginSignedIt(t *testing.T) {
	v, batch := newReportedBatch(t, 0)
	reporter := v.remote.Orderer(0)
	for _, signer := range []ledger.NodeID{v.remote.Orderer(3), reporter} {
		block := v.buildBlock(v.tip, nil, v.buildRecoveryBatch(reporter, signer))
		v.checkHeld(t, batch, signer != reporter, block)
		v.commitBlock(block)
		v.checkHeld(t, batch, signer != reporter)
	}
	require.NoError(t, v.HandleMessage(reporter, buildReport(v.tip.Height, batch)))
	v.checkHeld(t, batch, true)
}

func TestReportEndsWithItsConnection(t *testing.T) {
	v, batch := newReportedBatch(t, 0)
	v.HandleLinkDown(v.remote.Orderer(3))
	v.checkHeld(t, batch, true)
	v.HandleLinkDown(v.remote.Orderer(0))
	v.checkHeld(t, batch, false)
}

// A faulty origin states a base height in a later epoch, before which a reporter may be replaced or get the seat.
func TestReportEndsWithItsEpoch(t *testing.T) {
	v, batch := newReportedBatch(t, 1)
	v.commitEmptyBlocksThrough(1)
	v.checkHeld(t, batch, true)
	v.committee.Genesis = v.tip
	v.checkHeld(t, batch, false)
}

func TestOnlyTheOwnCompanysClusterOfTheShardReports(t *testing.T) {
	v := newTestVoter("all")
	batch, ownShardBatch := v.buildBatch(v.remote, 0), v.buildBatch(v.Self.Cluster(), 0)
	for index := range v.Directory.OrdererCount() {
		for reporter, reported := range map[ledger.ClusterID]*ledger.Batch{
			{Company: 2, Shard: v.remote.Shard}: batch, v.Self.Cluster(): ownShardBatch, v.remote: ownShardBatch,
		} {
			if v.HandleMessage(reporter.Orderer(index), buildReport(0, reported)) == nil {
				t.Errorf("the report of %s for shard %d is no misbehavior", reporter.Orderer(index), reported.Section)
			}
		}
	}
	v.checkHeld(t, batch, false)
}

func TestHeaderMustMatchReportedSummaries(t *testing.T) {
	v, batch := newReportedBatch(t, 0)
	for expected, summaries := range map[string][]*ledger.BatchSummary{"": {&batch.BatchSummary}, "does not match": nil} {
		block := v.buildBlock(v.tip, nil, batch)
		block.Batches, block.Summaries, block.RemoteDigests = nil, summaries, make(ledger.RemoteDigests, 2)
		block.RemoteDigests[batch.Section] = batch.Digest[:]
		v.checkVerdict(t, block, expected)
	}
}

// laneFollowerLog syncs a batch only when the test does.
type laneFollowerLog struct {
	*testVoter
	syncs        []func()
	isRecovering bool
}

func (l *laneFollowerLog) SaveUnordered(_ *ledger.Batch, then func()) {
	l.syncs = append(l.syncs, then)
}
func (l *laneFollowerLog) CanVouch() bool { return !l.isRecovering }

func TestFollowerReportsOnlyWhatItHasSyncedAndVerified(t *testing.T) {
	v := newTestVoter("all")
	self, relay := v.remote.Orderer(0), v.remote.Orderer(2)
	var script simnet.Script
	v.network.AddHost(self, script.Build)
	var reported []string
	env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
		for _, summary := range message.GetLane().GetReport().GetSummaries() {
			reported = append(reported, string(summary))
		}
	}}
	log := &laneFollowerLog{testVoter: v}
	follower := v.newMempool(env, self, log, mempool.Snapshot{})
	checkReports := func(step string, expected ...*ledger.Batch) {
		t.Helper()
		follower.HandleLinkUp(v.Self)
		v.network.RunFor(time.Second)
		var summaries []string
		for _, batch := range expected {
			summaries = append(summaries, string(batch.EncodeSummary()))
		}
		if !slices.Equal(slices.Compact(reported), summaries) {
			t.Errorf("%s: the follower has sent %d reports, expected %d batches", step, len(reported), len(expected))
		}
		reported = nil
	}

	partner := ledger.ClusterID{Company: 2, Shard: self.Cluster().Shard}
	valid, forged := v.buildBatch(partner, 0), v.findBatchFor(partner.Orderer(0), false, true)
	for mempool.IsExempt(v.Directory.Parameters, self, &forged.BatchSummary) {
		forged = v.findBatchFor(partner.Orderer(0), false, true)
	}
	otherShard := ledger.ClusterID{Company: 2, Shard: v.Self.Cluster().Shard}
	for _, batch := range []*ledger.Batch{valid, forged, v.buildBatch(v.remote, 0), v.buildBatch(otherShard, 0)} {
		message := buildOffer(wire.Fanout_FANOUT_FROM_RELAY, batch)
		message.GetBatches().InLane = true
		require.NoError(t, follower.HandleMessage(relay, message))
	}
	checkReports("before the sync")
	log.isRecovering = true
	for _, then := range log.syncs {
		then()
	}
	checkReports("during the recovery")
	log.isRecovering = false
	checkReports("after the recovery", valid)
	if len(v.network.Misbehaviors) > 0 {
		t.Errorf("the relay was reported: %v", v.network.Misbehaviors[0].Cause)
	}
}

// savedBytesLog counts the bytes that a follower stores.
type savedBytesLog struct {
	*testVoter
	savedBytes int
}

func (l *savedBytesLog) SaveUnordered(batch *ledger.Batch, _ func()) { l.savedBytes += batch.ByteCount }

// A faulty relay can name every orderer of every other member as the origin.
func TestRelayCannotMultiplyItsQuotaByTheOrigins(t *testing.T) {
	const maxSavedBytes = 160 << 20
	v := newTestVoter("all")
	self, relay := v.remote.Orderer(0), v.remote.Orderer(2)
	var script simnet.Script
	v.network.AddHost(self, script.Build)
	log := &savedBytesLog{testVoter: v}
	follower := v.newMempool(script.Env, self, log, mempool.Snapshot{})
	relayBatches := func(origin ledger.NodeID, batchCount int) (savedBytes int) {
		template, previousBytes := v.buildBatch(origin.Cluster(), 0), log.savedBytes
		for baseHeight := range uint64(batchCount) {
			fields := &wire.Batch{Origin: uint32(origin), BaseHeight: baseHeight, Submissions: [][]byte{template.Submissions[0].Encoded}}
			batches := &wire.Batches{Batches: [][]byte{wire.Encode(fields)}, Fanout: wire.Fanout_FANOUT_FROM_RELAY, InLane: true}
			require.NoError(t, follower.HandleMessage(relay, &wire.Message{Body: &wire.Message_Batches{Batches: batches}}))
		}
		return log.savedBytes - previousBytes
	}
	v.ciphertextBytes = 1 << 20
	var origins []ledger.NodeID
	for _, seat := range v.Collection.Committee[1:] {
		origins = append(origins, v.Directory.ListOrderers(ledger.ClusterID{Company: seat.Company, Shard: v.remote.Shard})...)
	}
	for _, origin := range origins[1:] {
		relayBatches(origin, 24)
	}
	if log.savedBytes > maxSavedBytes {
		t.Errorf("one relay made the follower hold %d MiB, expected at most %d", log.savedBytes>>20, maxSavedBytes>>20)
	}
	// The relay may be honest, and the other origins faulty.
	if savedBytes := relayBatches(origins[0], 4); savedBytes < 4*v.ciphertextBytes {
		t.Errorf("the follower stored %d bytes of the last origin, expected 4 batches", savedBytes)
	}
}

// One faulty voter must not make its lane download and store anything.
func TestFollowerFetchesWhatEnoughVotersRequest(t *testing.T) {
	v := newTestVoter("all")
	partner := ledger.ClusterID{Company: 2, Shard: v.remote.Shard}
	batches := []*ledger.Batch{v.buildBatch(v.remote, 0), v.buildBatch(partner, 0), v.buildBatch(partner, 1)}
	self, otherVoter := batches[0].Origin, v.Self.Cluster().Orderer((v.Self.Index()+1)%v.Directory.OrdererCount())
	var script simnet.Script
	v.network.AddHost(self, script.Build)
	log := &laneFollowerLog{testVoter: v}
	follower := v.newMempool(script.Env, self, log, mempool.Snapshot{})
	for _, step := range []struct {
		requester           ledger.NodeID
		height              uint64
		expectedStoredCount int
	}{
		{v.Self, 1, 0}, {v.Self, 1, 0}, {otherVoter, 2, 0},
		{v.Self, 1000, 0}, {otherVoter, 1000, 0},
		// The batch in the follower's own name is not stored, nor the one that block 1 cannot hold.
		{otherVoter, 1, 1},
	} {
		request := &wire.LaneMessage_FetchRequest{FetchRequest: &wire.LaneFetchRequest{Height: step.height, Digests: ledger.JoinDigests(batches)}}
		require.NoError(t, follower.HandleMessage(step.requester, &wire.Message{Body: &wire.Message_Lane{Lane: &wire.LaneMessage{Body: request}}}))
		if follower.Bodies.AddBatches(batches); len(log.syncs) != step.expectedStoredCount {
			t.Errorf("%+v: the follower has stored %d batches", step, len(log.syncs))
		}
	}
}
