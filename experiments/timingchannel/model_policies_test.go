package timingchannel

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/require"
)

// modelWarmUp lets a sender drain the filters' buckets.
const modelWarmUp, modelDuration = 5 * time.Minute, 5 * time.Minute

func newConstantLoad(collectionCount int, blockInterval time.Duration, rate float64) modelLoad {
	return modelLoad{collectionCount, blockInterval, func(time.Duration) float64 { return rate }, false}
}

func (l modelLoad) String() string {
	return fmt.Sprintf("collections=%d,interval=%v,rate=%.0f,stalls=%t", l.collectionCount, l.blockInterval, l.getRate(0), l.hasStalls)
}

// modelLoads range from a rare transaction to three times what the executors can do.
var modelLoads = []modelLoad{
	newConstantLoad(1, time.Second, 0),
	newConstantLoad(1, 11*time.Millisecond, 5000),
	newConstantLoad(1, 20*time.Millisecond, 20000),
	{1, 24 * time.Millisecond, func(time.Duration) float64 { return 18000 }, true},
	newConstantLoad(1, 32*time.Millisecond, 30000),
	newConstantLoad(1, 32*time.Millisecond, 36000),
	newConstantLoad(1, 32*time.Millisecond, 100000),
	newConstantLoad(16, 50*time.Millisecond, 3000),
	newConstantLoad(16, 100*time.Millisecond, 20000),
	newConstantLoad(16, 100*time.Millisecond, 100000),
}

// modelOutcome is what the clients of a model get within some period.
type modelOutcome struct {
	latencies        []time.Duration
	transactionCount int
}

func (o *modelOutcome) getQuantileMilliseconds(quantile float64) float64 {
	if len(o.latencies) == 0 {
		return 0
	}
	slices.Sort(o.latencies)
	return o.latencies[int(quantile*float64(len(o.latencies)))].Seconds() * 1000
}

func (m *model) runPeriod(duration time.Duration) (outcome modelOutcome) {
	m.onAnswer = func(block *modelBlock) {
		outcome.latencies = append(outcome.latencies, m.GetElapsed()-block.createdAt)
		outcome.transactionCount += block.transactionCount
	}
	m.RunFor(duration)
	return outcome
}

// measureModelChannel returns the rate that sender achieves, and the rate that the honest row's meters count.
func measureModelChannel(policy PolicyName, load modelLoad, sender modelSender) (achieved, metered float64) {
	m := newModel(policy, load, sender, modelWarmUp)
	m.RunFor(modelWarmUp)
	startBits := m.sumSpentBits(1 - sender.faultyRow)
	m.RunFor(modelDuration)
	samples := make([]Sample, len(m.samples))
	for index, sample := range m.samples {
		samples[index] = *sample
	}
	estimate := EstimateInformation(samples, filter.TickPeriod)
	return estimate.GetBitsPerSecond(), (m.sumSpentBits(1-sender.faultyRow) - startBits) / modelDuration.Seconds()
}

// findBestModelEncoding returns the highest rates over the densities, delays and symbol lengths.
func findBestModelEncoding(policy PolicyName, load modelLoad, placement modelSender) (achieved, metered float64) {
	delays := []time.Duration{time.Second}
	if placement.isExecutorDown {
		delays = []time.Duration{30 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond}
	}
	var mutex sync.Mutex
	var runs sync.WaitGroup
	for _, placement.delay = range delays {
		for _, placement.symbolBlocks = range []int{1, 8} {
			for _, placement.density = range []float64{0.5, 0.1, 0.02, 0.004} {
				sender := placement
				runs.Go(func() {
					rate, meteredRate := measureModelChannel(policy, load, sender)
					mutex.Lock()
					defer mutex.Unlock()
					achieved, metered = max(achieved, rate), max(metered, meteredRate)
				})
			}
		}
		runs.Wait()
	}
	return achieved, metered
}

// v0.4.0 let this sender carry 15 bit/s.
func TestSenderStaysWithinBudgetWhileExecutorIsDown(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	sender := modelSender{isExecutorDown: true, density: 0.02, delay: 400 * time.Millisecond, symbolBlocks: 1}
	for policy, isWithinBudget := range map[PolicyName]bool{Budget: true, NextTick: false} {
		rate, _ := measureModelChannel(policy, newConstantLoad(16, 100*time.Millisecond, 3000), sender)
		if t.Logf("%s: %.1f bit/s", policy, rate); (rate <= deadline.BitsPerSecond) != isWithinBudget {
			t.Errorf("%s: the sender carries %.1f bit/s, and the budget is %d", policy, rate, deadline.BitsPerSecond)
		}
	}
}

// BenchmarkModelLatency compares the policies' firewall latency and throughput without faults.
func BenchmarkModelLatency(b *testing.B) {
	for _, load := range modelLoads {
		for _, policy := range Policies {
			b.Run(fmt.Sprintf("%s/%s", load, policy), func(b *testing.B) {
				m := newModel(policy, load, modelSender{}, modelWarmUp)
				m.RunFor(modelWarmUp)
				startBits := m.sumSpentBits(0)
				outcome := m.runPeriod(modelDuration)
				b.ReportMetric(outcome.getQuantileMilliseconds(0.5), "p50_ms")
				b.ReportMetric(outcome.getQuantileMilliseconds(0.99), "p99_ms")
				b.ReportMetric(float64(outcome.transactionCount)/modelDuration.Seconds(), "tx/s")
				_, balance := m.filters[0][0].policy.GetAccount(m.getTime())
				b.ReportMetric(balance, "balance_bits")
				b.ReportMetric((m.sumSpentBits(0)-startBits)/modelDuration.Seconds(), "metered_bit/s")
			})
		}
	}
}

// BenchmarkModelChannel compares the policies' capacity.
func BenchmarkModelChannel(b *testing.B) {
	placements := map[string]modelSender{"row0": {}, "row1": {faultyRow: 1}, "down": {isExecutorDown: true}}
	for _, load := range modelLoads {
		for _, policy := range Policies {
			b.Run(fmt.Sprintf("%s/%s", load, policy), func(b *testing.B) {
				for name, placement := range placements {
					achieved, metered := findBestModelEncoding(policy, load, placement)
					b.ReportMetric(achieved, name+"_bit/s")
					b.ReportMetric(metered, name+"_metered")
				}
			})
		}
	}
}

// newSteppedLoad offers each rate for ten seconds, and then the last one for good.
func newSteppedLoad(rates ...float64) modelLoad {
	return modelLoad{1, 16 * time.Millisecond, func(elapsed time.Duration) float64 {
		return rates[min(int(elapsed/(10*time.Second)), len(rates)-1)]
	}, false}
}

// BenchmarkModelSteps prints the median latency and the throughput in thousands, every 2 s of a changing load.
func BenchmarkModelSteps(b *testing.B) {
	rates := []float64{2500, 5000, 12500, 20000, 31000, 5000, 100000, 15000, 15000, 300000, 15000, 15000}
	for _, policy := range Policies {
		m, text := newModel(policy, newSteppedLoad(rates...), modelSender{}, 0), ""
		for _, rate := range rates {
			text += fmt.Sprintf("\n%7.0f tx/s:", rate)
			for range 5 {
				outcome := m.runPeriod(2 * time.Second)
				text += fmt.Sprintf(" %5.0f ms %3d", outcome.getQuantileMilliseconds(0.5), outcome.transactionCount/2000)
			}
		}
		b.Log(policy, text)
	}
}
