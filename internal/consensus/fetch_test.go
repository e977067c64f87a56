package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// startFetch returns a voter that has missed blockCount blocks and has just received the last one's certificate.
func (w *world) startFetch(blockCount int) *testVoter {
	leader, lagging := w.getLeader(1), w.getLeader(3)
	w.Isolate(w.FindHost(lagging.Self), simnet.PartitionNoticed)
	for index := range blockCount {
		batch := w.buildBatch(1 + index)
		for _, v := range w.voters {
			v.received = batch
		}
		leader.pending = []*ledger.Batch{batch}
		leader.Advance()
		if !w.RunUntil(time.Minute, func() bool { return len(leader.committed) > index }) {
			w.t.Fatalf("height %d is not committed after one minute", index+1)
		}
	}
	w.DefaultConditions = simnet.Conditions{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond}
	w.Heal()
	lagging.HandleMessage(leader.Self, wrapVotes(w.certifyBlock(kindFinalize, leader.committed[blockCount-1])))
	return lagging
}

func TestVoterCatchesUpDespitePeerThatReconnectsInsteadOfAnswering(t *testing.T) {
	const blockCount = 500
	w := newWorld(t, newFixture(1))
	lagging, faulty := w.startFetch(blockCount), w.committee.GetLeader(2)
	w.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		if to.GetID() != faulty || message.GetBlockRequest() == nil {
			return true
		}
		lagging.HandleLinkUp(faulty)
		return false
	}
	if !w.RunUntil(2*time.Second, func() bool { return len(lagging.committed) >= blockCount }) {
		t.Errorf("the voter has %d of %d blocks", len(lagging.committed), blockCount)
	}
}

func TestOnlyHonestReconnectionResetsFetchTimeout(t *testing.T) {
	w := newWorld(t, newFixture(1))
	lagging, faulty := w.startFetch(5), w.committee.GetLeader(2)
	honestRequestCount := 0
	var source ledger.NodeID
	isReconnecting := true
	// No response arrives, as on a congested link.
	w.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		if message.GetBlockRequest() == nil {
			return true
		}
		if source = to.GetID(); source != faulty {
			honestRequestCount++
		} else if isReconnecting {
			lagging.HandleLinkUp(faulty)
		}
		return false
	}
	w.RunFor(time.Minute)
	if honestRequestCount < 4 || honestRequestCount > 10 {
		t.Errorf("the honest peers got %d requests in one minute, expected 4 to 10", honestRequestCount)
	}

	isReconnecting, source = false, 0
	if !w.RunUntil(time.Minute, func() bool { return source == faulty }) {
		t.Fatal("the faulty peer got no further request")
	}
	lagging.HandleLinkUp(w.committee.GetLeader(1))
	lagging.HandleLinkUp(w.committee.GetLeader(4))
	if !w.RunUntil(time.Second, func() bool { return source != faulty }) {
		t.Error("a request keeps its long timeout after both honest peers have reconnected")
	}
}
