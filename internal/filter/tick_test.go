package filter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// newIdleWorld returns a connected cluster with instant links and jobs, whose executors sign nothing, at a tick of its last row.
func newIdleWorld(t *testing.T) *world {
	w := newWorld(t, getStandardFixture(0), 1, nil)
	w.DefaultConditions, w.MaxJobDelay = simnet.Conditions{}, 0
	for _, executor := range w.directory.ListExecutors(testCluster) {
		w.setHeightLimit(executor, 0, 0)
		w.setHeightLimit(executor, 1, 0)
	}
	w.RunFor(250 * TickPeriod)
	return w
}

func (w *world) sendShares(logIndex, releaseIndex int) {
	for index := range 2 {
		w.sendAs(testCluster.Executor(index), testCluster.Filter(0, 0), w.logs[logIndex].shares[index][releaseIndex])
	}
}

func TestArrivalOrderAndPhaseDoNotPassTick(t *testing.T) {
	recordTranscript := func(logIndexes []int, gap time.Duration) (transcript []string) {
		w := newIdleWorld(t)
		w.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
			if to.Role() == ledger.RoleOrderer {
				transcript = append(transcript, fmt.Sprintf("%v %s %s %x", w.GetElapsed(), from.GetID(), to, wire.Encode(message)))
			}
		}
		// This release takes the first batch, so the next two share the batch of the tick.
		w.sendShares(0, 0)
		for _, logIndex := range logIndexes {
			w.RunFor(gap)
			w.sendShares(logIndex, 1-logIndex)
			// The time of the answer must not depend on the time of the probe.
			w.sendAs(testCluster.Orderer(0), testCluster.Filter(0, 0), &wire.Message{Collection: uint64(w.logs[0].id), Body: &wire.Message_Probe{Probe: &wire.Probe{}}})
		}
		// The blocks are a second old, so their releases wait for the coarsest grid.
		w.RunFor(32 * TickPeriod)
		return transcript
	}
	first, second := recordTranscript([]int{0, 1}, TickPeriod/10), recordTranscript([]int{1, 0}, TickPeriod*2/5)
	if expectedCount := 3*4 + 2; len(first) != expectedCount || !slices.Equal(first, second) {
		t.Errorf("transcripts have %d and %d messages, expected %d equal ones", len(first), len(second), expectedCount)
	}
}

func TestLateReleasesSharePairings(t *testing.T) {
	const releaseCount = 12
	w := newIdleWorld(t)
	for index := range releaseCount {
		w.RunFor(minPairingInterval / 4 * 99 / 100)
		w.sendShares(0, index)
	}
	w.RunFor(2 * TickPeriod)
	if sizes := w.counts[testCluster.Filter(0, 0)].batchSizes; !slices.Equal(sizes, []int{1, 4, 4, 3}) {
		t.Errorf("batch sizes are %v, expected the first release alone and then one batch per interval", sizes)
	}
}
