package mempool_test

import (
	"testing"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestPoolOrdersOnlyCompleteCertificates(t *testing.T) {
	v := newTestVoter("maker")
	batch := v.buildBatch(v.remote, 0)
	forged := v.buildCertificate(batch, 0, v.listQuorum()...)
	forged.Votes[0].Height++
	v.receiveAvailability(t, v.remote.Orderer(3), forged)
	for _, signer := range v.listQuorum() {
		if v.HasOrderableBatch() {
			t.Fatalf("the batch is orderable before the vote of %s", signer)
		}
		v.receiveAvailability(t, signer, v.buildCertificate(batch, 0, signer))
	}
	content := v.SelectContent(v.tip, nil)
	content.Block.Header = v.buildBlock(v.tip, forged, batch).Header
	v.checkVerdict(t, &content.Block, "")
}

func TestSignerThatVoidsItsVoteDoesNotDelayTheBatch(t *testing.T) {
	v := newTestVoter("maker")
	batch, faulty, last := v.buildBatch(v.remote, 0), v.remote.Orderer(0), v.remote.Orderer(3)
	v.receiveAvailability(t, faulty, v.buildCertificate(batch, 0, v.listQuorum()...))
	recovery := v.buildBlock(v.tip, nil, v.buildRecoveryBatch(faulty, faulty))
	if v.SelectContent(recovery.Header, []*consensus.Block{recovery}).Sections != nil {
		t.Error("the leader selected a batch with a void vote")
	}
	v.receiveAvailability(t, last, v.buildCertificate(batch, 0, last))
	content := v.SelectContent(recovery.Header, []*consensus.Block{recovery})
	content.Block.Header = v.buildBlock(recovery.Header, &wire.Availability{}, batch).Header
	v.checkVerdict(t, &content.Block, "", recovery)
}

func TestForwardedCertificateIsAcceptedAfterItsSignersFlood(t *testing.T) {
	v := newTestVoter("maker")
	faulty, invented := v.remote.Orderer(0), v.buildBatch(v.remote, 0)
	for invented.ByteCount = range 10_000 {
		v.receiveAvailability(t, faulty, v.buildCertificate(invented, 0, faulty))
	}
	batch := v.buildBatch(v.remote, 0)
	for _, signer := range v.listQuorum() {
		v.receiveAvailability(t, signer, v.buildCertificate(batch, 0, signer))
	}
	if v.HasOrderableBatch() {
		t.Error("a vote past its signer's quota was kept")
	}
	v.receiveAvailability(t, v.Self.Cluster().Orderer(1), v.buildCertificate(batch, 0, v.listQuorum()...))
	if !v.HasOrderableBatch() {
		t.Error("the forwarded certificate was dropped")
	}
}

func TestRelayedBatchesDoNotUseUpTheRelaysQuota(t *testing.T) {
	v := newTestVoter("all")
	relay := v.Self.Cluster().Orderer(1)
	var last *ledger.Batch
	for range 3000 {
		last = v.buildBatch(v.remote, 0)
		v.receiveBatches(t, relay, wire.Fanout_FANOUT_FROM_RELAY, last)
	}
	own := v.buildBatch(v.Self.Cluster(), 0)
	v.receiveBatches(t, relay, wire.Fanout_FANOUT_UNSPECIFIED, own)
	if v.FindBatch(last.Digest) != nil || v.FindBatch(own.Digest) == nil {
		t.Error("expected the relayed batch past the quota to be dropped, and the relay's own batch to be kept")
	}
}

func TestManySmallBatchesGoThroughRelays(t *testing.T) {
	for batchCount, expectedInlineCount := range map[int]int{10: 10, 100: 0} {
		v := newTestVoter("all")
		for range batchCount {
			v.receiveBatches(t, v.remote.Orderer(1), wire.Fanout_FANOUT_UNSPECIFIED, v.buildBatch(v.remote, 0))
		}
		copyCount := 0
		v.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			copyCount += len(message.GetBatches().GetBatches())
		}
		// The leader has three peers, and a relay in each of three other members.
		inlineCount := len(v.SelectContent(v.tip, nil).Block.InlineBatches)
		if inlineCount != expectedInlineCount || copyCount != 6*(batchCount-inlineCount) {
			t.Errorf("%d batches: %d are inline, and %d copies were fanned out", batchCount, inlineCount, copyCount)
		}
	}
}

func TestLeaderThatExpiresForwardedBatchGetsComplaint(t *testing.T) {
	v := newTestVoter("maker")
	v.leader = v.Self.Cluster().Orderer(1)
	certificate := v.buildCertificate(v.buildBatch(v.remote, 0), 0, v.listQuorum()...)
	certificate.Overdue = true
	v.receiveAvailability(t, v.remote.Orderer(0), certificate)
	v.commitEmptyBlocksThrough(ledger.BatchLifetimeBlocks)
	if v.complaintCount != 1 || v.HasOrderableBatch() {
		t.Errorf("%d complaints, expected one and an empty pool", v.complaintCount)
	}
}
