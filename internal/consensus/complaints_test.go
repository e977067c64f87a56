package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestVoterJoinsRecentComplaintsOfOwnOrLeadersCluster(t *testing.T) {
	// The clusters are those of the leaders of terms 1 to 3. The observed voter is in the second.
	type complainer struct {
		clusterTerm uint64
		index       int
	}
	for name, test := range map[string]struct {
		complainers []complainer
		term        uint64
		interval    time.Duration
		isJoined    bool
	}{
		"the leader's cluster":   {[]complainer{{1, 1}, {1, 2}}, 1, time.Second, true},
		"its own cluster":        {[]complainer{{2, 1}, {2, 2}}, 1, time.Second, true},
		"a third cluster":        {[]complainer{{3, 1}, {3, 2}, {3, 3}}, 1, time.Second, false},
		"one of each cluster":    {[]complainer{{1, 1}, {2, 1}, {3, 1}, {2, 1}}, 1, time.Second, false},
		"a minute apart":         {[]complainer{{2, 1}, {2, 2}}, 1, time.Minute, false},
		"about a different term": {[]complainer{{2, 1}, {2, 2}}, 2, time.Second, false},
	} {
		w := newWorld(t, newFixture(3))
		observed, isJoined := w.voters[w.committee.GetLeader(2).Cluster().Orderer(0)], false
		w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			isJoined = isJoined || message.GetVotes().GetKind() == kindComplain
		}
		for _, c := range test.complainers {
			id := w.committee.GetLeader(c.clusterTerm).Cluster().Orderer(c.index)
			ballot := consensus.Ballot{Kind: kindComplain, Round: consensus.Round{Term: test.term}}
			observed.HandleMessage(id, wrapVotes(w.signVotes(ballot, id)))
			w.RunFor(test.interval)
		}
		if isJoined != test.isJoined {
			t.Errorf("%s: the voter joined: %v, expected %v", name, isJoined, test.isJoined)
		}
	}
}

// Z votes only toward a voter with a slow disk, which then has each certificate before it has voted.
func TestSelectiveVoterCausesNoTimeoutWithoutRelays(t *testing.T) {
	w := newWorld(t, newFixture(1))
	z, favored := w.committee.GetLeader(2), w.getLeader(3)
	favored.syncDelay = 10 * time.Millisecond
	w.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool {
		return from.GetID() != z || to.GetID() == favored.Self
	}
	if latency := w.commitBatch(w.getLeader(1), w.buildBatch(1)); latency > 30*time.Millisecond {
		t.Errorf("commit took %v, expected no timeout", latency)
	}
}

func TestPromptBatchesOfOneSenderDoNotHideDelayOfAnother(t *testing.T) {
	for delay, expectedTerm := range map[time.Duration]uint64{0: 1, 100 * time.Millisecond: 2} {
		w := newWorld(t, newFixture(1))
		leader := w.getLeader(1)
		timeBatch := func(sender ledger.NodeID, batch *ledger.Batch) {
			for _, id := range w.committee.Voters {
				w.voters[id].TimeBatch(sender, batch.Digest, 0)
			}
		}
		for index := 0; index < 20 && leader.GetTerm() == 1; index++ {
			prompt, delayed := w.buildBatch(2*index), w.buildBatch(2*index+1)
			timeBatch(leader.Self, prompt)
			timeBatch(w.committee.GetLeader(2), delayed)
			w.commitBatch(leader, prompt)
			w.RunFor(delay)
			w.commitBatch(leader, delayed)
			w.RunFor(100 * time.Millisecond)
		}
		if leader.GetTerm() != expectedTerm {
			t.Errorf("the term is %d with a delay of %v, expected %d", leader.GetTerm(), delay, expectedTerm)
		}
	}
}
