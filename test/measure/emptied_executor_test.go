package measure

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/test/harness"
)

var historyDuration = flag.Duration("history", 30*time.Second, "`duration` of the load before EmptiedExecutor's fault-free window")

// maxRejoinRatio bounds the p99 during a rejoin, relative to the fault-free one.
const maxRejoinRatio = 1.5

// BenchmarkEmptiedExecutor erases one executor's disk under load. It reports the time until that executor has
// reached its peer's height, and so signs current blocks, and the time until it is ready.
func BenchmarkEmptiedExecutor(b *testing.B) {
	e := startExperiment(b)
	earlier := newWindow(time.Now(), *historyDuration)
	time.Sleep(*historyDuration)
	faultFree := e.recordFaultFreeWindow()
	cluster := e.ListClusters()[0]
	emptied, peer := e.GetNode(cluster.Executor(0)), e.GetNode(cluster.Executor(1))
	e.KillNodes(emptied)
	harness.EraseDisk(b, emptied.GetDataDirectory())
	startTime := time.Now()
	e.LaunchNodes(emptied)
	harness.WaitUntil(b, func() error {
		expected := e.GetCollectionStatuses(peer)
		for name, status := range e.GetCollectionStatuses(emptied) {
			if status.Height < expected[name].Height {
				return fmt.Errorf("%s is at block %d of %s, expected %d", emptied.Name, status.Height, name, expected[name].Height)
			}
		}
		return nil
	})
	signingDuration := time.Since(startTime)
	e.WaitUntilReady(emptied)
	readyDuration := time.Since(startTime)
	time.Sleep(2 * timelineStep)
	entries := e.finishHistory()

	rejoin := newWindow(startTime, readyDuration)
	faultFreeMs, rejoinMs := computeP99(entries, faultFree, selectAll), computeP99(entries, rejoin, selectAll)
	earlierMs := slices.Sorted(slices.Values(listSlidingP99s(entries, earlier, timelineStep)))
	b.Logf("%d snapshots; the p99 of each %s before the fault has the median %.0f ms and the maximum %.0f ms",
		strings.Count(e.ReadLog(peer), "computed a snapshot"), timelineStep, earlierMs[len(earlierMs)/2], slices.Max(earlierMs))
	b.Logf("p99 of the rejoin: %s", formatTimeline(entries, rejoin))
	b.Logf("p99 %.0f ms fault-free and %.0f in the rejoin; signs after %.1f s, ready after %.1f s",
		faultFreeMs, rejoinMs, signingDuration.Seconds(), readyDuration.Seconds())
	reportFigure(b, rejoinMs/faultFreeMs, maxRejoinRatio, "rejoin-p99-ratio")
}
