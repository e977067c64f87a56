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

// These constants affect only the latency, and never the limit. journal/release-delay.md has their measurements.
const (
	// A delay falls once a lower level would have saved this many bits. A change costs about 15, and a stall 15 to 30.
	lowerRegret = 35
	// A delay rises only to the lowest level with minRegretRatio of the highest regret.
	minRegretRatio = 0.85
	// overloadRaiseRegret replaces changeRule.raiseRegret during an overload, whose polls are costly.
	overloadRaiseRegret = 30
	// maxFirstRegret keeps a single stall, however long, from raising a delay.
	maxFirstRegret = 20
	// maxSampleDuration limits the time for which one sample of a sparse collection stands.
	maxSampleDuration = 8 * time.Second

	// A miss costs about baseMissBits, and missBitsPerOctave more for each doubling of the releases in its period.
	baseMissBits, missBitsPerOctave, maxMissOctaves = 3, 2.6, 6
	// The cost is multiplied by standingWeight if nearly all releases miss, and by drainWeight while a backlog shrinks.
	standingWeight, drainWeight = 2.5, 0.25
	// A period with a longest age of up to maxFrequentMissRatio delays may have had several misses, and counts with its actual price.
	maxFrequentMissRatio = 4
	// A delay that equals a sample's longest age is assumed to miss with about nearMissWeight, and one twice as far above its median never.
	nearMissWeight = 0.5
	// The wait beyond the median age counts in units of that age plus excessScale, up to maxExcessScale.
	excessScale, maxExcessScale = 100 * time.Millisecond, 600 * time.Millisecond
	// minExcessShare lets a long delay of a sparse collection fall.
	minExcessShare = 0.1

	// Unless bits are plentiful, the second rise in a row under a gradually growing load adds overshootLevels, since the load will probably grow further.
	// With few bits, any rise during an overload adds shortageOvershootLevels.
	overshootLevels, shortageOvershootLevels = 7, 18
	// Executors may be idle only on account of a delay above minLongDelay. In the last row, its first fall
	// therefore has at most firstFallLevels, and each further one fallGrowth times the last.
	minLongDelay                = 200 * time.Millisecond
	firstFallLevels, fallGrowth = 3, 3
	// With few bits, a delay falls no lower than minShortageDelay, and keeps twice the usual distance from the median age.
	minShortageDelay = 100 * time.Millisecond
)

// latencyPrice is what a filter would pay for a shorter delay, in bits per second.
type latencyPrice struct {
	// ratioBits is for each factor e, and excessBits for each unit by which the delay exceeds the median age.
	ratioBits, excessBits float64
}

// sample describes the ages at which some releases were certified in one review period.
type sample struct {
	median, longest time.Duration
	medianLevel     level
	// missBits is about what a delay below longest would have cost.
	missBits float64
	// pendingAge is that of the oldest release that is not certified, unless its collection is in an outage.
	pendingAge time.Duration
	// share is these releases' part of all releases in the period.
	share float64
	// canRaise is false if the sample must not count in favor of a longer delay.
	canRaise bool
}

// periodTotals describes a review period of all collections.
type periodTotals struct {
	releaseCount int
	spentBits    float64
}

// newSample takes ascending ages, and the totals of their period.
func newSample(ages []time.Duration, totals periodTotals, current level) sample {
	s := sample{median: ages[(len(ages)-1)/2], longest: ages[len(ages)-1], share: 1, canRaise: true}
	s.medianLevel = findLevel(s.median)
	s.missBits = baseMissBits + missBitsPerOctave*min(math.Log2(float64(totals.releaseCount)), maxMissOctaves)
	if len(ages) > 1 && ages[len(ages)/8] > levelDelays[current] {
		s.missBits *= standingWeight
	} else if s.longest > levelDelays[current] && s.longest < maxFrequentMissRatio*levelDelays[current] {
		s.missBits = max(s.missBits, min(totals.spentBits, standingWeight*s.missBits))
	}
	return s
}

// computeCost returns the bits that candidate would have spent, plus the price of its latency for the given time.
func (s sample) computeCost(candidate level, price latencyPrice, seconds float64) float64 {
	delay, missProbability := max(levelDelays[candidate], s.median), 1.0
	if levelDelays[candidate] >= s.longest {
		ratio := float64(s.longest-s.median) / float64(max(delay-s.median, 1))
		missProbability = nearMissWeight * max(ratio*ratio*ratio-0.125, 0)
	}
	latencyBits := s.share*price.ratioBits*float64(max(candidate, s.medianLevel))*(math.Ln2/levelsPerOctave) +
		max(s.share, minExcessShare)*price.excessBits*float64(delay-s.median)/float64(min(s.median+excessScale, maxExcessScale))
	return missProbability*s.missBits + seconds*latencyBits
}

