package mempool_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// uploadingVoter is a leader that originates batches of 256 KiB.
type uploadingVoter struct {
	*testVoter
	// bodiesByReceiver holds the batches that it has sent.
	bodiesByReceiver map[ledger.NodeID][][]byte
}

func newUploadingVoter() *uploadingVoter {
	v := &uploadingVoter{newTestVoter("all"), map[ledger.NodeID][][]byte{}}
	v.ciphertextBytes = 256 << 10
	peers := slices.Clone(v.committee.Voters)
	for index := range v.Collection.Committee {
		peers = append(peers, v.Directory.ListOrderers(v.getLaneCluster(index))...)
	}
	for _, peer := range peers {
		if v.network.FindHost(peer) == nil {
			v.network.AddHost(peer, new(simnet.Script).Build)
			v.network.FindHost(v.Self).GetEnv().Send(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, peer)
		}
	}
	v.network.RunFor(time.Second)
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		v.bodiesByReceiver[to] = append(v.bodiesByReceiver[to], message.GetBatches().GetBatches()...)
	}
	return v
}

// getLaneCluster returns the cluster that gets the voter's uploads to the member with memberIndex.
func (v *uploadingVoter) getLaneCluster(memberIndex int) ledger.ClusterID {
	return ledger.ClusterID{Company: v.Collection.Committee[memberIndex].Company, Shard: v.Self.Cluster().Shard}
}

// limitRelays limits the link to each of the first relayCount orderers of every other member.
func (v *uploadingVoter) limitRelays(relayCount, bytesPerSecond int) {
	for memberIndex := 1; memberIndex < len(v.Collection.Committee); memberIndex++ {
		for index := range relayCount {
			relay := v.network.FindHost(v.getLaneCluster(memberIndex).Orderer(index))
			v.network.LimitBandwidth([]*simnet.Host{v.network.FindHost(v.Self)}, []*simnet.Host{relay}, bytesPerSecond)
		}
	}
}

func (v *uploadingVoter) submitBatches(count int) {
	for range count {
		v.SubmitBatch(v.buildBatch(v.Self.Cluster(), 0).Submissions, func(uint64) {})
	}
}

// listUploaded returns the batches that the voter has passed to its own cluster.
func (v *uploadingVoter) listUploaded() [][]byte {
	return v.bodiesByReceiver[v.Self.Cluster().Orderer(1)]
}

// Each relay reads a segment every 400 ms, and would need 26 s.
func TestRelayThatReadsSlowlyIsReplaced(t *testing.T) {
	v := newUploadingVoter()
	v.limitRelays(1, 10<<10)
	v.submitBatches(1)
	v.network.RunFor(12 * time.Second)
	if copyCount := len(v.bodiesByReceiver[v.getLaneCluster(1).Orderer(1)]); copyCount != 1 || len(v.listUploaded()) != 1 {
		t.Errorf("the next relay got %d copies, and %d uploads finished, expected 1 and 1", copyCount, len(v.listUploaded()))
	}
}

func TestUploadIsAwaitedWhileCongestedLinksDeliverBytes(t *testing.T) {
	v := newUploadingVoter()
	v.limitRelays(v.Directory.OrdererCount(), 10<<10)
	v.submitBatches(1)
	for _, expectedCount := range []int{0, 1} {
		if v.network.RunFor(20 * time.Second); len(v.listUploaded()) != expectedCount {
			t.Fatalf("%d uploads finished after %v, expected %d", len(v.listUploaded()), v.network.GetElapsed(), expectedCount)
		}
	}
}

