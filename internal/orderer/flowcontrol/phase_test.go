package flowcontrol

import (
	"math"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestProposalFollowsTheEndOfABurst(t *testing.T) {
	const burstMs = 3
	var arrivals arrivalPhases
	for _, periodMs := range []int{8, 12, 32} {
		period := time.Duration(periodMs) * time.Millisecond
		// Each burst start must also replace the previous one.
		for startMs := range periodMs {
			for round := range 200 {
				for offsetMs := range burstMs + 1 {
					arrivals.addArrival(10, getTestTime(round*periodMs+startMs+offsetMs))
				}
				arrivals.applyDecay()
			}
			burstEnd := getTestTime(startMs + burstMs)
			proposedAt := getNextInPhase(burstEnd.Add(-period), arrivals.findBestPhase(period), period)
			if delay := proposedAt.Sub(burstEnd); delay != phaseResolution {
				t.Errorf("period %v, burst from %d ms: the proposal is %v after its end", period, startMs, delay)
			}
		}
	}
}

func TestOriginsWithDifferentClocksCloseBatchesTogether(t *testing.T) {
	const interval = 16 * time.Millisecond
	var expected time.Time
	for _, skew := range []time.Duration{0, 5 * time.Millisecond, -1003 * time.Millisecond} {
		var clock leaderClock
		for height := range 1000 {
			header := &ledger.Header{Header: wire.Header{TimestampNs: getTestTime(16 * height).UnixNano()}}
			clock.noteDelivered(header, getTestTime(16*height+10+height%3).Add(skew))
		}
		closedAt := getNextInPhase(getTestTime(20_000).Add(skew), -clock.offset, interval).Add(-skew)
		if skew == 0 {
			expected = closedAt
		} else if difference := closedAt.Sub(expected); difference.Abs() > 100*time.Microsecond {
			t.Errorf("a clock skew of %v moves the batch by %v", skew, difference)
		}
	}
}

func TestAnyPhaseKeepsTheDelayNearOnePeriod(t *testing.T) {
	const period = 8 * time.Millisecond
	for _, phase := range []time.Duration{0, 1, -1, period, time.Hour, math.MaxInt64, math.MinInt64} {
		for previousMs := range 8 {
			previous := getTestTime(previousMs)
			if delay := getNextInPhase(previous, phase, period).Sub(previous); delay < period/2 || delay > period*3/2 {
				t.Errorf("phase %v gives a delay of %v", phase, delay)
			}
		}
	}
}

func TestPeriodCoversTheNotarizationAndIgnoresJitter(t *testing.T) {
	var selector periodSelector
	// The table is in milliseconds.
	for _, test := range []struct{ notarizationTime, cost, minPeriod, maxPeriod time.Duration }{
		{1, 3, 3, 3}, {8, 3, 12, 16}, {8, 25, 24, 32}, {500, 3, 32, 32}, {1, 3, 3, 4},
	} {
		periods := map[time.Duration]bool{}
		for round := range time.Duration(200) {
			period := selector.selectPeriod(test.cost * time.Millisecond)
			selector.addNotarizationTime(test.notarizationTime * time.Millisecond * (8 + round%5) / 10)
			if round >= 100 {
				periods[period] = true
			}
		}
		if actual := selector.period / time.Millisecond; len(periods) != 1 || actual < test.minPeriod || actual > test.maxPeriod {
			t.Errorf("%+v: the periods are %v", test, periods)
		}
	}
}

func TestFaultyLeaderCannotMoveTheBatchIntervalOutOfRange(t *testing.T) {
	saturated, _ := newTestSchedule(false)
	idle, _ := newTestSchedule(false)
	deliverLoad(saturated, 100, 40_000)
	for _, periodMs := range []uint32{0, 1, 7, 33, math.MaxUint32} {
		for _, s := range []*Schedule{saturated, idle} {
			s.clock.noteDelivered(&ledger.Header{Header: wire.Header{PeriodMs: periodMs}}, getTestTime(0))
		}
		if interval := saturated.GetBatchInterval(); interval < saturatedInterval/2 || interval > saturatedInterval*3/2 || idle.GetBatchInterval() > saturatedInterval {
			t.Errorf("a period of %d ms gives a batch interval of %v, and of %v in an idle cluster", periodMs, interval, idle.GetBatchInterval())
		}
	}
}
