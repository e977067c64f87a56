package consensus_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// recordVotes collects the rounds of the notarize and finalize votes that voter sends from now on.
func (w *world) recordVotes(voter ledger.NodeID) *[]consensus.Round {
	rounds := &[]consensus.Round{}
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if votes := message.GetVotes(); from.GetID() == voter && len(votes.GetSignatures()) == 1 && votes.Kind != kindComplain {
			*rounds = append(*rounds, consensus.Round{Term: votes.Term, Height: votes.Height})
		}
	}
	return rounds
}

func TestVoterOnOldDiskDoesNotVoteTwice(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, voter := w.committee.GetLeader(1), w.getLeader(3)
	voter.Complain()
	w.RunFor(time.Second)
	oldRecord := voter.durableRecord
	first, second := w.buildBlock(1, w.getGenesis()), w.buildBlock(1, w.getGenesis(), w.buildBatch(1))
	voter.HandleMessage(leader, w.buildProposal(first, nil))
	w.RunFor(time.Second)
	if ledger.Hash(voter.durableRecord.VotedHash) != first.Header.Hash {
		t.Fatal("the voter did not vote for the first block")
	}
	voter = w.restartVoter(voter.Self, oldRecord)
	voter.HandleMessage(leader, w.buildProposal(second, nil))
	if !voter.IsVoting() || string(voter.record.GetVotedHash()) == string(second.Header.Hash[:]) {
		t.Error("the voter has not joined, or has voted for two blocks of one round")
	}
}

// With block 1 known, a faulty leader may have notarized block 2 in private, and obtained a vote for block 3.
func TestVoterOnOldDiskAbstainsForTwoHeights(t *testing.T) {
	w := newWorld(t, newFixture(1))
	oldRecord := w.getLeader(3).durableRecord
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	voter := w.restartVoter(w.committee.GetLeader(3), oldRecord)
	rounds := w.recordVotes(voter.Self)
	for height := uint64(2); height <= 4; height++ {
		w.commitBatch(w.getLeader(1), w.buildBatch(int(height)))
		if hasVoted := voter.record.GetVotedHeight() == height; hasVoted != (height == 4) || voter.GetTerm() != 1 {
			t.Fatalf("hasVoted is %t at height %d in term %d, after votes in %v", hasVoted, height, voter.GetTerm(), *rounds)
		}
	}
}

func TestRestartDuringOutageCostsOneTerm(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader := w.getLeader(1)
	w.commitBatch(leader, w.buildBatch(1))
	w.FindHost(w.committee.GetLeader(4)).Crash()
	for _, v := range []*testVoter{w.getLeader(2), w.getLeader(3)} {
		w.restartVoter(v.Self, v.durableRecord).received = w.buildBatch(2)
	}
	leader.pending = []*ledger.Batch{w.buildBatch(2)}
	leader.Advance()
	if w.RunFor(100 * time.Millisecond); len(leader.committed) != 2 || leader.GetTerm() != 2 {
		t.Errorf("%d blocks in term %d, expected 2 in term 2 before any timeout", len(leader.committed), leader.GetTerm())
	}
}

// Version 0.1.0 wrote no VotingRecord.Voter.
func TestVoterDoesNotRepeatVoteOfPeersRecord(t *testing.T) {
	for _, namesVoter := range []bool{true, false} {
		w := newWorld(t, newFixture(1))
		leader, peer, voter := w.committee.GetLeader(1), w.getLeader(2), w.getLeader(3)
		voter.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis()), nil))
		peer.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis(), w.buildBatch(1)), nil))
		w.RunFor(time.Second)
		record, rounds := proto.CloneOf(peer.durableRecord), w.recordVotes(voter.Self)
		if !namesVoter {
			record.Voter = 0
		}
		voter = w.restartVoter(voter.Self, record)
		if slices.Contains(*rounds, consensus.Round{Term: 1, Height: 1}) || voter.IsRecovering() != namesVoter {
			t.Errorf("namesVoter is %t: votes in %v, and IsRecovering is %t", namesVoter, *rounds, voter.IsRecovering())
		}
	}
}
