package consensus_test

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// proposeToOneVoter sends a proposal to a voter whose check is deferred, and returns a counter of its notarize votes.
func proposeToOneVoter(t *testing.T, syncDelay time.Duration) (w *world, voter *testVoter, voteCount *int) {
	w, voteCount = newWorld(t, newFixture(1)), new(int)
	voter = w.getLeader(2)
	voter.verdict, voter.syncDelay = consensus.ErrDeferred, syncDelay
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if from.GetID() == voter.Self && message.GetVotes().GetKind() == kindNotarize {
			*voteCount++
		}
	}
	voter.HandleMessage(w.committee.GetLeader(1), w.buildProposal(w.buildBlock(1, w.getGenesis(), w.buildBatch(1)), nil))
	return w, voter, voteCount
}

func TestVoteWaitsForTheLaterOfSyncAndCheck(t *testing.T) {
	const syncDelay = 10 * time.Millisecond
	for _, checkDuration := range []time.Duration{syncDelay / 2, 2 * syncDelay} {
		w, voter, voteCount := proposeToOneVoter(t, syncDelay)
		proposedAt := w.GetElapsed()
		w.RunFor(checkDuration)
		voter.verdict = nil
		if *voteCount > 0 {
			t.Fatal("the vote was sent before the check had passed")
		}
		voter.Advance()
		w.RunUntil(time.Second, func() bool { return *voteCount > 0 })
		if elapsed, expected := w.GetElapsed()-proposedAt, max(syncDelay, checkDuration); elapsed.Round(time.Millisecond) != expected {
			t.Errorf("with a check of %v, the vote was sent after %v, expected %v", checkDuration, elapsed, expected)
		}
	}
}

func TestRestartsDoNotSendVoteWhoseCheckHadNotPassed(t *testing.T) {
	for _, verdict := range []error{consensus.ErrDeferred, errors.New("invalid content")} {
		w, voter, voteCount := proposeToOneVoter(t, time.Millisecond)
		voter.verdict = verdict
		voter.Advance()
		for range 2 {
			// A complaint writes the voting record again.
			voter.Complain()
			w.RunFor(time.Second)
			if voter.durableRecord.GetVotedHeight() != 1 {
				t.Fatalf("the voting record is %v, expected a vote at height 1", voter.durableRecord)
			}
			snapshot := consensus.Snapshot{Record: voter.durableRecord, Committed: w.getGenesis()}
			voter.Replica = consensus.NewReplica(voter.env, voter.Config, voter, voter, snapshot)
			voter.Start()
			w.RunFor(time.Second)
			if !voter.IsVoting() || *voteCount > 0 {
				t.Fatalf("after the verdict %q, IsVoting is %t and %d votes were sent", verdict, voter.IsVoting(), *voteCount)
			}
		}
	}
}
