package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// buildReservingBatch returns a batch of submissionCount largest reservations, which v must verify.
func (v *testVoter) buildReservingBatch(submissionCount int) *ledger.Batch {
	cluster := v.Self.Cluster()
	envelope := &wire.Envelope{
		Collection: uint64(v.Collection.ID), Company: 1, Shard: uint32(cluster.Shard), TransactionCount: 1, ResultBytes: ledger.MaxReservedBytes,
	}
	for {
		fields := &wire.Batch{Origin: uint32(cluster.Orderer(2))}
		for range submissionCount {
			v.batchCount++
			fields.Submissions = append(fields.Submissions, ledgertest.BuildSubmission(v.Directory.Suite, envelope, v.batchCount, make([]byte, 64)))
		}
		if batch := v.parseBatch(wire.Encode(fields)); !mempool.IsExempt(v.Directory.Parameters, v.Self, &batch.BatchSummary) {
			return batch
		}
	}
}

func TestReservationsOfBatchAndSectionAreBounded(t *testing.T) {
	v := newTestVoter("maker")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.buildReservingBatch(4)), "reserves too many")
	var batches []*ledger.Batch
	for range 5 {
		batches = append(batches, v.buildReservingBatch(3))
	}
	v.checkVerdict(t, v.buildBlock(v.tip, nil, batches[:4]...), "")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, batches...), "reserves over")
}

func TestLeaderSelectsValidReservationsAndOtherOriginsBatches(t *testing.T) {
	v := newTestVoter("maker")
	v.leader = v.Self
	for range 8 {
		batch := v.buildReservingBatch(3)
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch)
	}
	v.ciphertextBytes = 64 << 10
	for range 4 {
		batch := v.buildBatch(v.Self.Cluster(), 0)
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch)
	}
	v.network.RunFor(100 * time.Millisecond)
	selected := v.SelectContent(v.tip, nil).Block.Batches
	if len(selected) != 8 {
		t.Errorf("the block has %d batches, expected four of each origin", len(selected))
	}
	v.checkVerdict(t, v.buildBlock(v.tip, nil, selected...), "")
}

func TestHeaderMustCountDeclaredSteps(t *testing.T) {
	v := newTestVoter("maker")
	envelope := &v.buildReservingBatch(1).Submissions[0].Envelope
	encoded := ledgertest.BuildSubmissionWithSteps(v.Directory.Suite, envelope, 1000, 1, make([]byte, 32))
	fields := &wire.Batch{
		Origin:     uint32(ledger.ClusterID{Company: ledger.CompanyID(envelope.Company), Shard: int(envelope.Shard)}.Orderer(0)),
		CrossShard: envelope.CrossShard, Submissions: [][]byte{encoded},
	}
	batch := require.Value(v.Directory.ParseBatch(v.Collection, ledger.EncodeBatch(fields, true)))
	v.checkVerdict(t, v.buildBlock(v.tip, nil, batch), "")
	stepBytes := batch.StepBytes
	batch.StepBytes = 0
	block := v.buildBlock(v.tip, nil, batch)
	batch.StepBytes = stepBytes
	v.checkVerdict(t, block, "does not count")
}
