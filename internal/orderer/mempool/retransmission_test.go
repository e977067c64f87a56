package mempool_test

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Submissions that have waited for a position together can pass the limit of the outbox.
func TestOutboxLargerThanAFrameIsOfferedToNewLeaderByDigest(t *testing.T) {
	const batchCount = 48
	v := newTestVoter("maker")
	v.ciphertextBytes = 1 << 20
	for range batchCount {
		v.SubmitBatch(v.buildBatch(v.Self.Cluster(), 0).Submissions, func(uint64) {})
	}
	digestBytes := 0
	v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		digestBytes += len(message.GetBatches().GetDigests())
	}
	v.leader = v.Self.Cluster().Orderer(1)
	v.HandleNewLeader()
	require.NoError(t, v.network.CheckFailures())
	if expected := batchCount * len(ledger.Hash{}); digestBytes < expected {
		t.Errorf("the offer has %d bytes of digests, expected at least %d", digestBytes, expected)
	}
}

// outdatedLog lacks the collections that minimums name.
type outdatedLog struct{ *testVoter }

func (outdatedLog) HoldsMinimum(ledger.CollectionID, uint64) bool { return false }

func TestLeaderOrdersBatchThatReadsCollectionOfItsNextUpdate(t *testing.T) {
	for position, expectedOfferCount := range []int{1, 3} {
		v := newTestVoter("all")
		v.Mempool = mempool.New(v.network.FindHost(v.Self).GetEnv(), v.Config, outdatedLog{v}, mempool.Snapshot{})
		v.SetReplica(v)
		batch := v.buildBatch(v.remote, 0, &wire.MinimumPosition{Collection: 1, Position: uint64(position)})
		// The origin offers the batch twice, and then a second orderer does.
		for index, sender := range []int{1, 1, 2} {
			v.receiveBatches(t, v.remote.Orderer(sender), wire.Fanout_FANOUT_UNSPECIFIED, batch)
			if isOrderable := v.HasOrderableBatch(); isOrderable != (index+1 >= expectedOfferCount) {
				t.Errorf("position %d: isOrderable = %t after %d offers", position, isOrderable, index+1)
			}
		}
	}
}

func TestRetryAtAnotherOrdererUploadsNoSecondCopy(t *testing.T) {
	v := newTestVoter("all")
	v.ciphertextBytes = 256 << 10
	batch := v.buildBatch(v.Self.Cluster(), 0)
	v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_FROM_RELAY, batch)
	bodyCount, offerCount := 0, 0
	v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		bodyCount += len(message.GetBatches().GetBatches())
		offerCount += bytes.Count(message.GetBatches().GetDigests(), batch.Digest[:])
	}
	var deliveredHeight uint64
	v.SubmitBatch(batch.Submissions, func(height uint64) { deliveredHeight = height })
	v.network.RunFor(5 * time.Second)
	v.NoteDelivered(v.buildBlock(v.tip, nil, batch).Header, []*ledger.Batch{batch})
	if bodyCount > 0 || offerCount == 0 || deliveredHeight != 1 {
		t.Errorf("%d bodies and %d offers were sent, and the retry was delivered at height %d", bodyCount, offerCount, deliveredHeight)
	}
}

func TestThrottledRequestsForOfferedBodiesAreAllAnswered(t *testing.T) {
	const batchCount = 4
	v := newTestVoter("all")
	var batches []*ledger.Batch
	for range batchCount {
		batches = append(batches, v.buildBatch(v.remote, 0))
	}
	v.receiveBatches(t, batches[0].Origin, wire.Fanout_FANOUT_UNSPECIFIED, batches...)
	requester, bodyCount := v.Collection.Committee[1].Orderer(0), 0
	v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		bodyCount += len(message.GetBatches().GetBatches())
	}
	for _, batch := range batches {
		request := &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{OfferedDigests: batch.Digest[:]}}
		require.NoError(t, v.HandleMessage(requester, fetchtest.MarkQuery(&wire.Message{Body: request})))
	}
	if v.network.RunFor(100 * time.Millisecond); bodyCount != batchCount {
		t.Errorf("%d bodies were sent, expected %d", bodyCount, batchCount)
	}
}

func TestRetryOutsideTheSeatAdoptsOnlyAnOrderableBatch(t *testing.T) {
	for name, test := range map[string]struct {
		baseHeight                          uint64
		isDelivered, isRestarted, isAdopted bool
	}{
		"unordered":                  {isAdopted: true},
		"future base height":         {baseHeight: 5},
		"delivered":                  {isDelivered: true},
		"delivered before a restart": {isDelivered: true, isRestarted: true},
	} {
		v := newTestVoter("all")
		v.RemoveReplica()
		v.ciphertextBytes = 256 << 10
		batch := v.buildBatch(v.Self.Cluster(), test.baseHeight)
		if test.isDelivered {
			v.commitBlock(v.buildBlock(v.tip, nil, batch))
			v.NoteDelivered(v.tip, []*ledger.Batch{batch})
		}
		if test.isRestarted {
			v.Mempool = mempool.New(v.network.FindHost(v.Self).GetEnv(), v.Config, v, mempool.Snapshot{})
		}
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_UNSPECIFIED, batch)
		bodyCount := 0
		v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			bodyCount += len(message.GetBatches().GetBatches())
		}
		if v.SubmitBatch(batch.Submissions, func(uint64) {}); (bodyCount == 0) != test.isAdopted {
			t.Errorf("%s: %d bodies were sent", name, bodyCount)
		}
	}
}
