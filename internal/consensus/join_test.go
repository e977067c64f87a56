package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// crashVoter also stops a host that restartVoter has added, which FindHost does not return.
func (w *world) crashVoter(id ledger.NodeID) {
	for _, host := range w.ListHosts() {
		if host.GetID() == id {
			host.Crash()
		}
	}
}

// restartVoter replaces a voter with one that starts from record and holds no block.
func (w *world) restartVoter(id ledger.NodeID, record *wire.VotingRecord) *testVoter {
	return w.restartFromSnapshot(id, consensus.Snapshot{Record: record})
}

func (w *world) restartFromSnapshot(id ledger.NodeID, snapshot consensus.Snapshot) *testVoter {
	w.crashVoter(id)
	w.AddHost(id, func(env node.Env) (node.Machine, error) {
		w.voters[id] = w.newVoter(env, id, snapshot)
		return w.voters[id], nil
	})
	w.RunFor(time.Second)
	return w.voters[id]
}

// orderRecoveryBatch has the current leader order a recovery batch of v, and returns the term afterwards.
func (w *world) orderRecoveryBatch(v *testVoter) uint64 {
	w.commitBatch(w.getLeader(v.GetTerm()), require.Value(w.directory.ParseBatch(w.collection, v.BuildRecoveryBatch())))
	w.RunFor(100 * time.Millisecond)
	return v.GetTerm()
}

func TestRecoveryBatchesEndFourTermsAndThenOneInThirtySeconds(t *testing.T) {
	w := newWorld(t, newFixture(1))
	for index, step := range []struct {
		pause        time.Duration
		expectedTerm uint64
	}{
		{0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 5},
		{28 * time.Second, 5}, {2 * time.Second, 6}, {0, 6},
		{time.Hour, 7}, {0, 8}, {0, 9}, {0, 10}, {0, 10},
	} {
		w.RunFor(step.pause)
		if term := w.orderRecoveryBatch(w.getLeader(w.getLeader(1).GetTerm())); term != step.expectedTerm {
			t.Fatalf("term is %d after recovery batch %d, expected %d", term, index, step.expectedTerm)
		}
	}
}

func TestFalseRecoveryBatchesStopEndingTerms(t *testing.T) {
	w := newWorld(t, newFixture(1))
	faulty := w.getLeader(1)
	for range 10 {
		w.orderRecoveryBatch(faulty)
		w.RunFor(time.Hour)
	}
	if term := faulty.GetTerm(); term != 5 {
		t.Errorf("one orderer ended %d terms, expected 4", term-1)
	}
}

func TestRecoveryEndsWithoutNewTerm(t *testing.T) {
	w := newWorld(t, newFixture(1))
	id := w.committee.GetLeader(3)
	for range 4 {
		w.orderRecoveryBatch(w.voters[id])
	}
	const term = 5
	rounds := w.recordVotes(id)
	w.FindHost(id).Crash()
	w.voters[id].durableRecord = nil
	host := w.AddHost(id, func(env node.Env) (node.Machine, error) {
		w.voters[id] = w.newVoter(env, id, consensus.Snapshot{Record: w.voters[id].durableRecord})
		return w.voters[id], nil
	})
	w.RunFor(time.Second)
	w.orderRecoveryBatch(w.voters[id])
	if w.RunFor(10 * time.Second); !w.voters[id].IsVoting() || w.voters[id].GetTerm() != term {
		t.Fatalf("the voter waits for %q in term %d", w.voters[id].DescribeWait(), w.voters[id].GetTerm())
	}
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			host.Crash()
			host.Restart()
			w.RunFor(time.Second)
		}
		for size := range 4 {
			w.commitBatch(w.getLeader(term), w.buildBatch(size+1))
		}
	}
	if len(*rounds) > 0 {
		t.Fatalf("the voter voted in %v, expected no vote in the term of its recovery batch", *rounds)
	}
	w.FindHost(w.committee.GetLeader(term)).Crash()
	for offset := range uint64(3) {
		w.getLeader(term + 1 + offset).Complain()
	}
	if w.RunFor(time.Second); len(*rounds) == 0 {
		t.Error("the voter does not vote in the next term")
	}
}