func TestRepeatedUploadNoticesDelayRetryOnlyOnce(t *testing.T) {
	v := newUploadingVoter()
	submissions := v.buildBatch(v.Self.Cluster(), 0).Submissions
	id := ledger.ComputeSubmissionID(submissions[0].Encoded)
	notice := &wire.Message{Body: &wire.Message_Batches{Batches: &wire.Batches{UploadingSubmissionId: id[:]}}}
	require.NoError(t, v.HandleMessage(v.Self.Cluster().Orderer(2), notice))
	v.SubmitBatch(submissions, func(uint64) {})
	for _, expectedCount := range []int{0, 0, 1} {
		require.NoError(t, v.HandleMessage(v.Self.Cluster().Orderer(2), notice))
		if v.network.RunFor(800 * time.Millisecond); len(v.listUploaded()) != expectedCount {
			t.Fatalf("%d uploads finished after %v, expected %d", len(v.listUploaded()), v.network.GetElapsed(), expectedCount)
		}
	}
}

func TestWaitingUploadIsCanceledOnceDeliveredAndOtherwiseOutlivesItsBaseHeight(t *testing.T) {
	v := newUploadingVoter()
	v.limitRelays(v.Directory.OrdererCount(), 1<<20)
	v.submitBatches(2)
	retried := v.buildBatch(v.Self.Cluster(), 0)
	var deliveredHeights []uint64
	v.SubmitBatch(retried.Submissions, func(height uint64) { deliveredHeights = append(deliveredHeights, height) })
	v.commitBlock(v.buildBlock(v.tip, nil, retried))
	v.NoteDelivered(v.tip, []*ledger.Batch{retried})
	v.network.RunFor(5 * time.Second)
	uploaded, err := v.Directory.ParseBatches(v.Collection, v.listUploaded())
	require.NoError(t, err)
	var baseHeights []uint64
	for _, batch := range uploaded {
		baseHeights = append(baseHeights, batch.BaseHeight)
	}
	if !slices.Equal(deliveredHeights, []uint64{1}) || !slices.Equal(baseHeights, []uint64{0, 1}) {
		t.Errorf("the retry was delivered at %v, and the uploads have base heights %v, expected [1] and [0 1]", deliveredHeights, baseHeights)
	}
}

func TestLeaderProposesEarlyCopyOnceAnyVoterOffersIt(t *testing.T) {
	for _, isOfferedFirst := range []bool{false, true} {
		v := newUploadingVoter()
		batch := v.buildBatch(v.Collection.Committee[1], 0)
		receive := func(sender ledger.NodeID, message *wire.Batches) (proposedCount int) {
			require.NoError(t, v.HandleMessage(sender, &wire.Message{Body: &wire.Message_Batches{Batches: message}}))
			v.network.RunFor(100 * time.Millisecond)
			return len(v.SelectContent(v.tip, nil).Block.Batches)
		}
		steps := []func() int{
			func() int {
				return receive(batch.Origin, &wire.Batches{Batches: [][]byte{batch.Encoded}, Fanout: wire.Fanout_FANOUT_TO_RELAY, EarlyCopy: true})
			},
			func() int {
				return receive(v.Collection.Committee[2].Orderer(0), &wire.Batches{Digests: batch.Digest[:]})
			},
		}
		if isOfferedFirst {
			slices.Reverse(steps)
		}
		for expectedCount, runStep := range steps {
			if proposedCount := runStep(); proposedCount != expectedCount {
				t.Errorf("isOfferedFirst = %t: %d batches are proposed, expected %d", isOfferedFirst, proposedCount, expectedCount)
			}
		}
	}
}

// The leader changes after the first batch, so its last copy shares a queue with the first copies of the backlog.
func TestLastCopyPrecedesUploadsThatHaveNotStarted(t *testing.T) {
	v := newUploadingVoter()
	v.limitRelays(v.Directory.OrdererCount(), 1<<20)
	v.leader = v.Collection.Committee[1].Orderer(0)
	v.submitBatches(1)
	v.leader = v.Self
	v.submitBatches(20)
	v.network.RunFor(20 * time.Second)
	first := v.bodiesByReceiver[v.getLaneCluster(2).Orderer(0)][0]
	if index := slices.IndexFunc(v.listUploaded(), func(body []byte) bool { return slices.Equal(body, first) }); index < 0 || index > 3 {
		t.Errorf("the first batch has index %d among the finished uploads, expected 0 to 3", index)
	}
}