// regretTable is secret. It holds, for each level, the most bits that it would have saved against
// the current one from any moment until now. That is the statistic of a CUSUM test, which needs no window.
type regretTable struct {
	regrets   [maxLevel + 1]float32
	last      sample
	sampledAt time.Time
	// lastRise is the difference between the last two medians.
	lastRise time.Duration
	// lastChange is the last change of the level, at changedAt, when the median was medianAtChange.
	lastChange     level
	medianAtChange time.Duration
	changedAt      time.Time
}

func (t *regretTable) addSample(s sample, current level, price latencyPrice, now time.Time) {
	seconds, rise := min(now.Sub(t.sampledAt).Abs(), maxSampleDuration).Seconds(), s.median-t.last.median
	weighted := s
	if t.last.median > levelDelays[current] && s.median < t.last.median*4/5 {
		weighted.missBits *= drainWeight
	}
	// Two rises in a row predict a third.
	weighted.longest += min(3*max(min(rise, t.lastRise), 0), s.median/8)
	t.last, t.lastRise, t.sampledAt = s, rise, now
	currentCost := weighted.computeCost(current, price, seconds)
	for candidate := range level(maxLevel + 1) {
		savedBits := currentCost - weighted.computeCost(candidate, price, seconds)
		if candidate > current && !s.canRaise {
			savedBits = min(savedBits, 0)
		}
		if candidate > current && t.regrets[candidate] == 0 {
			savedBits = min(savedBits, maxFirstRegret)
		}
		t.regrets[candidate] = max(t.regrets[candidate]+float32(savedBits), 0)
	}
}

// repeatSample lets the delay fall while clients wait for it, and so cause no further samples.
func (t *regretTable) repeatSample(pendingAge time.Duration, current level, price latencyPrice, now time.Time) {
	if s := t.last; s.median > 0 {
		s.canRaise, s.pendingAge = false, pendingAge
		t.addSample(s, current, price, now)
	}
}

// changeRule holds the public conditions of a change.
type changeRule struct {
	raiseRegret                                      float32
	canLower, lowersInSteps, overshoots, needsMargin bool
}

// chooseLevel returns current unless a regret justifies a change.
func (t *regretTable) chooseLevel(current level, rule changeRule) level {
	best, bestExcess := current, float32(0)
	if rule.overshoots && t.last.median > minLongDelay {
		rule.raiseRegret = overloadRaiseRegret
	}
	for candidate, regret := range t.regrets {
		excess := regret - rule.raiseRegret
		if level(candidate) < current {
			if excess = regret - lowerRegret; !rule.canLower || levelDelays[candidate] < t.last.pendingAge {
				continue
			}
		}
		if excess > bestExcess {
			best, bestExcess = level(candidate), excess
		}
	}
	if best > current && !rule.needsMargin {
		best = current + level(slices.IndexFunc(t.regrets[current:], func(regret float32) bool { return regret >= minRegretRatio*t.regrets[best] }))
	}
	isGrowing := rule.overshoots && t.lastChange > 0 && t.last.median > t.medianAtChange*5/4 && t.last.median > levelDelays[current]*3/4
	switch {
	case best > current && rule.needsMargin && t.last.median > minLongDelay:
		return min(best+shortageOvershootLevels, maxLevel)
	case best > current && isGrowing && (best <= current+levelsPerOctave || t.sampledAt.Sub(t.changedAt) < maxSampleDuration):
		return min(best+overshootLevels, maxLevel)
	case best < current && rule.needsMargin:
		return min(max(findLevel(max(2*levelDelays[best]-t.last.median, minShortageDelay)), best), current-1)
	case best < current && rule.lowersInSteps && t.last.share > 0.5 && levelDelays[current] > minLongDelay:
		return max(best, current-max(-t.lastChange*fallGrowth, firstFallLevels))
	}
	return best
}

func (t *regretTable) noteChange(change level) {
	clear(t.regrets[:])
	t.lastChange, t.medianAtChange, t.changedAt = change, t.last.median, t.sampledAt
}
