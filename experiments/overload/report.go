package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/bench/history"
)

const (
	// baselinePhase gives the normal latency, and the name of each burst starts with burstPrefix.
	baselinePhase = "before"
	burstPrefix   = "burst"
	// Latency is normal in a second whose arrivals have at most normalFactor times the p99 of baselinePhase.
	normalFactor = 2
	// A run has recovered at the first of normalSecondCount consecutive seconds with normal latency.
	normalSecondCount = 3
)

// arrival has times in Unix seconds. Without a receipt, completedAt is infinite.
type arrival struct {
	phase                    string
	scheduledAt, completedAt float64
	collection               string
}

// arrivals is in ascending order of scheduledAt.
type arrivals []arrival

func readArrivals(ctx context.Context, path string) (all arrivals, err error) {
	err = history.ReadFile(ctx, path, func(_ int, entry *history.Entry) error {
		read := arrival{entry.Phase, float64(entry.ScheduledNs) / 1e9, math.Inf(1), entry.Collection}
		if entry.HasReceipt() {
			read.completedAt = float64(entry.CompletedNs) / 1e9
		}
		all = append(all, read)
		return nil
	})
	slices.SortFunc(all, func(a, b arrival) int { return cmp.Compare(a.scheduledAt, b.scheduledAt) })
	return all, err
}

// selectScheduled returns the arrivals from start up to, but excluding, end.
func (a arrivals) selectScheduled(start, end float64) arrivals {
	compare := func(each arrival, instant float64) int { return cmp.Compare(each.scheduledAt, instant) }
	startIndex, _ := slices.BinarySearchFunc(a, start, compare)
	endIndex, _ := slices.BinarySearchFunc(a, end, compare)
	return a[startIndex:endIndex]
}

func (a arrivals) splitPhases() (phases []arrivals) {
	for len(a) > 0 {
		count := slices.IndexFunc(a, func(each arrival) bool { return each.phase != a[0].phase })
		if count < 0 {
			count = len(a)
		}
		phases, a = append(phases, a[:count]), a[count:]
	}
	return phases
}

// computeLatencyMs returns a quantile of the latencies, or infinity without arrivals.
func (a arrivals) computeLatencyMs(quantile float64) float64 {
	if len(a) == 0 {
		return math.Inf(1)
	}
	latencies := make([]float64, len(a))
	for index, each := range a {
		latencies[index] = 1000 * (each.completedAt - each.scheduledAt)
	}
	slices.Sort(latencies)
	return latencies[int(math.Ceil(quantile*float64(len(a))))-1]
}

// burstResult has rates per second. recoverySeconds is infinite if the run ended before it recovered.
type burstResult struct {
	offeredRate, completedRate    float64
	drainSeconds, recoverySeconds float64
	// longestWait is the longest time during the burst in which a collection had pending arrivals and no receipt.
	longestWait collectionWait
	// light holds the light client's reads from the start of the burst until its backlog has drained.
	light arrivals
}

type collectionWait struct {
	collection string
	seconds    float64
}

// findLongestWait counts a dropped arrival as pending too.
func findLongestWait(burst, all arrivals) (longest collectionWait) {
	completions := map[string][]float64{}
	for _, each := range all {
		if !math.IsInf(each.completedAt, 1) {
			completions[each.collection] = append(completions[each.collection], each.completedAt)
		}
	}
	for _, instants := range completions {
		slices.Sort(instants)
	}
	end := burst[len(burst)-1].scheduledAt
	for _, each := range burst {
		instants, nextReceiptAt := completions[each.collection], end
		if index, _ := slices.BinarySearch(instants, each.scheduledAt); index < len(instants) {
			nextReceiptAt = instants[index]
		}
		if seconds := nextReceiptAt - each.scheduledAt; seconds > longest.seconds {
			longest = collectionWait{each.collection, seconds}
		}
	}
	return longest
}

func measureBurst(burst, all, light arrivals, normalLatencyMs float64) burstResult {
	start, end := burst[0].scheduledAt, burst[len(burst)-1].scheduledAt
	receiptCount, drainedAt := 0, end
	for _, each := range all {
		if each.completedAt >= start && each.completedAt < end {
			receiptCount++
		}
	}
	for _, each := range burst {
		if !math.IsInf(each.completedAt, 1) {
			drainedAt = max(drainedAt, each.completedAt)
		}
	}
	return burstResult{
		offeredRate: float64(len(burst)) / (end - start), completedRate: float64(receiptCount) / (end - start),
		drainSeconds: drainedAt - end, recoverySeconds: measureRecovery(all, drainedAt, normalLatencyMs),
		light: light.selectScheduled(start, drainedAt), longestWait: findLongestWait(burst, all),
	}
}

func measureRecovery(all arrivals, drainedAt, normalLatencyMs float64) (seconds float64) {
	for elapsed := 0.0; drainedAt+elapsed <= all[len(all)-1].scheduledAt; elapsed++ {
		if all.selectScheduled(drainedAt+elapsed, drainedAt+elapsed+1).computeLatencyMs(0.99) > normalLatencyMs {
			seconds = elapsed + 1
		} else if elapsed+1-seconds >= normalSecondCount {
			return seconds
		}
	}
	return math.Inf(1)
}

func reportFiles(ctx context.Context, historyPath, lightHistoryPath string, output io.Writer) error {
	all, err := readArrivals(ctx, historyPath)
	if err != nil {
		return err
	}
	light, err := readArrivals(ctx, lightHistoryPath)
	if err != nil {
		return err
	}
	phases := all.splitPhases()
	baselineIndex := slices.IndexFunc(phases, func(phase arrivals) bool { return phase[0].phase == baselinePhase })
	if baselineIndex < 0 {
		return fmt.Errorf("history %s has no phase %q", historyPath, baselinePhase)
	}
	baselineMs := phases[baselineIndex].computeLatencyMs(0.99)
	text := fmt.Appendf(nil, "%s: p99 %.0f ms\n", baselinePhase, baselineMs)
	for _, phase := range phases {
		if !strings.HasPrefix(phase[0].phase, burstPrefix) {
			continue
		}
		result := measureBurst(phase, all, light, normalFactor*baselineMs)
		text = fmt.Appendf(text, "%s: offered %.0f tx/s, completed %.0f tx/s; drained after %.1f s, normal %.0f s later; ",
			phase[0].phase, result.offeredRate, result.completedRate, result.drainSeconds, result.recoverySeconds)
		text = fmt.Appendf(text, "no receipt for %.1f s in %s; ", result.longestWait.seconds, result.longestWait.collection)
		text = fmt.Appendf(text, "%d light reads, p50 %.0f ms, max %.0f ms\n",
			len(result.light), result.light.computeLatencyMs(0.5), result.light.computeLatencyMs(1))
	}
	_, err = output.Write(text)
	return err
}
