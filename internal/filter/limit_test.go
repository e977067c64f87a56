package filter

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// The whole inner side chooses when each of the first three releases is certified, or that it never is. In the second case, a stable
// checkpoint covers them. The sum of 2^-price over the distinct transcripts exceeds 1 if a choice shows without being paid for.
func TestEveryDifferenceInTranscriptsIsPaidFor(t *testing.T) {
	const ms = time.Millisecond
	spec := newStandardSpec(0)
	spec.suite, spec.blockCounts = fastcrypto.NewSuite(), [2]int{8, 0}
	spec.blockCounts[0] = int(newFixture(spec).logs[0].checkpoints[0].Height)
	f, target := newFixture(spec), testCluster.Filter(0, 0)
	latencies := []time.Duration{0, 3 * ms, 5 * ms, 6 * ms, 9 * ms, 990 * ms, 1002 * ms, time.Hour}
	for _, isCovered := range []bool{false, true} {
		weights := map[string]float64{}
		for combination := range len(latencies) * len(latencies) * len(latencies) {
			behaviors := map[ledger.NodeID]behavior{}
			for _, executor := range f.directory.ListExecutors(testCluster) {
				behaviors[executor] = sendNothing
			}
			w, transcript := newWorld(t, f, 1, behaviors), strings.Builder{}
			w.DefaultConditions, w.MaxJobDelay, w.isCheckpointDelayed = simnet.Conditions{}, 0, true
			w.connectBeforeFirstBlock()
			w.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
				if from.GetID() == target && to == testCluster.Orderer(0) {
					fmt.Fprintf(&transcript, "%v %x\n", w.GetElapsed(), wire.Encode(message))
				}
			}
			for index := range f.logs[0].releases {
				w.Schedule(latencies[combination%len(latencies)], func() { w.sendShares(0, index) })
				combination /= len(latencies)
			}
			if w.RunFor(ms); isCovered {
				w.peers[testCluster.Orderer(0)].logs[0].setCheckpoint(w.logs[0].checkpoints[0])
			}
			w.RunFor(1500 * ms)
			spentBits, _ := w.getFilter(target).policy.GetAccount(time.Time{})
			weights[transcript.String()] = max(weights[transcript.String()], math.Exp2(-spentBits))
		}
		sum := 0.0
		for _, weight := range weights {
			sum += weight
		}
		if sum > 1+1e-9 || sum < 0.5 {
			t.Errorf("isCovered %t: the probabilities of %d transcripts add up to %v, expected 0.5 to 1", isCovered, len(weights), sum)
		}
	}
}
