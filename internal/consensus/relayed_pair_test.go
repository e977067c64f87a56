package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// newBusyPair returns two members. The voters with a bit in busyVoters find the block interval long.
func newBusyPair(t *testing.T, busyVoters int) *world {
	w := newWorld(t, newFixture(2))
	for index, id := range w.committee.Voters {
		w.voters[id].GetBlockInterval = func() time.Duration { return time.Duration(busyVoters>>index&1) * time.Second }
	}
	return w
}

func TestBusyPairSendsVotesOnlyToRelays(t *testing.T) {
	for busyVoters, expected := range map[int]int{0: 112, 0xff: 40} {
		w, voteCount := newBusyPair(t, busyVoters), 0
		w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			if message.GetVotes() != nil {
				voteCount++
			}
		}
		// A voter that already has the certificate may omit its vote.
		if w.commitBatch(w.getLeader(1), w.buildBatch(1)); voteCount > expected || voteCount < expected*3/4 {
			t.Errorf("with busy voters %08b, a block took %d messages with votes, expected %d", busyVoters, voteCount, expected)
		}
	}
}

func TestPairNeedsNoTimeoutWhenVotersDisagreeOnRelays(t *testing.T) {
	for busyVoters := range 1 << 8 {
		w := newBusyPair(t, busyVoters)
		for index := range 3 {
			if latency := w.commitBatch(w.getLeader(1), w.buildBatch(1+index)); latency > 30*time.Millisecond {
				t.Fatalf("with busy voters %08b, commit %d took %v, expected no timeout", busyVoters, index, latency)
			}
		}
	}
}

func TestBusyPairReplacesSilentRelay(t *testing.T) {
	w := newBusyPair(t, 0xff)
	leader := w.getLeader(1)
	relay := w.committee.GetLeader(2).Cluster().Orderer(leader.Self.Index())
	w.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool { return from.GetID() != relay }
	w.commitBatch(leader, w.buildBatch(1))
	if latency := w.commitBatch(leader, w.buildBatch(2)); latency > 30*time.Millisecond || leader.GetTerm() != 1 {
		t.Errorf("the second commit took %v in term %d, expected no timeout in term 1", latency, leader.GetTerm())
	}
}
