package deadline

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A collection's longest age in a period is an outlier above outlierFactor times a reference, plus outlierMargin.
	// The reference is that of the slowest collection outside the slowest part, which is one in referenceDivisor and at least one.
	outlierFactor, outlierMargin, referenceDivisor = 3, 8 * time.Millisecond, 8
)

// estimator finds the levels that the certification times justify. All of its state is secret.
type estimator struct {
	collections []collectionAges
	groups      []outsideAges
	// overloadedAt is the last time at which the shared delay was long.
	overloadedAt time.Time
}

type collectionAges struct {
	regretTable
	groups groupSet
	// ages holds the times from acceptance to certification in the running period.
	ages []time.Duration
	// The first sampledCount releases of the backlog have been added to ages. They were certified by certifiedAt.
	sampledCount int
	certifiedAt  time.Time
	// During a review, pendingAge is as in sample, and isWaiting is true if the backlog waits only for its deadlines.
	pendingAge time.Duration
	isWaiting  bool
}

// outsideAges describes the shared delay from the view of all collections outside one group.
type outsideAges struct {
	regretTable
	groupIndex int
}

func newEstimator(groups []groupSet) estimator {
	e, used := estimator{collections: make([]collectionAges, len(groups))}, groupSet(0)
	for index, set := range groups {
		e.collections[index].groups, used = set, used|set
	}
	for index := range groupCount {
		if used.hasGroup(index) {
			e.groups = append(e.groups, outsideAges{groupIndex: index})
		}
	}
	return e
}

// getLongest requires that c.ages is sorted.
func (c *collectionAges) getLongest() time.Duration { return c.ages[len(c.ages)-1] }

// endPeriod adds the period's samples to the tables.
func (e *estimator) endPeriod(shared level, own []level, spentBits float64, price latencyPrice, now time.Time) {
	if levelDelays[shared] > minLongDelay || e.overloadedAt.After(now) {
		e.overloadedAt = now
	}
	var active []*collectionAges
	totals, isAnyWaiting, commonAge := periodTotals{spentBits: spentBits}, false, time.Duration(0)
	for index := range e.collections {
		c := &e.collections[index]
		if isAnyWaiting = isAnyWaiting || c.isWaiting; len(c.ages) > 0 {
			slices.Sort(c.ages)
			active, totals.releaseCount = append(active, c), totals.releaseCount+len(c.ages)
		}
	}
	if len(active) > 0 {
		commonAge = e.sampleGroups(excludeOutliers(active), totals, shared, price, now)
	} else if isAnyWaiting {
		for index := range e.groups {
			e.groups[index].repeatSample(e.findPendingAge(&e.groups[index], shared), shared, price, now)
		}
	}
	for index := range e.collections {
		c, current := &e.collections[index], max(shared, own[index])
		if len(c.ages) > 0 {
			s := newSample(c.ages, periodTotals{releaseCount: totals.releaseCount}, current)
			// A stall of many collections concerns the shared delay, and so do the last releases of an overload.
			s.canRaise = (commonAge <= levelDelays[shared] || s.longest > outlierFactor*commonAge) && now.Add(-s.longest-reviewPeriod).After(e.overloadedAt)
			s.share, s.pendingAge = float64(len(c.ages))/float64(totals.releaseCount), c.pendingAge
			c.addSample(s, current, price, now)
		} else if c.isWaiting && own[index] > 0 {
			c.repeatSample(0, current, price, now)
		}
		c.ages, c.pendingAge, c.isWaiting = c.ages[:0], 0, false
	}
}

// excludeOutliers removes the collections that are far slower than most. At least one remains.
func excludeOutliers(active []*collectionAges) []*collectionAges {
	slices.SortStableFunc(active, func(a, b *collectionAges) int { return cmp.Compare(b.getLongest(), a.getLongest()) })
	reference := active[min(max(len(active)/referenceDivisor, 1), len(active)-1)].getLongest()
	return slices.DeleteFunc(active, func(c *collectionAges) bool { return c.getLongest() > outlierFactor*reference+outlierMargin })
}

// sampleGroups returns the longest age that remains after the exclusion of any one group.
func (e *estimator) sampleGroups(active []*collectionAges, totals periodTotals, shared level, price latencyPrice, now time.Time) (commonAge time.Duration) {
	commonAge = math.MaxInt64
	var ages []time.Duration
	for index := range e.groups {
		group := &e.groups[index]
		isOutside := func(c *collectionAges) bool { return !c.groups.hasGroup(group.groupIndex) }
		// A group that is active alone may lower the shared delay.
		hasOthers := slices.ContainsFunc(active, isOutside)
		ages = ages[:0]
		for _, c := range active {
			if isOutside(c) || !hasOthers {
				ages = append(ages, c.ages...)
			}
		}
		slices.Sort(ages)
		s := newSample(ages, totals, shared)
		if s.canRaise, commonAge = hasOthers, min(commonAge, s.longest); !hasOthers {
			commonAge = 0
		}
		s.pendingAge = e.findPendingAge(group, shared)
		group.addSample(s, shared, price, now)
	}
	return commonAge
}

// findPendingAge returns sample.pendingAge for the collections outside group that rely on the shared delay.
func (e *estimator) findPendingAge(group *outsideAges, shared level) (age time.Duration) {
	for index := range e.collections {
		if c := &e.collections[index]; !c.groups.hasGroup(group.groupIndex) && c.pendingAge < levelDelays[shared]+minOutageTime {
			age = max(age, c.pendingAge)
		}
	}
	return age
}

// chooseSharedLevel returns a higher level only if that is justified without any one group.
func (e *estimator) chooseSharedLevel(current level, rule changeRule) level {
	chosen := level(maxLevel)
	for index := range e.groups {
		chosen = min(chosen, e.groups[index].chooseLevel(current, rule))
	}
	return chosen
}
