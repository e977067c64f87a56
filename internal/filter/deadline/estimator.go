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
}

type collectionAges struct {
	regretTable
	groups groupSet
	// ages holds the times from acceptance to certification in the running period.
	ages []time.Duration
	// The first sampledCount releases of the backlog have been added to ages. They were certified by certifiedAt.
	sampledCount int
	certifiedAt  time.Time
	// During a review, isWaiting is true if the backlog waits only for its deadlines.
	isWaiting bool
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
func (e *estimator) endPeriod(shared level, own []level, model costModel, getOwnModel func(collectionIndex int) costModel, now time.Time) {
	var active []*collectionAges
	totalCount, isAnyWaiting, commonAge := 0, false, time.Duration(0)
	for index := range e.collections {
		c := &e.collections[index]
		if isAnyWaiting = isAnyWaiting || c.isWaiting; len(c.ages) > 0 {
			slices.Sort(c.ages)
			active, totalCount = append(active, c), totalCount+len(c.ages)
		}
	}
	for index := range e.groups {
		group := &e.groups[index]
		if group.pendingAge = e.findPendingAge(group, shared); len(active) == 0 && isAnyWaiting {
			group.repeatSample(shared, model, now)
		}
	}
	if len(active) > 0 {
		commonAge = e.sampleGroups(excludeOutliers(active), totalCount, shared, model, now)
	}
	for index := range e.collections {
		c, current := &e.collections[index], max(shared, own[index])
		if len(c.ages) > 0 {
			s := newSample(c.ages, totalCount)
			// A stall of many collections concerns the shared delay.
			s.isOutlier = s.getLongest() > outlierFactor*commonAge
			s.canRaise = s.isOutlier || commonAge <= levelDelays[shared]
			c.addSample(s, current, getOwnModel(index), now)
		} else if c.isWaiting && own[index] > 0 {
			c.repeatSample(current, getOwnModel(index), now)
		}
		c.ages, c.isWaiting = c.ages[:0], false
	}
}

// excludeOutliers removes the collections that are far slower than most. At least one remains.
func excludeOutliers(active []*collectionAges) []*collectionAges {
	slices.SortStableFunc(active, func(a, b *collectionAges) int { return cmp.Compare(b.getLongest(), a.getLongest()) })
	reference := active[min(max(len(active)/referenceDivisor, 1), len(active)-1)].getLongest()
	return slices.DeleteFunc(active, func(c *collectionAges) bool { return c.getLongest() > outlierFactor*reference+outlierMargin })
}

// sampleGroups returns the longest age that remains after the exclusion of any one group.
func (e *estimator) sampleGroups(active []*collectionAges, totalCount int, shared level, model costModel, now time.Time) (commonAge time.Duration) {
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
		s := newSample(ages, totalCount)
		if s.canRaise, commonAge = hasOthers, min(commonAge, s.getLongest()); !hasOthers {
			commonAge = 0
		}
		group.addSample(s, shared, model, now)
	}
	return commonAge
}

// findPendingAge returns regretTable.pendingAge for the collections outside group that rely on the shared delay.
func (e *estimator) findPendingAge(group *outsideAges, shared level) (age time.Duration) {
	for index := range e.collections {
		if c := &e.collections[index]; !c.groups.hasGroup(group.groupIndex) && c.pendingAge < levelDelays[shared]+minOutageTime {
			age = max(age, c.pendingAge)
		}
	}
	return age
}

// chooseSharedLevel returns a higher level only if that is justified without any one group.
func (e *estimator) chooseSharedLevel(current level, fill float64, lowersInSteps bool) level {
	chosen := level(maxLevel)
	for index := range e.groups {
		chosen = min(chosen, e.groups[index].chooseLevel(current, fill, lowersInSteps))
	}
	return chosen
}
