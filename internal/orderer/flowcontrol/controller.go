package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// An interval has only maxIntervalStep+1 values, since it tells another company about this one's load. A
	// collection's own pacing covers those below minInterval.
	maxIntervalStep step = 15
	// MaxInterval is the longest interval that a cluster can request.
	MaxInterval = 4 * time.Second
	minInterval = MaxInterval >> (maxIntervalStep / 2)

	// A transaction takes about eventsPerTransaction successive events. A sample is late if that many such waits
	// exceed the interval, within these bounds.
	eventsPerTransaction = 32
	minLatenessLimit     = 5 * time.Millisecond
	maxLatenessLimit     = 15 * time.Millisecond
	// An increase reaches at least latenessFactor times the lowest late sample, since a long queue yields few samples.
	latenessFactor     = 16
	singleSampleFactor = 4
	// An overload begins once every sample for overloadCollectionTime, divided by the active collections, has been late.
	// A virtual machine's other tenants cause short delays, and only many collections build a backlog within a longer one.
	overloadCollectionTime = 6 * time.Second
	maxOverloadDuration    = time.Second
	// The interval rises by one step for each increasePeriod of late samples, and falls by one for each decreasePeriod
	// in which most samples are not late.
	// A sample counts as at most half of increasePeriod, so a single stall is no overload.
	increasePeriod = 150 * time.Millisecond
	decreasePeriod = 500 * time.Millisecond
	// It falls by two steps if the prompt samples exceed the late ones by idleMajority, which allows about one late sample.
	idleMajority = int(decreasePeriod/probePeriod) - 3

	// The active collections bound the interval. No orderer exceeds maxBlocksPerSecond, and an overload that
	// persists at minBlocksPerSecond has another cause than the number of blocks.
	minBlocksPerSecond = 32
	maxBlocksPerSecond = 1000

	// The filters and executors are overloaded if the median of the pacer's queueing delays exceeds maxQueueingDelay.
	maxQueueingDelay    = 100 * time.Millisecond
	firewallSampleCount = 63
)

// getInterval returns zero for step zero, and then minInterval times 1, 1.5, 2, 3, 4, 6 and so on.
func (s step) getInterval() time.Duration {
	if s == 0 {
		return 0
	}
	return minInterval << ((s - 1) / 2) * time.Duration(3-s%2) / 2
}

// selectStep returns the highest step within interval, and at least 1.
func selectStep(interval time.Duration) step {
	selected := step(1)
	for selected < maxIntervalStep && (selected+1).getInterval() <= interval {
		selected++
	}
	return selected
}

// controller finds the shortest block interval at which one orderer measures no overload.
type controller struct {
	step step
	// The consecutive late samples since the last increase cover lateDuration. lowestLateness is their minimum.
	lateDuration, lowestLateness time.Duration
	// lateMajority is the number of late samples since periodStartedAt, less that of the others.
	lateMajority    int
	periodStartedAt time.Time
	// queueingDelays holds the samples since the last increase.
	queueingDelays *timing.MedianWindow
}

// addLateness takes a sample of the probe, and the number of shared collections that have recently had a batch or a block.
func (c *controller) addLateness(lateness time.Duration, activeCount int, now time.Time) {
	c.countSample(lateness)
	roundTime := time.Duration(activeCount) * time.Second // At one block per second.
	switch {
	case activeCount == 0:
		c.step, c.lateDuration = 0, 0
	case c.isOverloaded(activeCount):
		c.step = max(c.step+1, selectStep(max(roundTime/maxBlocksPerSecond, latenessFactor*c.lowestLateness)))
		c.lateDuration, c.lateMajority, c.periodStartedAt = 0, 0, now
		c.queueingDelays.Reset()
	case c.step > 0 && lateness >= increasePeriod:
		// The next sample would come after the other members' timeouts.
		c.step = max(c.step, selectStep(singleSampleFactor*lateness))
	case c.step > 0 && timing.GetRemaining(decreasePeriod, c.periodStartedAt, now) == 0:
		if c.lateMajority < 0 {
			c.step--
		}
		if c.step > 0 && c.lateMajority <= -idleMajority {
			c.step--
		}
		c.lateMajority, c.periodStartedAt = 0, now
	}
	c.step = min(c.step, selectStep(roundTime/minBlocksPerSecond))
}

func (c *controller) countSample(lateness time.Duration) {
	if lateness <= min(max(c.step.getInterval()/eventsPerTransaction, minLatenessLimit), maxLatenessLimit) {
		c.lateDuration, c.lowestLateness = 0, 0
		c.lateMajority--
		return
	}
	if c.lateDuration == 0 || lateness < c.lowestLateness {
		c.lowestLateness = lateness
	}
	c.lateDuration += min(probePeriod+lateness, increasePeriod/2)
	c.lateMajority++
}

func (c *controller) isOverloaded(activeCount int) bool {
	minDuration := increasePeriod
	if c.step == 0 {
		minDuration = min(max(overloadCollectionTime/time.Duration(activeCount), increasePeriod), maxOverloadDuration)
	}
	return c.lateDuration >= minDuration || c.queueingDelays.IsFull() && c.queueingDelays.GetMedian() > maxQueueingDelay
}
