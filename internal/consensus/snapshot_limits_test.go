package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// These tests assert both sides of a limit of the fault model: an orderer detects copied files, but not a snapshot of its volume.

func runForSnapshotAndCopy(t *testing.T, run func(t *testing.T, isCopied bool)) {
	t.Run("volume snapshot", func(t *testing.T) { run(t, false) })
	t.Run("copied files", func(t *testing.T) { run(t, true) })
}

func TestOnlyVolumeSnapshotFromLastRunCountsAgainstFaultBound(t *testing.T) {
	runForSnapshotAndCopy(t, testReportAfterForgottenFinalizeVote)
}

func TestOnlyVolumeSnapshotsFormQuorumWithReturningVoter(t *testing.T) {
	runForSnapshotAndCopy(t, testTwoOldDisksWithReturningVoter)
}

// The leader shows a notarization only to the voter, whose finalize vote reaches nobody else.
// The answers to the restarted voter are then those of a run in which it never saw the notarization.
func testReportAfterForgottenFinalizeVote(t *testing.T, isCopied bool) {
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
	oldRecord.Copied = isCopied
	voter = w.restartVoter(voter.Self, oldRecord)
	hasFalseReport := false
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if report := message.GetTermStart().GetReport(); report != nil && from.GetID() == voter.Self && report.NotarizedHeight < 2 {
			hasFalseReport = true
		}
		return true
	}
	w.RunUntil(time.Minute, voter.IsVoting)
	for _, id := range w.committee.Voters {
		w.voters[id].Complain()
	}
	w.RunFor(time.Second)
	if hasFalseReport == isCopied {
		t.Errorf("hasFalseReport is %t, expected %t", hasFalseReport, !isCopied)
	}
}

// Only the stopped voter and the two lost disks have witnessed the starts after the copies.
func testTwoOldDisksWithReturningVoter(t *testing.T, isCopied bool) {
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
	copies[0].Copied, copies[1].Copied = isCopied, isCopied
	restartOnCopies()
	w.restartVoter(ids[0], w.voters[ids[0]].durableRecord)
	w.RunFor(20 * time.Second)
	if isVoting := w.voters[ids[2]].IsVoting(); isVoting == isCopied {
		t.Errorf("isVoting is %t on a disk from before the voter's last start, expected %t", isVoting, !isCopied)
	}
}
