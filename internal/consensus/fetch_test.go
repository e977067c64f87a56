package consensus_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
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

// The faulty peer answers with a notarized block that was abandoned. Its delays keep its
// share of the time between those of the honest peers, so it gets every second request.
func TestVoterCatchesUpDespitePeerThatSendsAbandonedBlock(t *testing.T) {
	w := newWorld(t, newFixture(1))
	lagging := w.isolateVoter()
	faulty := lagging.Self.Cluster().Orderer((lagging.Self.Index() + 2) % 4)
	abandoned, first := w.buildBlock(1, w.getGenesis()), w.buildBlock(2, w.getGenesis())
	second := w.buildBlock(2, first.Header)
	abandoned.Certificate, first.Certificate = w.certifyBlock(kindNotarize, abandoned), w.certifyBlock(kindNotarize, first)
	second.Certificate = w.certifyBlock(kindFinalize, second)
	requestCount, faultyRequestCount := 0, 0
	w.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		request := message.GetBlockRequest()
		if request == nil {
			return
		}
		if requestCount++; requestCount == 1 {
			return // The first request is lost.
		}
		block, delayMs := []*consensus.Block{first, second}[request.FirstHeight-1], 0
		if to == faulty {
			if block, delayMs = abandoned, min(20*faultyRequestCount, 1000); faultyRequestCount < 2 {
				delayMs = 150 + 25*faultyRequestCount
			}
			faultyRequestCount++
		}
		header := &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_RESPONSE, RequestId: message.Fetch.GetRequestId()}
		w.Schedule(time.Duration(delayMs)*time.Millisecond, func() {
			lagging.HandleMessage(to, &wire.Message{Fetch: header, Body: &wire.Message_Blocks{Blocks: &wire.Blocks{Blocks: []*wire.Block{block.Encode()}}}})
		})
	}
	lagging.HandleMessage(faulty, wrapVotes(second.Certificate))
	if !w.RunUntil(time.Minute, func() bool { return len(lagging.committed) == 2 }) || faultyRequestCount == 0 {
		t.Errorf("the voter has %d of 2 blocks, and the faulty peer got %d of %d requests", len(lagging.committed), faultyRequestCount, requestCount)
	}
}
