package mempool_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Block 1 gives the origin's cluster the seat, and block 2 returns it. A faulty origin gets votes
// at height 0 for a batch with base height 2, and those votes are still valid in block 3.
func TestVotedBatchOfLaterEpochSurvivesSeatChanges(t *testing.T) {
	v := newTestVoter("maker")
	self, origin, firstSeat := v.remote.Orderer(0), v.remote.Orderer(1), v.leader.Cluster()
	current, future := v.buildBatch(v.remote, 0), v.buildBatch(v.remote, 2)

	var script simnet.Script
	v.network.AddHost(self, script.Build)
	votedBatchCount := 0
	env := &interceptingEnv{Env: script.Env, onSend: func(message *wire.Message) {
		votedBatchCount += len(message.GetAvailability().GetSummaries())
	}}
	log := deletionRecordingLog{durableLog{v}, map[ledger.Hash]bool{}}
	signer := v.newMempool(env, self, log, mempool.Snapshot{})
	offer := buildOffer(0, current, future)
	offer.GetBatches().Overdue = false
	require.NoError(t, signer.HandleMessage(origin, offer))
	v.network.RunFor(time.Second)
	if votedBatchCount != 2 {
		t.Fatalf("votes cover %d batches, expected 2", votedBatchCount)
	}

	moveSeat := func(seat ledger.ClusterID) {
		block := v.buildBlock(v.tip, nil)
		v.committee = consensus.NewCommittee(v.Directory.Parameters, &ledger.Collection{FirstSeats: []*ledger.Seat{{Cluster: seat}}})
		v.committee.Genesis, v.leader, v.tip = block.Header, seat.Orderer(2), block.Header
		signer.NoteCommitted(block)
	}
	moveSeat(v.remote)
	signer.SetReplica(v)
	signer.HandleNewLeader()
	v.network.RunFor(time.Second)
	if votedBatchCount != 2 {
		t.Errorf("votes cover %d batches after the cluster got the seat, expected 2", votedBatchCount)
	}
	moveSeat(firstSeat)
	signer.RemoveReplica()

	block := v.buildBlock(v.tip, v.buildCertificate(future, 0, v.listQuorum()...), future)
	v.checkVerdict(t, block, "")
	if !log.isDeleted[current.Digest] {
		t.Error("the batch of the ended epoch was not deleted")
	}
	isResolved := false
	signer.ResolveSection(block.Header, ledger.PartialSection{Digests: []ledger.Hash{future.Digest}, Batches: []*ledger.Batch{nil}}, func([]*ledger.Batch) { isResolved = true })
	if isDeleted := log.isDeleted[future.Digest]; isDeleted || !isResolved {
		t.Errorf("certified batch: deleted=%t resolved=%t, expected deleted=false resolved=true", isDeleted, isResolved)
	}
}
