package deadline

import (
	"math"
	"slices"
	"time"
)

// These constants affect only the latency, and never the limit. journal/release-margin.md has their measurements.
const (
	// A delay changes once another level would have saved this many bits. A change costs about 14.
	raiseRegret, lowerRegret = 20, 18
	// One sample adds only a part of raiseRegret, so that a single stall, however long, raises no delay. A rise thus takes three samples,
	// or two for an outlier and below minAmpleFill. A sample counts by drainWeight while a backlog shrinks.
	maxSampleRatio, maxUrgentSampleRatio, minAmpleFill, drainWeight = 0.36, 0.85, 0.15, 0.4
	// An empty bucket cannot pay for a fall that goes too far. The shortest delay that it chooses halves with each fillPerHalving.
	minDelayWhenEmpty, fillPerHalving = 180 * time.Millisecond, 0.04
	// regretTable.base follows a rising median with the time constant baseSeconds, divided by the fill ratio.
	// The margin beyond a growing latency is therefore wider when the bits allow only few changes.
	baseSeconds = 1.2
	// maxSampleDuration limits the time for which one sample of a sparse collection stands.
	maxSampleDuration = 8 * time.Second
	// Executors may be idle only on account of a delay above minLongDelay. In the last row, its first fall
	// therefore has at most firstFallLevels, and each further one fallGrowth times the last.
	minLongDelay                = 200 * time.Millisecond
	firstFallLevels, fallGrowth = 3, 3
)

// regretTable is secret. It holds, for each level, the most bits that it would have saved against
// the current one from any moment until now. That is the statistic of a CUSUM test, which needs no window.
type regretTable struct {
	regrets [maxLevel + 1]float32
	// median and share are those of the last sample, at sampledAt.
	median    time.Duration
	share     float64
	sampledAt time.Time
	// base is the usual age. In an outer row it is the next row's delay plus the hops.
	base time.Duration
	// During a review, pendingAge is that of the oldest release that is not certified, unless its collection is in an outage.
	pendingAge time.Duration
	lastChange level
}

func (t *regretTable) addSample(s sample, current level, model costModel, now time.Time) {
	median, maxSavedBits := s.getMedian(), t.limitSavedBits(s, current, model)
	seconds := min(now.Sub(t.sampledAt).Abs(), maxSampleDuration).Seconds()
	t.base = min(t.base+time.Duration(float64(median-t.base)*seconds/(seconds+baseSeconds/max(model.fill, 0.01))), median)
	t.median, t.share, t.sampledAt = median, s.share, now
	costs := model.computeCosts(s, t.base, seconds)
	// Scaling keeps the order of the higher levels.
	scale := min(maxSavedBits/max(costs[current]-slices.Min(costs[current:]), 1e-9), 1)
	for candidate, cost := range costs {
		savedBits := costs[current] - cost
		if level(candidate) > current && savedBits > 0 {
			savedBits *= scale
		}
		t.regrets[candidate] = max(t.regrets[candidate]+float32(savedBits), 0)
	}
}

// limitSavedBits returns the most that s may add to the regret of a level above current.
func (t *regretTable) limitSavedBits(s sample, current level, model costModel) float64 {
	if !s.canRaise {
		return 0
	}
	limit := maxSampleRatio * raiseRegret
	if s.isOutlier || model.fill < minAmpleFill {
		limit = maxUrgentSampleRatio * raiseRegret
	}
	if t.median > levelDelays[current] && s.getMedian() < t.median*4/5 {
		limit *= drainWeight
	}
	return limit
}

// repeatSample lets the delay fall while clients wait for it, and so cause no further samples.
func (t *regretTable) repeatSample(current level, model costModel, now time.Time) {
	if t.median > 0 {
		t.addSample(sample{ages: []time.Duration{t.median, 2 * t.median}, missBits: baseMissBits, share: t.share}, current, model, now)
	}
}

// chooseLevel returns current unless a regret justifies a change.
func (t *regretTable) chooseLevel(current level, fill float64, lowersInSteps bool) level {
	minDelay := max(t.pendingAge, time.Duration(float64(minDelayWhenEmpty)*math.Exp2(-fill/fillPerHalving)))
	best, bestExcess := current, 0.0
	for candidate, regret := range t.regrets {
		excess := float64(regret) - raiseRegret
		if level(candidate) < current {
			if excess = float64(regret) - lowerRegret; levelDelays[candidate] < minDelay {
				continue
			}
		}
		if excess > bestExcess {
			best, bestExcess = level(candidate), excess
		}
	}
	if best < current && lowersInSteps && t.share > 0.5 && levelDelays[current] > minLongDelay {
		return max(best, current-max(-t.lastChange*fallGrowth, firstFallLevels))
	}
	return best
}

// noteChange clears the regrets, except for those in favor of falling further.
func (t *regretTable) noteChange(current, next level) {
	keptCount := level(0)
	if next < current {
		keptCount = next
	}
	for candidate := range keptCount {
		t.regrets[candidate] = max(t.regrets[candidate]-t.regrets[next], 0)
	}
	clear(t.regrets[keptCount:])
	t.lastChange = next - current
}
