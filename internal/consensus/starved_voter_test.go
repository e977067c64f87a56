package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// starve gives a voter a lateness of one second, and the timeout extension that follows from it.
func (v *testVoter) starve() {
	v.GetPeakLateness = func() time.Duration { return time.Second }
	v.timeoutExtension = 2 * time.Second
}

func TestStarvedVoterIgnoresComplaintsOnlyWhileQuorumNeedsIt(t *testing.T) {
	// Each orderer is named by the term that it leads. The odd terms are of one cluster, and the even ones of the other.
	for name, test := range map[string]struct {
		starved      uint64
		crashed      []uint64
		complainers  []uint64
		expectedJoin bool
	}{
		"a peer is down":             {2, []uint64{4}, []uint64{6, 8}, false},
		"no peer is down":            {2, nil, []uint64{6, 8}, true},
		"another cluster's is down":  {2, []uint64{3}, []uint64{6, 8}, true},
		"the leader is down as well": {2, []uint64{1, 4}, []uint64{6, 8}, true},
		"the starved voter leads":    {1, []uint64{3}, []uint64{5, 7}, true},
	} {
		w := newWorld(t, newFixture(2))
		starved, hasJoined := w.getLeader(test.starved), false
		starved.starve()
		for _, term := range test.crashed {
			w.FindHost(w.committee.GetLeader(term)).Crash()
		}
		w.RunFor(time.Second)
		w.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			hasJoined = hasJoined || from.GetID() == starved.Self && message.GetVotes().GetKind() == kindComplain
		}
		for _, term := range test.complainers {
			w.getLeader(term).Complain()
		}
		w.RunFor(time.Second)
		if hasJoined != test.expectedJoin {
			t.Errorf("%s: the starved voter joined: %v, expected %v", name, hasJoined, test.expectedJoin)
		}
	}
}

// The leader of term 2 is paused, so it stays connected, and every quorum needs the starved voter's complaint.
func TestStarvedVoterReplacesSilentLeaderAfterOwnTimeout(t *testing.T) {
	w := newWorld(t, newFixture(2))
	starved, successor := w.getLeader(5), w.getLeader(3)
	starved.starve()
	w.FindHost(w.committee.GetLeader(1)).Crash()
	w.FindHost(w.committee.GetLeader(2)).Pause()
	for term := uint64(3); term <= 8; term++ {
		w.getLeader(term).Complain()
	}
	const timeout = 3 * time.Second
	if !w.RunUntil(timeout, func() bool { return len(successor.committed) > 0 }) || successor.GetTerm() != consensus.FirstTerm+2 {
		t.Fatalf("%d commits in term %d after %s, expected one in term 3", len(successor.committed), successor.GetTerm(), timeout)
	}
}
