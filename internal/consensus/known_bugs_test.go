package consensus_test

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The leader shows a notarization only to the voter, whose finalize vote reaches nobody else.
// The answers to the restarted voter are then those of a run in which it never saw the notarization.
func TestKnownBugVoterOnOldDiskReportsBelowItsFinalizeVote(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, voter := w.committee.GetLeader(1), w.getLeader(3)
	w.commitBatch(w.voters[leader], w.buildBatch(1))
	w.waitUntilQuiescent()
	oldRecord, rounds := voter.durableRecord, w.recordVotes(voter.Self)
	w.OnDeliver = func(_, _ *simnet.Host, _ *wire.Message) bool { return false }
	block := w.buildBlock(1, voter.committed[0].Header)
	voter.HandleMessage(leader, w.buildProposal(block, nil))
	voter.HandleMessage(leader, wrapVotes(w.certifyBlock(kindNotarize, block)))
	if w.RunFor(time.Second); len(*rounds) == 0 {
		t.Fatal("the voter did not vote to finalize the block")
	}
	voter = w.restartVoter(voter.Self, oldRecord)
	var violation error
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if report := message.GetTermStart().GetReport(); report != nil && from.GetID() == voter.Self && report.NotarizedHeight < 2 {
			violation = errors.New("the voter reported a round below one that it voted to finalize")
		}
		return true
	}
	w.RunUntil(time.Minute, voter.IsVoting)
	for _, id := range w.committee.Voters {
		w.voters[id].Complain()
	}
	w.RunFor(time.Second)
	require.ExpectFailure(t, violation)
}

func TestKnownBugVoterOnProvisionedDiskVotesTwiceForFirstBlock(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, voter := w.committee.GetLeader(1), w.getLeader(3)
	voter.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis()), nil))
	w.RunFor(time.Second)
	voter = w.restartVoter(voter.Self, &wire.VotingRecord{Term: 1})
	rounds := w.recordVotes(voter.Self)
	voter.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis(), w.buildBatch(1)), nil))
	var violation error
	if w.RunFor(time.Second); len(*rounds) > 0 {
		violation = errors.New("the voter voted for two blocks of the first round")
	}
	require.ExpectFailure(t, violation)
}
