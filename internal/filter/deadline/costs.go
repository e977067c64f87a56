package deadline

import (
	"math"
	"slices"
	"time"
)

// level is an index in levelDelays.
type level int

const (
	levelsPerOctave = 12
	maxLevel        = 148
)

// levelDelays rises geometrically from Resolution to about 10 s.
var levelDelays = func() (delays [maxLevel + 1]time.Duration) {
	for index := range delays {
		delays[index] = time.Duration(float64(Resolution) * math.Exp2(float64(index)/levelsPerOctave))
	}
	return delays
}()

// findLevel returns the lowest level with at least the given delay, or maxLevel.
func findLevel(delay time.Duration) level {
	index, _ := slices.BinarySearch(levelDelays[:maxLevel], delay)
	return level(index)
}

// These constants affect only the latency, and never the limit. journal/release-margin.md has their measurements.
const (
	// A miss costs about baseMissBits, and missBitsPerOctave more for each doubling of the releases in its period.
	// Several misses in one period cost that times their count to the power of missCountPower.
	baseMissBits, missBitsPerOctave, missCountPower = 3.5, 1.4, 0.45
	// A delay that equals a sample's longest age is assumed to miss with about nearMissProbability, and one with maxMarginFactor times that margin never.
	nearMissProbability, maxMarginFactor = 0.5, 2

	// roundingSlack is the mean time by which rounding postpones a deadline.
	roundingSlack = Resolution / 2

	// The price and the tail's power rise from an empty to a full bucket, with this power of the fill ratio. The prices are for tunedBitsPerSecond.
	fillPower, tunedBitsPerSecond = 3.2, 5
	emptyPrice, fullPrice         = 0.4, 55
	emptyTailPower, fullTailPower = 3.2, 8

	// A margin counts from minMargin plus minMarginRatio of the base. The wait beyond the median counts in units of that plus excessScale.
	minMargin, minMarginRatio, excessScale = time.Millisecond, 0.25, 150 * time.Millisecond
	// minExcessPrice lets a long delay fall within seconds at any balance.
	minExcessPrice = 0.7
)

// sample describes the ages at which some releases were certified in one review period.
type sample struct {
	// ages is ascending, and not empty.
	ages []time.Duration
	// missBits is about the price of one miss.
	missBits float64
	// share is these releases' part of all releases in the period.
	share float64
	// canRaise is false if the sample must not count in favor of a longer delay.
	canRaise bool
	// isOutlier is true if a collection was far slower than the others, and so not in a stall of the machines.
	isOutlier bool
}

// newSample takes the number of releases of all collections in the period.
func newSample(ages []time.Duration, totalCount int) sample {
	return sample{ages: ages, share: float64(len(ages)) / float64(totalCount), missBits: baseMissBits + missBitsPerOctave*math.Log2(float64(totalCount))}
}

func (s sample) getMedian() time.Duration  { return s.ages[(len(s.ages)-1)/2] }
func (s sample) getLongest() time.Duration { return s.ages[len(s.ages)-1] }

// costModel converts latency into bits. It is public.
//
// A delay's margin is its distance from the usual age. Latency is priced by the logarithm of the margin, and not of the delay.
// One price then spends the budget at any scale, and in an outer row too, whose ages lie closely around the next row's delay.
type costModel struct {
	// fill is the part of the bucket's capacity that the collections in question may spend.
	fill float64
	// price is in bit/s, for each factor e of the margin. It rises with fill, so the balance settles where the misses cost the budget.
	price float64
	// The probability of a miss is assumed to fall with this power of the margin. A filter with few bits thus keeps a wide margin.
	tailPower float64
}

// newCostModel takes the debt of the collections in question.
func newCostModel(bits *bucket, debt float64) costModel {
	fill := max(bits.balance-debt, 0) / bits.capacity
	weight := math.Pow(fill, fillPower)
	return costModel{
		fill: fill, price: (emptyPrice + weight*(fullPrice-emptyPrice)) * bits.bitsPerSecond / tunedBitsPerSecond,
		tailPower: emptyTailPower + weight*(fullTailPower-emptyTailPower),
	}
}

// computeCosts returns, by level, the bits that its misses in s would have cost, plus the price of its latency for the given time.
// base is at most the median of s.
func (m costModel) computeCosts(s sample, base time.Duration, seconds float64) (costs [maxLevel + 1]float64) {
	median, longest, coveredCount, missBits := s.getMedian(), s.getLongest(), -1, s.missBits
	cutoff := math.Pow(maxMarginFactor, -m.tailPower)
	for candidate, delay := range levelDelays {
		if delay < longest {
			if count, _ := slices.BinarySearch(s.ages, delay+1); count != coveredCount {
				coveredCount, missBits = count, s.missBits*math.Pow(float64(len(s.ages)-count), missCountPower)
			}
		} else if missBits > 0 {
			missBits = s.missBits * nearMissProbability * max(math.Pow(float64(longest-base)/float64(delay-base+roundingSlack), m.tailPower)-cutoff, 0)
		}
		// A release that is late waits for its certification in any case.
		wait := max(delay, median)
		margin := float64(wait-base+minMargin) + minMarginRatio*float64(base)
		excess := float64(wait-median) / float64(median+excessScale)
		costs[candidate] = missBits + seconds*s.share*(m.price*(math.Log(margin)+excess)+minExcessPrice*excess)
	}
	return costs
}