func TestVoterWithoutRecordSignsNothingUntilTermAfterRecoveryBatch(t *testing.T) {
	w := newWorld(t, newFixture(1))
	id, signatureCount := w.committee.GetLeader(3), 0
	w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		for _, signature := range message.GetVotes().GetSignatures() {
			if ledger.NodeID(signature.Signer) == id {
				if signatureCount++; message.GetVotes().Term == 1 {
					t.Fatalf("the recovering voter signed %s in term 1", message.GetVotes().Kind)
				}
			}
		}
	}
	v := w.restartVoter(id, nil)
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	// Without the complaints, the term outlasts the recovery batch.
	w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.GetVotes().GetKind() != kindComplain
	}
	w.orderRecoveryBatch(v)
	w.commitBatch(w.getLeader(1), w.buildBatch(2))
	w.OnDeliver = nil
	if term := w.orderRecoveryBatch(v); term != 2 || !v.IsVoting() || signatureCount == 0 {
		t.Errorf("term %d and %d signatures, expected votes in term 2", term, signatureCount)
	}
}

func TestRestartedVoterDoesNotVoteTwiceInRound(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, v := w.committee.GetLeader(1), w.getLeader(3)
	first, second := w.buildBlock(1, w.getGenesis()), w.buildBlock(1, w.getGenesis(), w.buildBatch(1))
	v.HandleMessage(leader, w.buildProposal(first, nil))
	w.RunFor(time.Second)
	v = w.restartVoter(v.Self, v.durableRecord)
	v.HandleMessage(leader, w.buildProposal(second, nil))
	if !v.IsVoting() || ledger.Hash(v.record.VotedHash) != first.Header.Hash {
		t.Error("the restarted voter has not joined, or has voted for a second block")
	}
}

// After a power loss only one voter's disk has the finalization of block 1, and no disk has its commit.
// That voter commits the block, so a voter that counts its answer must commit it too.
func TestCatchUpReachesBlockThatSourceCommittedFromRestoredFinalization(t *testing.T) {
	f := newFixture(1)
	block := f.buildBlock(1, f.getGenesis())
	notarization, finalization := f.certifyBlock(kindNotarize, block), f.certifyBlock(kindFinalize, block)
	for name, source := range map[string]struct{ recordCertificate, blockCertificate *wire.Votes }{
		"finalization in the voting record": {finalization, notarization},
		"finalization of a saved block":     {notarization, finalization},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, f)
			ids := w.committee.Voters
			for _, id := range ids {
				w.FindHost(id).Crash()
			}
			// Without votes, the committee cannot finalize the block again.
			w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool { return message.GetVotes() == nil }
			startVoter := func(id ledger.NodeID, recordCertificate, blockCertificate *wire.Votes) {
				w.AddHost(id, func(env node.Env) (node.Machine, error) {
					w.voters[id] = w.newVoter(env, id, consensus.Snapshot{
						Record: &wire.VotingRecord{Term: consensus.FirstTerm, Notarization: recordCertificate},
						Blocks: []*consensus.Block{{Header: block.Header, Certificate: blockCertificate}},
					})
					return w.voters[id], nil
				})
			}
			// The fourth voter stays down, so every quorum includes the first.
			startVoter(ids[0], source.recordCertificate, source.blockCertificate)
			startVoter(ids[1], notarization, notarization)
			startVoter(ids[2], notarization, notarization)
			w.RunFor(time.Second)
			for _, id := range ids[:3] {
				if v := w.voters[id]; !v.IsCaughtUp() || v.GetCatchUpHeight() != 1 {
					t.Errorf("%s: IsCaughtUp is %t at height %d, expected true at height 1", id, v.IsCaughtUp(), v.GetCatchUpHeight())
				}
			}
		})
	}
}
