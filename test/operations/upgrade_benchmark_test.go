package operations

import (
	"flag"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var upgradeRate = flag.Float64("upgrade-rate", 2000, "transactions per second in BenchmarkRollingUpgrade")

// BenchmarkRollingUpgrade upgrades three companies in turn. It reports the longest time between two
// receipts of one collection, and the latency of the slowest transaction. Run it with -benchtime 1x.
func BenchmarkRollingUpgrade(b *testing.B) {
	u := startPreviousRelease(b, harness.Version040, *upgradeRate)
	b.ResetTimer()
	for _, company := range u.Spec.Companies {
		u.installProgram(u.newProgram, local.StopNodes, company)
		u.runProgram(u.newProgram, "dev apply --dir %s %s", u.Directory, u.approveFormat(company))
	}
	u.waitForFormats(nil, u.Spec.Companies...)
	u.load.WaitForReceipts()
	b.StopTimer()
	u.load.FinishAndCheck()

	var maxGapNs, maxLatencyNs int64
	receiptTimes, transactionCount := map[string][]int64{}, 0
	require.NoError(b, history.ReadFile(b.Context(), u.load.HistoryPath, func(_ int, entry *history.Entry) error {
		if entry.Phase == u.Workload.Phases[0].Name {
			receiptTimes[entry.Collection] = append(receiptTimes[entry.Collection], entry.CompletedNs)
			maxLatencyNs, transactionCount = max(maxLatencyNs, entry.CompletedNs-entry.ScheduledNs), transactionCount+1
		}
		return nil
	}))
	for _, times := range receiptTimes {
		slices.Sort(times)
		for index := range times[1:] {
			maxGapNs = max(maxGapNs, times[index+1]-times[index])
		}
	}
	b.ReportMetric(float64(maxGapNs)/1e6, "max-gap-ms")
	b.ReportMetric(float64(maxLatencyNs)/1e6, "max-latency-ms")
	b.ReportMetric(float64(transactionCount), "transactions")
}
