package mempool_test

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (v *testVoter) buildForgedBatch(cluster ledger.ClusterID) *ledger.Batch {
	valid := v.buildBatch(cluster, 0)
	forged := bytes.Clone(valid.Submissions[0].Encoded)
	forged[len(forged)-1] ^= 1
	return v.parseBatch(wire.Encode(&wire.Batch{Origin: uint32(valid.Origin), Submissions: [][]byte{forged}}))
}

// findBatchFor returns a batch of orderer's cluster for which orderer's exemption equals isExempt.
func (v *testVoter) findBatchFor(orderer ledger.NodeID, isExempt, isForged bool) *ledger.Batch {
	for {
		batch := v.buildBatch(orderer.Cluster(), 0)
		if isForged {
			batch = v.buildForgedBatch(orderer.Cluster())
		}
		if mempool.IsExempt(v.Directory.Parameters, orderer, &batch.BatchSummary) == isExempt {
			return batch
		}
	}
}

func TestExactlyFOrderersOfEachClusterAreExempt(t *testing.T) {
	own, other := ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 2}
	for faultBound := range ledger.MaxFaultBound + 1 {
		parameters := ledger.Parameters{ShardCount: 1, OrdererFaults: faultBound}
		for _, origin := range parameters.ListOrderers(own) {
			exemptionCounts := map[ledger.NodeID]int{}
			for number := range 256 {
				summary := &ledger.BatchSummary{Origin: origin, Digest: ledger.ComputeBatchDigest([]byte{byte(number)})}
				for _, cluster := range []ledger.ClusterID{own, other} {
					exemptCount := 0
					for _, orderer := range parameters.ListOrderers(cluster) {
						if mempool.IsExempt(parameters, orderer, summary) {
							exemptCount++
							exemptionCounts[orderer]++
						}
					}
					if exemptCount != faultBound {
						t.Fatalf("%d orderers of %v are exempt, expected f=%d", exemptCount, cluster, faultBound)
					}
				}
			}
			if faultBound > 0 && (exemptionCounts[origin] > 0 || len(exemptionCounts) != 2*parameters.OrdererCount()-1) {
				t.Errorf("exemptions are %v, expected some for every orderer but the origin %s", exemptionCounts, origin)
			}
		}
	}
}

func TestExemptVoterAcceptsBlockWithoutVerifying(t *testing.T) {
	v := newTestVoter("maker")
	v.checkVerdict(t, v.buildBlock(v.tip, nil, v.findBatchFor(v.Self, true, true)), "")
	mixed := v.buildBlock(v.tip, nil, v.findBatchFor(v.Self, true, false), v.findBatchFor(v.Self, false, true))
	v.checkVerdict(t, mixed, "invalid signature")
}

func TestVoterWithoutExemptionRefusesPooledForgery(t *testing.T) {
	v := newTestVoter("maker")
	v.leader = v.Self.Cluster().Orderer(2)
	forged := v.findBatchFor(v.Self, false, true)
	v.receiveBatches(t, forged.Origin, wire.Fanout_FANOUT_TO_ALL, forged)
	v.checkVerdict(t, v.buildBlock(v.tip, nil, forged), "invalid signature")
}

func TestExemptLeaderProposesNoForgedBatch(t *testing.T) {
	for _, leadsLater := range []bool{false, true} {
		v := newTestVoter("maker")
		if leadsLater {
			v.leader = v.Self.Cluster().Orderer(2)
		}
		valid := v.findBatchFor(v.Self, true, false)
		v.receiveBatches(t, valid.Origin, wire.Fanout_FANOUT_TO_ALL, v.findBatchFor(v.Self, true, true), valid)
		if leadsLater {
			v.leader = v.Self
			v.HandleNewLeader()
		}
		v.network.RunFor(v.GetLeaderTimeout() / 10)
		if batches := v.SelectContent(v.tip, nil).Block.Batches; len(batches) != 1 || batches[0].Digest != valid.Digest {
			t.Errorf("leadsLater=%t: the proposal has %d batches, expected only the valid one", leadsLater, len(batches))
		}
	}
}

func TestExemptVoterComplainsOnlyAboutValidBatch(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		v := newTestVoter("maker")
		v.leader = v.Self.Cluster().Orderer(2)
		v.network.AddHost(v.leader, new(simnet.Script).Build)
		batch := v.findBatchFor(v.Self, true, isForged)
		v.receiveBatches(t, batch.Origin, wire.Fanout_FANOUT_TO_ALL, batch)
		if v.FindBatch(batch.Digest) == nil || v.HasOrderableBatch() {
			t.Fatal("the voter does not hold the batch, or has verified it without need")
		}
		v.network.RunFor(3 * v.GetLeaderTimeout())
		if (v.complaintCount == 0) != isForged {
			t.Errorf("%d complaints about an unordered batch with isForged=%t", v.complaintCount, isForged)
		}
	}
}

func TestForgedBatchDoesNotDeleteBatchWithExemptVote(t *testing.T) {
	v := newTestVoter("maker")
	self := v.remote.Orderer(0)
	var script simnet.Script
	v.network.AddHost(self, script.Build)
	voteCount := 0
	env := &interceptingEnv{Env: script.Env, isHoldingJobs: true, onSend: func(message *wire.Message) {
		voteCount += len(message.GetAvailability().GetSummaries())
	}}
	log := deletionRecordingLog{durableLog{v}, map[ledger.Hash]bool{}}
	follower := v.newMempool(env, self, log, mempool.Snapshot{})
	exempt, forged := v.findBatchFor(self, true, false), v.findBatchFor(self, false, true)
	for _, batch := range []*ledger.Batch{exempt, forged} {
		require.NoError(t, follower.HandleMessage(batch.Origin, buildOffer(0, batch)))
		v.network.RunFor(time.Second)
		env.isHoldingJobs = false
	}
	if voteCount != 1 || log.isDeleted[exempt.Digest] || !log.isDeleted[forged.Digest] {
		t.Errorf("%d votes and %d deletions, expected one vote and the deletion of the forged batch", voteCount, len(log.isDeleted))
	}
}
