package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The restarted voter needs the witness for a quorum, and has stored a later incarnation of it than its answers have.
func TestAnswerFromSupersededDiskCompletesNoQuorum(t *testing.T) {
	w := newWorld(t, newFixture(1))
	witness, v := w.getLeader(4), w.getLeader(3)
	superseded := witness.findIncarnation(witness.Self)
	w.restartVoter(witness.Self, witness.durableRecord)
	w.RunFor(time.Second)
	w.crashVoter(w.committee.GetLeader(2))
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if status := message.GetStatus(); from.GetID() == witness.Self && len(status.GetIncarnations()) > 0 {
			status.Incarnations = append(consensus.IncarnationList(status.Incarnations).DropOrderer(witness.Self), superseded)
		}
		return true
	}
	if v = w.restartVoter(v.Self, v.durableRecord); w.RunUntil(10*time.Second, v.IsCaughtUp) || v.IsVoting() {
		t.Fatal("the voter counts the answer of a superseded disk")
	}
	if w.OnDeliver = nil; !w.RunUntil(time.Minute, v.IsVoting) {
		t.Errorf("the voter waits for %s", v.DescribeWait())
	}
}

// Two voters have lost their records, so each needs a sufficient answer from both witnesses.
func TestRecoveryIgnoresInsufficientAnswer(t *testing.T) {
	for name, changeAnswer := range map[string]func(*wire.Status){
		"answer to another start": func(status *wire.Status) { status.AnswerTo++ },
		"unsynced rejoin term":    func(status *wire.Status) { status.SyncedTerm = 1 },
		"unknown notarization":    func(status *wire.Status) { status.NotarizedHeight++ },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newFixture(1))
			w.commitBatch(w.getLeader(1), w.buildBatch(1))
			w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				if status := message.GetStatus(); from.GetID() == w.committee.GetLeader(1) && status.GetAnswerTo() > 1 {
					changeAnswer(status)
				}
				return true
			}
			w.crashVoter(w.committee.GetLeader(4))
			first, second := w.restartVoter(w.committee.GetLeader(3), nil), w.restartVoter(w.committee.GetLeader(4), nil)
			if w.RunFor(20 * time.Second); !first.IsRecovering() || !second.IsRecovering() {
				t.Fatal("a voter has recovered with the witness's insufficient answer")
			}
			if w.OnDeliver = nil; !w.RunUntil(time.Minute, func() bool { return first.IsVoting() && second.IsVoting() }) {
				t.Errorf("the voters wait for %q and %q", first.DescribeWait(), second.DescribeWait())
			}
		})
	}
}
