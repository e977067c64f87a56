package timingchannel

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// warmUpDuration lets the deadlines settle.
const warmUpDuration = 10 * time.Second

// environment is the simulated cluster in which release policies are compared. Its links take 1 to 1.5 ms.
type environment struct {
	collections []string
	maxJobDelay time.Duration
}

var eightCollections = []string{"a+b+c+d", "a+b+c", "a+b+d", "a+c+d", "a+b", "a+c", "a+d", "a"}

// runPolicy offers the collections 500 transactions per second in all. It returns the information
// rate and the sorted latencies after the warm-up.
func runPolicy(t testing.TB, scenario Scenario, setting environment, duration time.Duration) (Estimate, []time.Duration) {
	var samples []Sample
	w := newSimulatedWorld(t, scenario, setting.collections, &samples)
	w.Network.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 1500 * time.Microsecond}
	w.Network.MaxJobDelay = setting.maxJobDelay
	w.Start()
	require.NoError(t, w.AwaitConvergence())
	if scenario.IsExecutorDown {
		w.GetNode(Cluster.Executor(2)).Crash(sim.KillProcess)
	}
	var transactions []*sim.Transaction
	for _, phaseDuration := range []time.Duration{warmUpDuration, duration} {
		samples, transactions = nil, nil
		for end := w.Network.GetElapsed() + phaseDuration; w.Network.GetElapsed() < end; {
			collection := &w.Workload.Collections[w.Workload.FindCollection(setting.collections[w.Random.IntN(len(setting.collections))])]
			arrival := &workload.Arrival{Operation: workload.Get, Collection: collection, Keys: []workload.Key{workload.NewBalanceKey(0)}}
			transactions = append(transactions, w.Clients[0].Submit(arrival)...)
			require.NoError(t, w.RunFor(time.Duration(w.Random.ExpFloat64()*float64(2*time.Millisecond))))
		}
	}
	require.NoError(t, w.RunFor(5*time.Second))
	var latencies []time.Duration
	for _, each := range transactions {
		latency := time.Hour
		if each.Receipt != nil {
			latency = time.Duration(each.Entry.CompletedNs - each.Entry.ScheduledNs).Round(100 * time.Microsecond)
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	return EstimateInformation(samples, filter.TickPeriod), latencies
}

// findBestDelayEncoding returns the highest information rate of several delay encodings.
func findBestDelayEncoding(t testing.TB, placement Scenario, setting environment) (best Scenario, bitsPerSecond float64) {
	delays := []time.Duration{40 * time.Millisecond}
	if placement.IsExecutorDown {
		delays = []time.Duration{5 * time.Millisecond, 16 * time.Millisecond, 64 * time.Millisecond}
	}
	var mutex sync.Mutex
	for _, placement.Delay = range delays {
		var runs sync.WaitGroup
		for _, placement.SymbolCount = range []int{2, 8, 32, 128, 512} {
			scenario := placement
			runs.Go(func() {
				estimate, _ := runPolicy(t, scenario, setting, 40*time.Second)
				mutex.Lock()
				defer mutex.Unlock()
				if estimate.GetBitsPerSecond() >= bitsPerSecond {
					best, bitsPerSecond = scenario, estimate.GetBitsPerSecond()
				}
			})
		}
		runs.Wait()
	}
	return best, bitsPerSecond
}

// BenchmarkPolicies compares release at the next tick with release at deadlines, for capacity and for latency.
func BenchmarkPolicies(b *testing.B) {
	for _, setting := range []environment{
		{[]string{"a"}, time.Millisecond}, {[]string{"a"}, 8 * time.Millisecond}, {eightCollections, 8 * time.Millisecond},
		// Here many replies take longer than the largest delay of SizeClasses.
		{eightCollections, 24 * time.Millisecond},
	} {
		for _, policyName := range Policies {
			name := fmt.Sprintf("collections=%d/jobs=%v/%s", len(setting.collections), setting.maxJobDelay, policyName)
			policy := Scenario{TickPeriod: filter.TickPeriod, Policy: policyName}
			b.Run(name+"/honest", func(b *testing.B) {
				scenario := policy
				scenario.IsHonest = true
				_, latencies := runPolicy(b, scenario, setting, 40*time.Second)
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50_ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99_ms")
			})
			for index := range 3 {
				placement := policy
				placement.FaultyRow, placement.IsExecutorDown = index%2, index == 2
				b.Run(fmt.Sprintf("%s/row=%d,down=%t", name, placement.FaultyRow, placement.IsExecutorDown), func(b *testing.B) {
					best, bitsPerSecond := findBestDelayEncoding(b, placement, setting)
					b.ReportMetric(bitsPerSecond, "bit/s")
					b.ReportMetric(float64(best.SymbolCount), "releases/delay")
				})
			}
		}
	}
}

// The filters spend their budget, so a sender can use a part of it.
func TestDeadlinesCutTimingChannel(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	setting := environment{[]string{"a"}, 8 * time.Millisecond}
	const limit = deadline.BitsPerSecond / 2
	for faultyRow, minUnprotectedRate := range []float64{6, 15} {
		scenario := Scenario{TickPeriod: filter.TickPeriod, Policy: NextTick, FaultyRow: faultyRow, Delay: 40 * time.Millisecond, SymbolCount: 2}
		before, _ := runPolicy(t, scenario, setting, 10*time.Second)
		scenario.Policy = Budget
		after, _ := runPolicy(t, scenario, setting, 10*time.Second)
		if before.GetBitsPerSecond() < minUnprotectedRate || after.GetBitsPerSecond() > limit {
			t.Errorf("row %d: withheld copies carry %.1f bit/s without deadlines and %.1f with them, expected over %v and under %v",
				faultyRow, before.GetBitsPerSecond(), after.GetBitsPerSecond(), minUnprotectedRate, limit)
		}
	}
}
