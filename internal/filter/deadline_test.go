package filter

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func delayReleases(getDelay func(sequence uint64) time.Duration) behavior {
	return func(w *world, message *wire.Message, send func(*wire.Message)) {
		if message.GetRelease() == nil {
			send(message)
		} else {
			w.Schedule(getDelay(getSequence(message)), func() { send(message) })
		}
	}
}

// The honest executors take 0 and 9 ms, so the faulty one decides when each release is certified.
func TestEarlyShareDoesNotMoveRelease(t *testing.T) {
	const warmUpCount, blockCount = 20, 100
	recordTimes := func(isSignaling bool) (times []time.Duration) {
		w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{
			testCluster.Executor(1): delayReleases(func(uint64) time.Duration { return 9 * time.Millisecond }),
			testCluster.Executor(0): delayReleases(func(sequence uint64) time.Duration {
				if isSignaling && sequence > warmUpCount && secret[sequence/8]>>(sequence%8)&1 == 1 {
					return 0
				}
				return 9 * time.Millisecond
			}),
		})
		w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
			if from == testCluster.Filter(1, 0) && to == testCluster.Filter(0, 0) && message.GetRelease() != nil {
				times = append(times, w.GetElapsed())
			}
		})
		for height := 1; height <= blockCount; height++ {
			w.commitBlock(height)
		}
		w.requireCompletion(noTimeoutBound)
		return times
	}
	if shiftCount := countShifts(t, recordTimes(false), recordTimes(true)); shiftCount > maxShiftCount {
		t.Errorf("the faulty executor shifted the times of %d releases %d times", blockCount, shiftCount)
	}
}

// maxShiftCount allows for the one miss that the budget of a 2 s run covers. A faulty node can choose which release has it.
const maxShiftCount = 4

// countShifts returns how often the difference between two runs' release times changes. A single moved release
// counts twice. The lasting change of the delay that follows a miss counts once, since it tells nothing further.
func countShifts(t *testing.T, expected, actual []time.Duration) (shiftCount int) {
	if len(expected) != len(actual) || slices.Contains(expected, 0) {
		t.Fatalf("releases are missing: the times are %v, expected %v", actual, expected)
	}
	var previous time.Duration
	for index := range expected {
		if difference := actual[index] - expected[index]; difference != previous {
			shiftCount, previous = shiftCount+1, difference
		}
	}
	return shiftCount
}

func TestClockStepDoesNotHoldReleases(t *testing.T) {
	w := newPacedWorld(t, 1, nil)
	w.commitBlock(1)
	w.RunFor(3 * time.Millisecond)
	for _, id := range listFilters(w.fixture) {
		w.FindHost(id).SetClockOffset(-time.Hour)
	}
	w.requireCompletion(5 * TickPeriod)
}

func TestAbnormalNeighborsAreReportedInStatus(t *testing.T) {
	require.SkipIfShort(t)
	const blockCount = int(minLatePeriodCount*observationPeriod/blockInterval) + 100
	flooding, late := testCluster.Executor(0), testCluster.Executor(1)
	w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{
		late: delayReleases(func(sequence uint64) time.Duration { return time.Duration(sequence%2) * 60 * time.Millisecond }),
		flooding: func(_ *world, message *wire.Message, send func(*wire.Message)) {
			for range 4 * trafficFactor {
				send(message)
			}
		},
	})
	w.isTranscriptDisabled = true
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	for _, id := range listFilters(w.fixture) {
		var expected []node.Anomaly
		if id.Row() == 1 {
			expected = []node.Anomaly{
				{Peer: w.directory.FormatNodeName(flooding), Kind: node.AnomalyTraffic},
				{Peer: w.directory.FormatNodeName(late), Kind: node.AnomalyLateness},
			}
		}
		actual := w.getFilter(id).GetStatus().Anomalies
		if !slices.EqualFunc(actual, expected, func(a, b node.Anomaly) bool { return a.Peer == b.Peer && a.Kind == b.Kind }) {
			t.Errorf("%s reports %+v, expected %+v", id, actual, expected)
		}
	}
}

func TestNeighborThatRepeatsForLaggingPeersIsNotAbnormal(t *testing.T) {
	const blockCount = 200
	lagging := delayReleases(func(uint64) time.Duration { return 2 * observationPeriod })
	w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{testCluster.Executor(1): lagging, testCluster.Executor(2): lagging})
	w.isTranscriptDisabled = true
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	w.RunFor(observationPeriod)
	for _, id := range listFilters(w.fixture) {
		if anomalies := w.getFilter(id).GetStatus().Anomalies; len(anomalies) > 0 {
			t.Errorf("%s reports %+v", id, anomalies)
		}
	}
}

func TestLateReleaseIsCountedInStatus(t *testing.T) {
	const blockCount = 60
	delayLast := delayReleases(func(sequence uint64) time.Duration { return time.Duration(sequence/blockCount) * 50 * time.Millisecond })
	w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{testCluster.Executor(0): delayLast, testCluster.Executor(1): delayLast})
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	f := w.getFilter(testCluster.Filter(1, 0))
	before := f.GetStatus().TimingChannel.BitCount
	w.requireCompletion(noTimeoutBound)
	if added := f.GetStatus().TimingChannel.BitCount - before; added < 6 || added > 20 {
		t.Errorf("one late release of %d counts as %d bits", blockCount, added)
	}
}
