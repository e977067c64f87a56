package flowcontrol

import (
	"math"
	"time"
)

// decayingValue halves every halfLife. A clock that steps back counts as one that steps forward.
type decayingValue struct {
	halfLife  time.Duration
	value     float64
	updatedAt time.Time
}

// newDecayingSum returns a value that converges on what addValue takes in each period.
func newDecayingSum(period time.Duration) decayingValue {
	return decayingValue{halfLife: time.Duration(math.Ln2 * float64(period))}
}

func (d *decayingValue) getValue(now time.Time) float64 {
	if d.value == 0 {
		return 0
	}
	return d.value * math.Exp2(-now.Sub(d.updatedAt).Abs().Seconds()/d.halfLife.Seconds())
}

func (d *decayingValue) setValue(value float64, now time.Time) { d.value, d.updatedAt = value, now }

func (d *decayingValue) getDuration(now time.Time) time.Duration {
	return time.Duration(d.getValue(now))
}

// raiseValue keeps the maximum.
func (d *decayingValue) raiseValue(value float64, now time.Time) {
	d.setValue(max(d.getValue(now), value), now)
}

// addValue returns the sum.
func (d *decayingValue) addValue(added float64, now time.Time) float64 {
	d.setValue(d.getValue(now)+added, now)
	return d.value
}
