package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/wire"
)

var firstBlockTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func buildFirstBlock(format Format) *Header {
	return &Header{Header: wire.Header{Height: 1, TimestampNs: firstBlockTime.UnixNano(), FormatVersion: format.Encode()}}
}

func buildTimedChild(parent *Header, step time.Duration) *Header {
	child := &Header{Header: wire.Header{Height: parent.Height + 1, FormatVersion: parent.FormatVersion}}
	child.TimestampNs = parent.TimestampNs + int64(step)
	child.ClockEra, child.LogTimeOffsetNs, child.LogTimeDebtNs = deriveClock(parent, child.TimestampNs)
	return child
}

func TestTimestampStepsBackOnlyFarAndInFormat2(t *testing.T) {
	for _, test := range []struct {
		format  Format
		step    time.Duration
		isValid bool
	}{
		{Format2, 1, true}, {Format2, 0, false}, {Format2, -2 * MaxClockError, false}, {Format2, -MinClockStepBack, true},
		{Format1, time.Hour, true}, {Format1, -time.Hour, false},
	} {
		parent := buildFirstBlock(test.format)
		if err := checkClock(buildTimedChild(parent, test.step), parent); (err == nil) != test.isValid {
			t.Errorf("step of %v in format %d has error %v", test.step, test.format, err)
		}
	}
}

func TestClockEraAndLogTimeMustFollowFromParent(t *testing.T) {
	parent := buildFirstBlock(Format2)
	for index, forge := range []func(*Header){func(h *Header) { h.ClockEra++ }, func(h *Header) { h.LogTimeOffsetNs++ }, func(h *Header) { h.LogTimeDebtNs++ }} {
		child := buildTimedChild(parent, time.Second)
		if forge(child); checkClock(child, parent) == nil {
			t.Errorf("forgery %d was accepted", index)
		}
	}
}

func TestVoterAcceptsChosenTimestampButNoLastingError(t *testing.T) {
	parent := buildFirstBlock(Format2)
	for lead := -5 * time.Minute; lead < 5*time.Minute; lead += 500 * time.Millisecond {
		now := firstBlockTime.Add(-lead)
		chosen := buildTimedChild(parent, time.Duration(ChooseTimestampNs(parent, now)-parent.TimestampNs))
		for _, skew := range []time.Duration{-MaxClockError, MaxClockError} {
			if err := CheckTimestamp(chosen, parent, now.Add(skew)); err != nil || checkClock(chosen, parent) != nil {
				t.Fatalf("the child of a parent %v ahead is refused at a skew of %v: %v", lead, skew, err)
			}
		}
		if lead > 2*time.Minute && CheckTimestamp(buildTimedChild(parent, 1), parent, now) == nil {
			t.Fatalf("a leader can keep the timestamp %v ahead", lead)
		}
	}
}

func TestSubmissionExpiresBeforeItsConvertedLogTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 4000 {
		header := buildTimedChild(buildFirstBlock([]Format{Format2, Format4}[index/2000]), time.Hour+time.Duration(random.Int64N(int64(time.Second))))
		header = buildTimedChild(header, []time.Duration{1, -3 * time.Hour}[random.IntN(2)])
		envelope := &wire.Envelope{Expiry: header.TimestampNs/int64(time.Second) + 2, ClockEra: header.ClockEra}
		logExpiry, wasExpired := header.ConvertToLogTime(envelope.Expiry), false
		for range 30 {
			step := 1 + time.Duration(random.Int64N(int64(time.Second/2)))
			if random.IntN(10) == 0 {
				step = []time.Duration{-1000 * time.Hour, 1000 * time.Hour}[random.IntN(2)]
			}
			child := buildTimedChild(header, step)
			if elapsed := time.Duration(child.GetLogTimeNs() - header.GetLogTimeNs()); elapsed <= 0 || elapsed > MaxLogTimeStep {
				t.Fatalf("a step of %v advances the log time by %v", step, elapsed)
			}
			if (wasExpired || child.GetLogTimeNs()/int64(time.Second) > logExpiry) && !child.IsExpired(envelope) {
				t.Fatalf("the submission can execute again after a step of %v", step)
			}
			header, wasExpired = child, child.IsExpired(envelope)
		}
	}
}

// measureLogTime returns the log time of RetryPeriod, if the clocks are wrong by clockError for one block in each interval.
func measureLogTime(format Format, interval, clockError time.Duration) time.Duration {
	const blockInterval = time.Minute
	first := buildFirstBlock(format)
	header := first
	for elapsed := blockInterval; elapsed <= RetryPeriod; elapsed += blockInterval {
		if header = buildTimedChild(header, blockInterval); elapsed%interval == 0 {
			header = buildTimedChild(buildTimedChild(header, clockError), -clockError)
		}
	}
	return time.Duration(header.GetLogTimeNs() - first.GetLogTimeNs())
}

func TestCorrectedClockErrorsDoNotAccumulate(t *testing.T) {
	for _, clockError := range []time.Duration{MinClockStepBack, 15 * time.Minute, 1000 * time.Hour} {
		for _, sign := range []time.Duration{1, -1} {
			for _, interval := range []time.Duration{time.Minute, time.Hour, RetryPeriod / 2} {
				if logTime := measureLogTime(Format4, interval, sign*clockError); logTime > RetryPeriod+MaxLogTimeStep+time.Second {
					t.Errorf("with an error of %v each %v, %v of log time pass in %v", sign*clockError, interval, logTime, RetryPeriod)
				}
			}
			if logTime := measureLogTime(Format4, 2*RetryPeriod/3, sign*clockError); logTime < RetryPeriod-Format4.GetRules().MaxLogTimeDebt {
				t.Errorf("with one error of %v, only %v of log time pass in %v", sign*clockError, logTime, RetryPeriod)
			}
		}
	}
}

// The rules of format 3 are released, so this is the limit of its retry period.
func TestFormat3ToleratesFiveClockJumpsPerRetryPeriod(t *testing.T) {
	for jumpCount, isTolerated := range map[time.Duration]bool{5: true, 8: false} {
		if logTime := measureLogTime(Format3, RetryPeriod/jumpCount, time.Hour); (logTime < OutcomeRetention) != isTolerated {
			t.Errorf("with %d jumps, %v of log time pass in %v", jumpCount, logTime, RetryPeriod)
		}
	}
}
