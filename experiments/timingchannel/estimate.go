package timingchannel

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Sample is one symbol and what the receiver observed of it.
type Sample struct {
	Symbol int
	TimeNs int64
	// Latency is the round trip of a probe, or the time from a deadline to its release. The phase encoding does not set it.
	Latency time.Duration
	// Height is set if Scenario.TimesBlocks is.
	Height uint64
}

// Estimate is the information that a run carried.
type Estimate struct{ BitsPerSymbol, SymbolsPerSecond float64 }

// GetBitsPerSecond returns the information rate.
func (e Estimate) GetBitsPerSecond() float64 { return e.BitsPerSymbol * e.SymbolsPerSecond }

// EstimateInformation decodes samples, which are in order of time, by their phase
// within period and by their latency, at several resolutions, and returns the best result.
func EstimateInformation(samples []Sample, period time.Duration) (estimate Estimate) {
	if len(samples) < 2 {
		return estimate
	}
	estimate.SymbolsPerSecond = float64(len(samples)-1) / time.Duration(samples[len(samples)-1].TimeNs-samples[0].TimeNs).Seconds()
	for _, getFeature := range []func(Sample) int64{
		func(s Sample) int64 { return s.TimeNs % int64(period) },
		func(s Sample) int64 { return int64(s.Latency) },
	} {
		sorted := slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(getFeature(a), getFeature(b)) })
		for binCount := 2; binCount <= min(256, len(samples)/10); binCount *= 2 {
			// Bins hold equal numbers of samples, except that equal features share a bin.
			symbols, bins := make([]int, len(sorted)), make([]int, len(sorted))
			for index, sample := range sorted {
				symbols[index], bins[index] = sample.Symbol, index*binCount/len(sorted)
				if index > 0 && getFeature(sample) == getFeature(sorted[index-1]) {
					bins[index] = bins[index-1]
				}
			}
			estimate.BitsPerSymbol = max(estimate.BitsPerSymbol, computeMutualInformation(symbols, bins))
		}
	}
	// Bins of equal width isolate the rare symbols that bins of equal counts would mix with others.
	for _, binWidth := range []time.Duration{time.Millisecond, 4 * time.Millisecond} {
		symbols, bins := make([]int, len(samples)), make([]int, len(samples))
		for index, sample := range samples {
			symbols[index], bins[index] = sample.Symbol, int(sample.Latency/binWidth)
		}
		estimate.BitsPerSymbol = max(estimate.BitsPerSymbol, computeMutualInformation(symbols, bins))
	}
	return estimate
}

// computeMutualInformation predicts each symbol from the other
// samples of its bin. Unlike the empirical mutual information, the result has no upward bias.
func computeMutualInformation(symbols, bins []int) (bits float64) {
	const priorCount = 1.0
	frequencies := map[int]float64{}
	binCounts, jointCounts := map[int]float64{}, map[[2]int]float64{}
	for index, symbol := range symbols {
		frequencies[symbol] += 1 / float64(len(symbols))
		binCounts[bins[index]]++
		jointCounts[[2]int{symbol, bins[index]}]++
	}
	for pair, count := range jointCounts {
		probability := (count - 1 + priorCount*frequencies[pair[0]]) / (binCounts[pair[1]] - 1 + priorCount)
		bits += count / float64(len(symbols)) * math.Log2(probability/frequencies[pair[0]])
	}
	return bits
}
