package consensus_test

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestKnownBugVoterOnOldDiskVotesTwice(t *testing.T) {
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
	var violation error
	if string(voter.record.GetVotedHash()) == string(second.Header.Hash[:]) {
		violation = errors.New("the voter voted for two blocks of one round")
	}
	require.ExpectFailure(t, violation)
}

func TestKnownBugFalseRecoveryBatchesKeepEndingTerms(t *testing.T) {
	w := newWorld(t, newFixture(1))
	faulty, violation := w.getLeader(1), errors.New("a voter with an intact disk ended 10 terms in 5 minutes")
	for range 10 {
		if term := faulty.GetTerm(); w.orderRecoveryBatch(faulty) == term {
			violation = nil
		}
		w.RunFor(30 * time.Second)
	}
	require.ExpectFailure(t, violation)
}
