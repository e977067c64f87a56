package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestRestartedFiltersResumeFromStableCheckpoint(t *testing.T) {
	for filterFaults := range 3 {
		w := newWorld(t, getStandardFixture(filterFaults), 1, nil)
		orderers := w.directory.ListOrderers(testCluster)
		for _, orderer := range orderers {
			w.setHeightLimit(orderer, 0, 12)
		}
		w.requireQuiescence()
		for _, id := range listFilters(w.fixture) {
			w.FindHost(id).Restart()
			if w.getFilter(id).GetStatus().Ready {
				t.Fatalf("%s is ready before any probe", id)
			}
		}
		for _, orderer := range orderers {
			w.setHeightLimit(orderer, 0, 1000)
		}
		w.requireCompletion(noTimeoutBound)
		w.requireQuiescence()
		for _, id := range listFilters(w.fixture) {
			c := w.getFilter(id).collections[0]
			stable := w.logs[0].checkpoints[len(w.logs[0].checkpoints)-1]
			if c.deliveries.cache.GetFirst() != stable.Height+1 || c.releases.cache.GetFirst() != stable.Sequence+1 || len(c.releases.pending.entries) > 0 {
				t.Errorf("h=%d: %s has not dropped what checkpoint %d covers", filterFaults, id, stable.Height)
			}
		}
	}
}

func TestAnswerToOlderProbeCarriesCheckpoint(t *testing.T) {
	w := newWorld(t, getStandardFixture(0), 1, nil)
	w.requireQuiescence()
	log, orderer := w.logs[0], testCluster.Orderer(0)
	stable := log.checkpoints[len(log.checkpoints)-1].Proof
	for _, test := range []struct{ probed, expected *wire.StableCheckpoint }{{nil, stable}, {log.checkpoints[0].Proof, stable}, {stable, nil}} {
		var answer *wire.Ack
		w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
			answer = message.GetAck()
			return true
		}
		w.sendAs(orderer, testCluster.Filter(0, 0), &wire.Message{Collection: uint64(log.id), Body: &wire.Message_Probe{Probe: &wire.Probe{Checkpoint: test.probed}}})
		w.requireQuiescence()
		if !answer.GetRewind() || !isEqual(answer.Checkpoint, test.expected) {
			t.Errorf("the answer to a probe with %v is %v", test.probed, answer)
		}
	}
}

func TestRepairedSuspectIsTrustedWhenNeeded(t *testing.T) {
	for _, repaired := range []ledger.NodeID{testCluster.Executor(0), testCluster.Filter(1, 0)} {
		w := newWorld(t, getStandardFixture(1), 1, map[ledger.NodeID]behavior{repaired: hideInSignature})
		w.favorFaultyNodes()
		orderers := w.directory.ListOrderers(testCluster)
		for _, orderer := range orderers {
			w.setHeightLimit(orderer, 0, 8)
		}
		w.RunFor(time.Second)
		if w.getFilter(w.directory.ListOuterNeighbors(repaired)[0]).verifier.isTrusted(repaired.Index()) {
			t.Fatalf("%s is not a suspect", repaired)
		}
		delete(w.behaviors, repaired)
		w.FindHost(repaired).Restart()
		w.FindHost(repaired + 1).Crash()
		for _, orderer := range orderers {
			w.setHeightLimit(orderer, 0, 1000)
		}
		w.requireCompletion(recheckDelay + noTimeoutBound)
		w.requireQuiescence()
	}
}

func TestSuspectCostsOneVerificationPerRecheck(t *testing.T) {
	faulty, target := testCluster.Filter(1, 0), testCluster.Filter(0, 0)
	w := newWorld(t, getStandardFixture(1), 1, map[ledger.NodeID]behavior{faulty: sendNothing})
	w.requireCompletion(noTimeoutBound)
	const duration = 2 * time.Second
	log, send := w.logs[1], func(message *wire.Message) { w.sendAs(faulty, target, message) }
	for range duration / (10 * time.Millisecond) {
		floodSequences(w, log.releases[len(log.releases)-1], send)
		w.RunFor(10 * time.Millisecond)
	}
	if counts := w.counts[target]; counts.invalidBatchCount != 1 || counts.singleCount > int(duration/recheckDelay) {
		t.Errorf("the flood cost %+v", counts)
	}
}

func TestNewRejectsOtherNodes(t *testing.T) {
	for _, id := range []ledger.NodeID{testCluster.Orderer(0), testCluster.Filter(2, 0), testCluster.Filter(0, 2), ledger.ClusterID{Company: 9}.Filter(0, 0)} {
		if _, err := New(nil, &wire.NodeConfig{Node: uint32(id)}, getStandardFixture(1).directory); err == nil {
			t.Errorf("New accepted %s", id)
		}
	}
}
