package flowcontrol

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

// maxPeriod is a multiple of all periods. They are at most a factor of 1.5 apart, except for the last one.
const maxPeriod = 96 * time.Millisecond

// roundUpToPeriod returns the shortest period of at least interval, or else maxPeriod.
func roundUpToPeriod(interval time.Duration) time.Duration {
	period := minBlockInterval
	for period < min(interval, maxPeriod) || maxPeriod%period != 0 {
		period += time.Millisecond
	}
	return period
}

// periodSelector chooses the time between the proposals of a collection whose batches close in phase with them.
//
// A leader can propose only once its previous block is notarized. With a shorter period than that takes, it would miss
// the ends of the bursts, and the additional batches would only slow it down. See journal/critical-path.md.
type periodSelector struct {
	notarizationTime timing.LatencyEstimator
	period           time.Duration
}

func (s *periodSelector) addNotarizationTime(sample time.Duration) {
	s.notarizationTime.AddSample(min(sample, 2*s.period))
}

// selectPeriod keeps the last period while that is near the ideal one, since a change takes the origins a few blocks.
func (s *periodSelector) selectPeriod(costInterval time.Duration) time.Duration {
	ideal := max(costInterval, min(s.notarizationTime.GetSmoothed()*3/2, saturatedInterval))
	// One slow voter makes the quorum wait a little longer, for the slowest of the others. The next period is up to
	// half as long again, so a period stays while a notarization still fits in it.
	minPeriod := max(costInterval*5/6, min(s.notarizationTime.GetSmoothed()*9/8, saturatedInterval))
	if s.period < minPeriod || s.period > ideal*3/2 {
		s.period = roundUpToPeriod(ideal * 5 / 6)
	}
	return s.period
}
