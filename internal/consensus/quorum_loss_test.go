package consensus_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestVotersRecoverOnlyIfEveryQuorumHasWitness(t *testing.T) {
	for name, test := range map[string]struct {
		clusterCount, lostCount, salvagedCount, stoppedCount int
		isRecoverable                                        bool
	}{
		"two of four":                  {1, 2, 0, 0, true},
		"two, and a stopped witness":   {1, 2, 0, 1, false},
		"three of four":                {1, 3, 0, 0, false},
		"three, of which one salvaged": {1, 3, 1, 0, true},
		"one of two clusters":          {2, 4, 0, 0, true},
		"seven of eight":               {2, 7, 0, 0, false},
		"six of sixteen":               {4, 6, 0, 0, true},
		"two of four clusters":         {4, 8, 0, 0, true},
		"three of four clusters":       {4, 12, 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newFixture(test.clusterCount))
			w.commitBatch(w.getLeader(1), w.buildBatch(1))
			expectedHash, lost := w.getLeader(1).committed[0].Header.Hash, w.committee.Voters[:test.lostCount]
			for _, id := range w.committee.Voters[:test.lostCount+test.stoppedCount] {
				w.FindHost(id).Crash()
			}
			for index, id := range lost {
				var record *wire.VotingRecord
				if index < test.salvagedCount {
					record = w.voters[id].durableRecord
					record.Recovering, record.Salvaged = true, true
				}
				w.restartVoter(id, record)
			}
			w.RunFor(20 * time.Second)
			var votingCount int
			for _, id := range lost {
				if v := w.voters[id]; v.IsVoting() {
					if votingCount++; len(v.committed) < 2 || v.committed[0].Header.Hash != expectedHash {
						t.Errorf("%s has %d blocks, expected the earlier block and a new one", id, len(v.committed))
					}
				} else if !v.IsRecovering() {
					t.Errorf("%s has ended its recovery, but does not vote", id)
				}
			}
			if (votingCount > 0) != test.isRecoverable {
				t.Errorf("%d voters have recovered, and isRecoverable is %t", votingCount, test.isRecoverable)
			}
		})
	}
}

// The forgotten finalize votes reach a witness after its first answer, and it commits their block alone.
func TestRecoveryFromWitnessesCoversLateFinalization(t *testing.T) {
	w := newWorld(t, newFixture(1))
	leader, holder := w.committee.GetLeader(1), w.getLeader(4)
	block := w.buildBlock(1, w.getGenesis(), w.buildBatch(1))
	holder.HandleMessage(leader, w.buildProposal(block, nil))
	w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool { return message.GetVotes() == nil }
	lost := []*testVoter{w.restartVoter(leader, nil), w.restartVoter(w.committee.GetLeader(3), nil)}

	w.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != holder.Self }
	holder.HandleMessage(leader, wrapVotes(w.certifyBlock(kindFinalize, block)))
	w.RunFor(10 * time.Second)
	if !lost[0].IsRecovering() || !lost[1].IsRecovering() {
		t.Fatal("a voter has recovered without the witness's answer from the next term")
	}
	w.OnDeliver = nil
	w.RunFor(10 * time.Second)
	for _, v := range lost {
		if len(v.committed) < 2 || v.committed[0].Header.Hash != block.Header.Hash {
			t.Errorf("%s has %d blocks, expected the finalized block and a new one", v.Self, len(v.committed))
		}
	}
}

func TestFalseClaimOfLostQuorumEndsNoTerm(t *testing.T) {
	w := newWorld(t, newFixture(1))
	faulty := w.committee.GetLeader(3)
	status := &wire.Status{Term: 1, Request: 2, Recovering: true, RejoinTerm: 2}
	for _, term := range []uint64{1, 2, 4} {
		w.getLeader(term).HandleMessage(faulty, &wire.Message{Body: &wire.Message_Status{Status: status}})
	}
	if w.RunFor(10 * time.Second); w.getLeader(1).GetTerm() != 1 {
		t.Error("one voter's claim has ended the term")
	}
}

// Two voters of one of four members keep asking for a later term, and offer no recovery batch.
func TestFalseClaimsOfOneMemberEndOnlyIdleTerms(t *testing.T) {
	w := newWorld(t, newFixture(4))
	leader, status := w.getLeader(1), &wire.Status{Term: 1, Request: 2, Recovering: true, RejoinTerm: 1000}
	faulty := w.committee.Voters[:2]
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		return message.GetStatus() == nil || !slices.Contains(faulty, from.GetID())
	}
	claimForOneSecond := func() {
		for range 10 {
			for _, id := range w.committee.Voters[len(faulty):] {
				for _, from := range faulty {
					w.voters[id].HandleMessage(from, &wire.Message{Body: &wire.Message_Status{Status: status}})
				}
			}
			w.RunFor(100 * time.Millisecond)
		}
	}
	for index := range 10 {
		w.commitBatch(leader, w.buildBatch(1+index))
		claimForOneSecond()
	}
	if leader.GetTerm() != 1 {
		t.Fatal("the claims have ended a term that commits")
	}
	for range 20 {
		claimForOneSecond()
	}
	if endedCount := int(leader.GetTerm() - 1); endedCount == 0 || endedCount > 5 || len(leader.committed) != 10+endedCount {
		t.Errorf("%d terms ended in 20 s with %d blocks, expected 1 to 5 with one block each", endedCount, len(leader.committed)-10)
	}
}
