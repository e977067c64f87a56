package filter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// stallScenario stalls one filter of the last row after it has accepted its last block. Times count from that block's commit.
type stallScenario struct {
	stallStart, stallEnd time.Duration
	// lastShareDelay applies to the last block's second share. Earlier blocks have usualShareDelay.
	lastShareDelay time.Duration
}

const usualShareDelay = 16 * time.Millisecond

// recordOutput returns what the filter sends outward after the last commit, and the bits that it counts for that.
func (s stallScenario) recordOutput(t *testing.T) (transcript []string, bitCount uint64) {
	const blockCount = 60
	stalled := testCluster.Filter(1, 0)
	w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{
		testCluster.Executor(1): sendNothing,
		testCluster.Executor(0): delayReleases(func(sequence uint64) time.Duration {
			if sequence == blockCount {
				return s.lastShareDelay
			}
			return usualShareDelay
		}),
	})
	for height := 1; height < blockCount; height++ {
		w.commitBlock(height)
	}
	w.RunFor(100 * time.Millisecond)
	w.commitBlock(blockCount)
	startBitCount := w.getFilter(stalled).GetStatus().TimingChannel.BitCount
	w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
		if from == stalled && to == testCluster.Filter(0, 0) {
			transcript = append(transcript, fmt.Sprintf("%v %x", w.GetElapsed(), wire.Encode(message)))
		}
	})
	w.Schedule(s.stallStart, w.FindHost(stalled).Pause)
	w.Schedule(s.stallEnd, w.FindHost(stalled).Resume)
	w.RunFor(200 * time.Millisecond)
	w.requireCompletion(noTimeoutBound)
	return transcript, w.getFilter(stalled).GetStatus().TimingChannel.BitCount - startBitCount
}

func TestPauseHidesWhetherShareArrivedBeforeStall(t *testing.T) {
	for _, stallEnd := range []time.Duration{28 * time.Millisecond, 30 * time.Millisecond, 62 * time.Millisecond} {
		early, earlyBitCount := stallScenario{12 * time.Millisecond, stallEnd, 0}.recordOutput(t)
		late, lateBitCount := stallScenario{12 * time.Millisecond, stallEnd, stallEnd - 5*time.Millisecond}.recordOutput(t)
		if len(early) == 0 || !slices.Equal(early, late) || earlyBitCount+lateBitCount > 0 {
			t.Errorf("stallEnd %v: a share before the stall gives %.12q and %d bits, and one during it %.12q and %d bits",
				stallEnd, early, earlyBitCount, late, lateBitCount)
		}
	}
}

func TestShareAfterPauseCountsAsMiss(t *testing.T) {
	if _, bitCount := (stallScenario{12 * time.Millisecond, 60 * time.Millisecond, 66 * time.Millisecond}).recordOutput(t); bitCount < 4 {
		t.Errorf("a share that arrives 10 ms after a stall counts as %d bits, expected a miss", bitCount)
	}
}

func TestStallDoesNotExcuseEarlierMiss(t *testing.T) {
	if _, bitCount := (stallScenario{50 * time.Millisecond, 80 * time.Millisecond, 66 * time.Millisecond}).recordOutput(t); bitCount < 4 {
		t.Errorf("a release that was due before a stall counts as %d bits, expected a miss", bitCount)
	}
}

func TestPeriodicTicksEndAfterIdleClockStepsBack(t *testing.T) {
	const blockCount = 60
	w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{
		testCluster.Executor(1): sendNothing,
		testCluster.Executor(0): delayReleases(func(uint64) time.Duration { return usualShareDelay }),
	})
	for height := 1; height < blockCount; height++ {
		w.commitBlock(height)
	}
	w.RunFor(time.Second)
	id := testCluster.Filter(1, 0)
	w.FindHost(id).SetClockOffset(-time.Hour)
	w.commitBlock(blockCount)
	w.RunFor(10 * time.Second)
	if w.getFilter(id).ticker.timer.IsRunning() {
		t.Error("the filter still runs ticks 10 s after its last block")
	}
}
