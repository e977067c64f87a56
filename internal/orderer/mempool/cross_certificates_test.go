package mempool_test

import (
	"cmp"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// buildCrossBatch returns a large cross-shard batch of the remote cluster, for which verifier is not exempt.
func (v *testVoter) buildCrossBatch(verifier ledger.NodeID, isForged bool) *ledger.Batch {
	for {
		fields := &wire.Batch{Origin: uint32(v.remote.Orderer(1)), CrossShard: true}
		for range 8 {
			v.batchCount++
			envelope := &wire.Envelope{Collection: uint64(v.Collection.ID), Company: 1, Shard: uint32(v.remote.Shard), TransactionCount: 1, CrossShard: true}
			fields.Submissions = append(fields.Submissions, ledgertest.BuildSubmission(v.Directory.Suite, envelope, v.batchCount, make([]byte, cmp.Or(v.ciphertextBytes, 400))))
		}
		if isForged {
			fields.Submissions[0][len(fields.Submissions[0])-1] ^= 1
		}
		if batch := v.parseBatch(wire.Encode(fields)); !mempool.IsExempt(v.Directory.Parameters, verifier, &batch.BatchSummary) {
			return batch
		}
	}
}

func (v *testVoter) buildCertifiedBlock(batch *ledger.Batch, signers ...ledger.NodeID) *consensus.Block {
	block := v.buildBlock(v.tip, nil, batch)
	block.Availability = wire.Encode(v.buildCertificate(batch, 0, signers...))
	return block
}

// A forged batch shows whether the voter has verified it. Three votes for one exceed the fault bound.
func TestOnlyCompleteCertificateReplacesVerification(t *testing.T) {
	v := newTestVoter("maker")
	v.leader = v.Self.Cluster().Orderer(2)
	forged := v.buildCrossBatch(v.Self, true)
	v.receiveBatches(t, forged.Origin, wire.Fanout_FANOUT_TO_ALL, forged)
	if v.FindBatch(forged.Digest) == nil {
		t.Fatal("the voter has not postponed the verification")
	}
	v.checkVerdict(t, v.buildBlock(v.tip, nil, forged), "invalid signature")
	v.checkVerdict(t, v.buildCertifiedBlock(forged, v.listQuorum()[:2]...), "lacks 3 valid availability votes")
	v.checkVerdict(t, v.buildCertifiedBlock(forged, v.Directory.ListOrderers(v.Self.Cluster())[:3]...), "lacks 3 valid availability votes")
	v.checkVerdict(t, v.buildCertifiedBlock(forged, v.listQuorum()...), "")
}

func TestLeaderProposesCrossBatchWithItsCertificateOrAfterTimeout(t *testing.T) {
	for _, votesTime := range []string{"before the body", "after the body", "never"} {
		v := newTestVoter("maker")
		batch := v.buildCrossBatch(v.Self, false)
		receiveVotesAt := func(moment string) {
			for _, signer := range v.listQuorum() {
				if moment == votesTime {
					v.receiveAvailability(t, signer, v.buildCertificate(batch, 0, signer))
				}
			}
		}
		if receiveVotesAt("before the body"); v.HasOrderableBatch() {
			t.Fatal("a cross-shard batch is orderable without its body")
		}
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch)
		if receiveVotesAt("after the body"); votesTime == "never" {
			v.network.RunFor(v.GetLeaderTimeout())
		}
		block := v.SelectContent(v.tip, nil).Block
		if len(block.Batches) != 1 || (len(block.Availability) == 0) != (votesTime == "never") {
			t.Errorf("votes %s: the proposal has %d batches and %d bytes of certificates", votesTime, len(block.Batches), len(block.Availability))
		}
	}
}

func TestFollowerVotesOnlyForValidCrossBatchAndKeepsNone(t *testing.T) {
	v := newTestVoter("maker")
	self, voteCount := v.remote.Orderer(0), 0
	var script simnet.Script
	v.network.AddHost(self, script.Build)
	env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) { voteCount += len(message.GetAvailability().GetSummaries()) }}
	// This log finishes no sync.
	follower := v.newMempool(env, self, v, mempool.Snapshot{})
	valid := v.buildCrossBatch(self, false)
	for step, batch := range []*ledger.Batch{v.buildCrossBatch(self, true), valid, valid} {
		offer := &wire.Batches{Batches: [][]byte{batch.Encoded}, Fanout: wire.Fanout_FANOUT_TO_ALL}
		require.NoError(t, follower.HandleMessage(batch.Origin, &wire.Message{Body: &wire.Message_Batches{Batches: offer}}))
		// A follower that still held the batch would not vote again so soon.
		if v.network.RunFor(20 * time.Millisecond); voteCount != step {
			t.Errorf("%d votes after offer %d, expected %d", voteCount, step, step)
		}
	}
}

// The signers drop a cross-shard batch after their vote, so their quotas do not bound the certificates that a faulty origin obtains.
func TestVoterKeepsNoForwardedCrossCertificate(t *testing.T) {
	v := newTestVoter("maker")
	batch := v.buildCrossBatch(v.Self, false)
	v.receiveAvailability(t, v.Self.Cluster().Orderer(2), v.buildCertificate(batch, 0, v.listQuorum()...))
	if v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch); v.HasOrderableBatch() {
		t.Error("the voter has kept votes that their signers did not send")
	}
}

// A faulty origin can give its own vote to all voters but the leader, which must then fetch and verify the body.
func TestLeaderIsNotTimedOnLargeCertifiedCrossBatch(t *testing.T) {
	for ciphertextBytes, expectedCount := range map[int]int{400: 1, 16 << 10: 0} {
		v := newTestVoter("maker")
		v.leader, v.ciphertextBytes = v.Self.Cluster().Orderer(2), ciphertextBytes
		batch := v.buildCrossBatch(v.Self, false)
		for _, signer := range v.listQuorum() {
			v.receiveAvailability(t, signer, v.buildCertificate(batch, 0, signer))
		}
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch)
		if v.network.RunFor(v.GetLeaderTimeout() * 3 / 2); v.timedCount != expectedCount {
			t.Errorf("a batch of %d bytes was timed %d times, expected %d", batch.ByteCount, v.timedCount, expectedCount)
		}
	}
}
