package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (v *testVoter) buildBatchWithSteps(cluster ledger.ClusterID, hasPrefix bool) *ledger.Batch {
	envelope := &v.buildBatch(cluster, 0).Submissions[0].Envelope
	encoded := ledgertest.BuildSubmissionWithSteps(v.Directory.Suite, envelope, 1000, v.batchCount, make([]byte, 32))
	return v.parseBatch(ledger.EncodeBatch(&wire.Batch{Origin: uint32(cluster.Orderer(1)), Submissions: [][]byte{encoded}}, hasPrefix))
}

func TestBatchWithoutStepsPrefixIsNotOrdered(t *testing.T) {
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		for _, hasPrefix := range []bool{true, false} {
			v := newTestVoter("maker")
			v.tip.FormatVersion = format.Encode()
			batch := v.buildBatchWithSteps(v.leader.Cluster(), hasPrefix)
			v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_UNSPECIFIED, batch)
			if isSelected := v.SelectContent(v.tip, nil).Sections != nil; isSelected != hasPrefix {
				t.Errorf("with the prefix: %t, the leader selects the batch: %t", hasPrefix, isSelected)
			}

			block := v.buildBlock(v.tip, nil, batch)
			if !hasPrefix && format >= ledger.Format4 {
				v.checkVerdict(t, block, "does not count its declared steps")
				continue
			}
			v.checkVerdict(t, block, "")
			if v.commitBlock(block); (v.complaintCount == 0) != hasPrefix {
				t.Errorf("with the prefix: %t, the voter has made %d complaints", hasPrefix, v.complaintCount)
			}
		}
	})
}

func TestRemoteBatchWithoutStepsPrefixGetsNoAvailabilityVote(t *testing.T) {
	for _, hasPrefix := range []bool{true, false} {
		v, script, hasVote := newTestVoter("maker"), &simnet.Script{}, false
		v.network.AddHost(v.remote.Orderer(0), script.Build)
		env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) { hasVote = hasVote || message.GetAvailability() != nil }}
		follower, batch := v.newMempool(env, v.remote.Orderer(0), durableLog{v}, mempool.Snapshot{}), v.buildBatchWithSteps(v.remote, hasPrefix)
		follower.Start()
		require.NoError(t, follower.HandleMessage(batch.Origin, buildOffer(0, batch)))
		if v.network.RunFor(time.Second); hasVote != hasPrefix {
			t.Errorf("with the prefix: %t, the batch has a vote: %t", hasPrefix, hasVote)
		}
	}
}
