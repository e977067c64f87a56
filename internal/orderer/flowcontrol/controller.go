package flowcontrol

import "time"

const (
	// An interval has only maxIntervalStep+1 values, since it tells another company about this one's load.
	maxIntervalStep step = 15
	// MaxInterval is the longest interval that a cluster can request.
	MaxInterval = 4 * time.Second
	minInterval = MaxInterval >> (maxIntervalStep / 2)

	// The interval rises after increasePeriod of samples above it, and falls by one step for each decreasePeriod in
	// which most samples are far below it, or by two if all are. Each change costs many messages.
	// A sample counts as at most half of increasePeriod, so one stall raises nothing.
	increasePeriod, decreasePeriod = 200 * time.Millisecond, 500 * time.Millisecond
)

// getInterval returns zero for step zero, and then minInterval times 1, 1.5, 2, 3, 4, 6 and so on.
func (s step) getInterval() time.Duration {
	if s == 0 {
		return 0
	}
	return minInterval << ((s - 1) / 2) * time.Duration(3-s%2) / 2
}

// selectStep returns the highest step within interval.
func selectStep(interval time.Duration) (selected step) {
	for selected < maxIntervalStep && (selected+1).getInterval() <= interval {
		selected++
	}
	return selected
}

// controller makes one orderer's interval as long as the delay that a transaction has in the cluster's queues.
// Such an interval at most doubles that delay, and leaves an overloaded node fewer blocks until the queues are short.
type controller struct {
	step step
	// The consecutive samples above the interval cover excessDuration. lowestStep is their minimum.
	excessDuration time.Duration
	lowestStep     step
	// The samples since the last change cover heldDuration. Those that are not far below the interval cover neededDuration.
	heldDuration, neededDuration time.Duration
}

// addSample takes the current delay, which has held for duration.
func (c *controller) addSample(delay, duration time.Duration) {
	if c.heldDuration += duration; delay > c.step.getInterval()/2 {
		c.neededDuration += duration
	}
	switch sampled, duration := selectStep(delay), min(duration, increasePeriod/2); {
	case sampled <= c.step:
		c.excessDuration = 0
	case c.excessDuration == 0:
		c.excessDuration, c.lowestStep = duration, sampled
	default:
		c.excessDuration, c.lowestStep = c.excessDuration+duration, min(c.lowestStep, sampled)
	}
	if c.excessDuration >= increasePeriod {
		*c = controller{step: c.lowestStep}
	} else if c.heldDuration >= decreasePeriod {
		if c.step > 0 && 2*c.neededDuration < c.heldDuration {
			c.step--
		}
		if c.step > 0 && c.neededDuration == 0 {
			c.step--
		}
		c.heldDuration, c.neededDuration = 0, 0
	}
}
