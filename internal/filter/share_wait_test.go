package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim/simnet"
)

// Every tenth release is slow, so the deadline leaves the others time to wait for the third share, which is always too late.
func TestWaitForLastShareIsNoPartOfTheCertificationTime(t *testing.T) {
	const blockCount = 200
	behaviors := map[ledger.NodeID]behavior{}
	for index, lag := range []time.Duration{0, 0, 2 * maxShareWait} {
		behaviors[testCluster.Executor(index)] = delayReleases(func(sequence uint64) time.Duration {
			if sequence%10 == 0 || sequence < 50 {
				return lag + 30*time.Millisecond
			}
			return lag
		})
	}
	w := newPacedWorld(t, blockCount, behaviors)
	shortestTime := time.Hour
	w.OnLatency = func(host *simnet.Host, stage node.Stage, latency time.Duration) {
		if host.GetID() == testCluster.Filter(1, 0) && stage == node.StageCertification {
			shortestTime = min(shortestTime, latency)
		}
	}
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	w.requireCompletion(noTimeoutBound)
	// A block and its shares each cross one link of 1 ms.
	if expected := 2 * time.Millisecond; shortestTime != expected {
		t.Errorf("the shortest certification took %s, expected %s", shortestTime, expected)
	}
}
