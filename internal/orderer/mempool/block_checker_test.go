package mempool_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	lacksVotes      = "valid availability votes"
	outsideLifetime = "outside its lifetime"
)

func TestRemoteBatchNeedsQuorumOfItsOwnCluster(t *testing.T) {
	v := newTestVoter("maker")
	batch, first, second := v.buildBatch(v.remote, 0), v.remote.Orderer(0), v.remote.Orderer(1)
	checkSigners := func(expected string, signers ...ledger.NodeID) {
		t.Helper()
		v.checkVerdict(t, v.buildBlock(v.tip, v.buildCertificate(batch, 0, signers...), batch), expected)
	}
	checkSigners("", v.listQuorum()...)
	checkSigners(lacksVotes, first, second)
	checkSigners(lacksVotes, first, second, second)
	checkSigners(lacksVotes, first, second, v.Self.Cluster().Orderer(2))

	forged := v.buildCertificate(batch, 0, v.listQuorum()...)
	forged.Votes[2].Height++
	v.checkVerdict(t, v.buildBlock(v.tip, forged, batch), "invalid signature")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, batch), "remote section")
	if v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_UNSPECIFIED, batch); v.HasOrderableBatch() {
		t.Error("the leader would order a remote batch's body without a certificate")
	}
}

func TestRemoteSectionMustMatchItsSummaries(t *testing.T) {
	v := newTestVoter("maker")
	batch := v.buildBatch(v.remote, 0)
	certificate, miscounted := v.buildCertificate(batch, 0, v.listQuorum()...), *batch
	miscounted.TransactionCount++
	for _, batches := range [][]*ledger.Batch{{&miscounted}, {v.buildBatch(v.remote, 0)}, {batch, batch}, nil} {
		v.checkVerdict(t, v.buildBlock(v.tip, certificate, batches...), "does not match")
	}
	v.checkVerdict(t, v.buildBlock(v.tip, &wire.Availability{}, batch), "does not match")

	demanding := v.buildBatch(v.remote, 0, &wire.MinimumPosition{Collection: uint64(v.Collection.Dependencies[0]), Position: 1})
	v.checkVerdict(t, v.buildBlock(v.tip, v.buildCertificate(demanding, 0, v.listQuorum()...), demanding), "minimum")
}

func TestBatchIsNeverValidTwice(t *testing.T) {
	v := newTestVoter("maker")
	batch := v.buildBatch(v.Self.Cluster(), 0)
	first := v.buildBlock(v.tip, nil, batch)
	v.checkVerdict(t, first, "")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, batch, batch), "repeats")
	v.checkVerdict(t, v.buildBlock(first.Header, nil, batch), "repeats", first)
	v.commitBlock(first)
	for height := range uint64(ledger.BatchLifetimeBlocks + 3) {
		v.commitEmptyBlocksThrough(height)
		v.checkVerdict(t, v.buildBlock(v.tip, nil, batch), "repeats")
	}
}

func TestBatchAndVoteAreValidOnlyWithinTheirLifetime(t *testing.T) {
	v := newTestVoter("maker")
	v.commitEmptyBlocksThrough(ledger.BatchLifetimeBlocks)
	for baseHeight, expected := range map[uint64]string{0: outsideLifetime, 1: "", v.tip.Height: "", v.tip.Height + 1: outsideLifetime} {
		v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildBatch(v.Self.Cluster(), baseHeight)), expected)
	}
	batch := v.buildBatch(v.remote, v.tip.Height)
	for voteHeight, expected := range []string{lacksVotes, ""} {
		v.checkVerdict(t, v.buildBlock(v.tip, v.buildCertificate(batch, uint64(voteHeight), v.listQuorum()...), batch), expected)
	}
	v.committee.Genesis = v.tip
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildBatch(v.Self.Cluster(), v.tip.Height-1)), outsideLifetime)
}

func TestRecoveryBatchVoidsEarlierVotesOfItsOrigin(t *testing.T) {
	v := newTestVoter("maker")
	batch, signer := v.buildBatch(v.remote, 0), v.remote.Orderer(0)
	earlier, later := v.buildCertificate(batch, 0, v.listQuorum()...), v.buildCertificate(batch, 1, v.listQuorum()...)
	recovery := v.buildBlock(v.tip, nil, v.buildRecoveryBatch(signer, signer))
	v.checkVerdict(t, recovery, "")
	v.checkVerdict(t, v.buildBlock(recovery.Header, earlier, batch), lacksVotes, recovery)
	v.commitBlock(recovery)
	v.checkVerdict(t, v.buildBlock(v.tip, earlier, batch), lacksVotes)
	v.checkVerdict(t, v.buildBlock(v.tip, later, batch), "")
}

func TestOnlyItsOriginCanVoidVotes(t *testing.T) {
	v := newTestVoter("maker")
	origin := v.remote.Orderer(0)
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildRecoveryBatch(origin, v.remote.Orderer(1))), "invalid signature")
	replayed := slices.Concat(v.buildRecoveryBatch(origin, origin).Encoded, wire.Encode(&wire.Batch{CrossShard: true}))
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.parseBatch(replayed)), "canonically")
}

func TestFormat1BlockTakesNoNewSubmission(t *testing.T) {
	v := newTestVoter("maker")
	v.tip.FormatVersion = ledger.Format1.Encode()
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildBatch(v.Self.Cluster(), 0)), "format change")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildRecoveryBatch(v.Self, v.Self)), "")
}

func TestBatchLimitCoversHeldAndRemoteBatchesTogether(t *testing.T) {
	v := newTestVoter("maker")
	remote := v.buildBatch(v.remote, 0)
	certificate, batches := v.buildCertificate(remote, 0, v.listQuorum()...), []*ledger.Batch{remote}
	for range ledger.MaxBatchesPerBlock {
		batches = append(batches, v.buildBatch(v.Self.Cluster(), 0))
	}
	v.checkVerdict(t, v.buildBlock(v.tip, certificate, batches[:ledger.MaxBatchesPerBlock]...), "")
	v.checkVerdict(t, v.buildBlock(v.tip, certificate, batches...), "2049 batches")
}
