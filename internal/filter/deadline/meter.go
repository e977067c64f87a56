package deadline

import (
	"math"
	"time"
)

// Meter estimates the information in a filter's release times, as the length of a code for them.
//
// The outer side can compute when each release is due. It learns only which releases missed that time,
// and by how many permitted times. The zero value is ready for use.
type Meter struct {
	// punctualCount is the number of releases since the last late one that left when they were due.
	punctualCount              int
	lastPunctualAt, lastLateAt time.Time
}

// runLengthFactor makes log2(runLengthFactor * n) the length of a prefix code for n up to 1,600.
const runLengthFactor = 8

// MeasureDeparture returns the bits that the next departure reveals.
func (m *Meter) MeasureDeparture(departure Departure) (bitCount float64) {
	if departure.MissCount == 0 {
		m.punctualCount++
		if !departure.SendAt.Equal(m.lastLateAt) {
			m.lastPunctualAt = departure.SendAt
		}
		return 0
	}
	// A stall of the whole cluster is paid for once. A further collection shows only that it resumes at the same time.
	if departure.SendAt.Equal(m.lastLateAt) && m.lastPunctualAt.Before(departure.DueAt) {
		return 1
	}
	runLength, missCount := float64(m.punctualCount+1), float64(departure.MissCount)
	m.punctualCount, m.lastLateAt = 0, departure.SendAt
	return math.Log2(runLengthFactor*runLength) + math.Log2(missCount*(missCount+1))
}
