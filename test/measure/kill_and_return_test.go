package measure

import (
	"flag"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
)

var downtime = flag.Duration("downtime", 15*time.Second, "`duration` after which the nodes that KillAndReturn kills return")

const (
	maxKillRatio = 2
	// slidingWindowDuration is the width of the windows that must each stay within maxKillRatio.
	slidingWindowDuration = 5 * time.Second
)

// BenchmarkKillAndReturn kills the leader, one executor and one filter of every cluster at once, or only those of one
// tier, and starts them again later. It reports the worst window of the outage, and of the catch-up.
func BenchmarkKillAndReturn(b *testing.B) {
	b.Run("all", func(b *testing.B) { measureKillAndReturn(b, func(local.Node) bool { return false }) })
	for _, role := range []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter, ledger.RoleExecutor} {
		b.Run(role.String(), func(b *testing.B) {
			measureKillAndReturn(b, func(node local.Node) bool { return node.ID.Role() != role })
		})
	}
}

func measureKillAndReturn(b *testing.B, isExempt func(local.Node) bool) {
	e := startExperiment(b)
	faultFree := e.recordFaultFreeWindow()
	targets := slices.DeleteFunc(e.listTargetsInEveryTier(), isExempt)
	// Arrivals that are open at the kill belong to the outage.
	outage := newWindow(time.Now(), max(*downtime, slidingWindowDuration))
	time.Sleep(timelineStep)
	e.KillNodes(targets...)
	time.Sleep(time.Duration(outage.endNs - outage.startNs))
	returnedAt := time.Now()
	e.StartNodes(targets...)
	catchUpDuration := time.Since(returnedAt)
	time.Sleep(max(slidingWindowDuration-catchUpDuration, 2*timelineStep))
	catchUp := window{outage.endNs, time.Now().UnixNano()}
	entries := e.finishHistory()

	faultFreeMs := computeP99(entries, faultFree, selectAll)
	outageMs := slices.Max(listSlidingP99s(entries, outage, slidingWindowDuration))
	catchUpMs := slices.Max(listSlidingP99s(entries, catchUp, slidingWindowDuration))
	gapMs, _ := findLongestGap(entries, window{outage.startNs, catchUp.endNs})
	b.Logf("p99 of the outage: %s", formatTimeline(entries, outage))
	b.Logf("p99 of the catch-up: %s", formatTimeline(entries, catchUp))
	b.Logf("p99 %.0f ms fault-free, %.0f in the outage, %.0f in the catch-up; gap %.0f ms; ready after %.1f s",
		faultFreeMs, outageMs, catchUpMs, gapMs, catchUpDuration.Seconds())
	reportFigure(b, gapMs, maxCommitGapMs, "gap-ms")
	reportFigure(b, outageMs/faultFreeMs, maxKillRatio, "outage-p99-ratio")
	reportFigure(b, catchUpMs/faultFreeMs, maxKillRatio, "catch-up-p99-ratio")
}
