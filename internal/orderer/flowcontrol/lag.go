package flowcontrol

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// A sustained lag is excessive from maxSustainedLag, until it has fallen to resumeSustainedLag.
	maxSustainedLag    = 3*time.Second + timing.MaxUsualReleaseDelay
	resumeSustainedLag = maxSustainedLag - time.Second
	// One release adds at most lagIncrement to the sustained lag, so an outage does not count as slow execution.
	// Each lagIncrement that an excessive lag grows shows that the slowdown is too low.
	lagIncrement = 500 * time.Millisecond
)

// lagMonitor finds a backlog of blocks that declare too little work to fill a window, such as copies of large values.
type lagMonitor struct {
	// lag is the age of the oldest owed block at the last release, and sustainedLag the part of it that arose gradually.
	lag, sustainedLag time.Duration
	// lowestLag is the minimum of sustainedLag while that is excessive, and otherwise zero.
	lowestLag time.Duration
}

func (m *lagMonitor) addSample(lag time.Duration) {
	m.lag, m.sustainedLag = lag, max(m.sustainedLag+min(lag-m.lag, lagIncrement), 0)
	if m.sustainedLag >= maxSustainedLag || m.lowestLag > 0 && m.sustainedLag > resumeSustainedLag {
		m.lowestLag = min(cmp.Or(m.lowestLag, m.sustainedLag), m.sustainedLag)
	} else {
		m.lowestLag = 0
	}
}

// selectStep returns zero unless the lag is excessive.
func (m *lagMonitor) selectStep() step {
	if m.lowestLag == 0 {
		return 0
	}
	return step(min(1+(m.sustainedLag-m.lowestLag)/lagIncrement, time.Duration(maxSlowdownStep)))
}
