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
	require.ExpectFailure(t, violation, "the voter reported a round below one that it voted to finalize")
}

func checkNotVoting(v *testVoter) error {
	if v.IsVoting() {
		return errors.New("the voter votes on a copy from before its last start")
	}
	return nil
}

// Only the stopped voter and the two lost disks have witnessed the starts after the copies.
func TestKnownBugTwoOldCopiesFormQuorumWithReturningVoter(t *testing.T) {
	w := newWorld(t, newFixture(1))
	ids := w.committee.Voters
	copies := []*wire.VotingRecord{w.voters[ids[2]].durableRecord, w.voters[ids[3]].durableRecord}
	restartOnCopies := func() {
		w.crashVoter(ids[3])
		w.restartVoter(ids[2], copies[0])
		w.restartVoter(ids[3], copies[1])
	}
	w.crashVoter(ids[0])
	restartOnCopies()
	w.crashVoter(ids[1])
	restartOnCopies()
	w.restartVoter(ids[0], w.voters[ids[0]].durableRecord)
	require.ExpectFailure(t, checkNotVoting(w.voters[ids[2]]), "the voter votes on a copy from before its last start")
}
