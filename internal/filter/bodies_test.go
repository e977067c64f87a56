package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// observeSends calls observe for every message from now on, after the world's own checks.
func (w *world) observeSends(observe func(from, to ledger.NodeID, message *wire.Message)) {
	checkSend := w.OnSend
	w.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		checkSend(from, to, message)
		observe(from.GetID(), to, message)
	}
}

func TestLateOrdererGetsEvictedBodies(t *testing.T) {
	require.SkipIfShort(t)
	for name, faulty := range map[string]behavior{"silence": sendNothing, "corruption": corruptPayload, "omitted bodies": omitBodies} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newLargeReplyFixture(1), 1, map[ledger.NodeID]behavior{
				testCluster.Filter(1, 0): faulty, testCluster.Executor(0): faulty,
			})
			w.favorFaultyNodes()
			requestCount := 0
			w.observeSends(func(_, to ledger.NodeID, message *wire.Message) {
				if to.Role() == ledger.RoleExecutor && message.GetAck().GetRequestedSequence() > 0 {
					requestCount++
				}
			})
			late := w.FindHost(testCluster.Orderer(3))
			late.Crash()
			w.RunFor(2 * time.Second)
			late.Restart()
			if w.requireCompletion(10 * time.Second); requestCount == 0 {
				t.Error("no body was evicted")
			}
		})
	}
}

func TestRestartedFiltersSkipBodiesThatNoOrdererNeeds(t *testing.T) {
	require.SkipIfShort(t)
	spec := newStandardSpec(1)
	spec.checkpointBytes, spec.blockCounts, spec.bodySizes = ledger.DefaultCheckpointBytes, [2]int{20, 1}, [2]int{2 << 20, 1}
	w := newWorld(t, newFixture(spec), 1, nil)
	w.isTranscriptDisabled = true
	w.requireCompletion(10 * time.Second)
	w.requireQuiescence()
	target, receivedBytes := testCluster.Filter(1, 0), 0
	w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
		if from == testCluster.Executor(0) && to == target && message.Collection == uint64(w.logs[0].id) {
			receivedBytes += len(message.GetRelease().GetBody())
		}
	})
	for _, orderer := range w.directory.ListOrderers(testCluster) {
		w.peers[orderer].logs[0].firstBodyHeight = 21
	}
	for _, id := range listFilters(w.fixture) {
		w.FindHost(id).Restart()
	}
	w.requireQuiescence()
	// Each of the two rows may pass one window before its acknowledgement declines the rest.
	if end := w.getFilter(testCluster.Filter(0, 0)).collections[0].releases.cache.GetEnd(); end != 21 || receivedBytes > 2*stream.WindowBytes {
		t.Errorf("row 0 holds the releases before %d, and an executor sent %d bytes of bodies again", end, receivedBytes)
	}
}

func TestOmittedBodyDoesNotOvertakeCompleteCopy(t *testing.T) {
	spec := newStandardSpec(1)
	spec.checkpointBytes = ledger.DefaultCheckpointBytes
	w := newWorld(t, newFixture(spec), 1, map[ledger.NodeID]behavior{testCluster.Filter(1, 0): omitBodies})
	w.favorFaultyNodes()
	w.observeSends(func(from, _ ledger.NodeID, message *wire.Message) {
		if message.GetAck().GetRequestedSequence() > 0 {
			t.Errorf("%s had to request release %d", from, message.GetAck().GetRequestedSequence())
		}
	})
	w.requireCompletion(noTimeoutBound)
}
