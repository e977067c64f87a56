package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The base is scheduled at the true time 0, and the collection's last block follows an hour later.
func TestDependentPassesABaseOnlyByTheSameClock(t *testing.T) {
	const start, year = 1e9 * time.Second, 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		schedulingError, lastError, dependentTime time.Duration
		hasPassed                                 bool
	}{
		"later checkpoint":                      {0, 0, 2 * time.Minute, true},
		"earlier checkpoint":                    {0, 0, -time.Hour, false},
		"earlier than a lasting step back":      {-year, -year, -time.Hour, false},
		"later than a lasting step back":        {-year, -year, -year + time.Hour, true},
		"earlier than a corrected step back":    {-year, 0, -time.Hour, false},
		"later than the correction of the step": {-year, 0, time.Hour, true},
	} {
		base := &wire.Snapshot{LogSeconds: uint64(start / time.Second), Base: &wire.BaseOrigin{TimestampNs: int64(start + test.schedulingError)}}
		last := &ledger.Header{Header: wire.Header{VersionRetention: &wire.VersionRetention{Seconds: 1}}}
		if last.TimestampNs, last.LogTimeOffsetNs = int64(start+time.Hour+test.lastError), -int64(test.lastError); test.schedulingError != 0 {
			last.ClockEra = 1
		}
		// The dependent's log has the same steps, and its block is in the last clock era unless it precedes the first step.
		header := &ledger.Header{Header: wire.Header{TimestampNs: int64(start + test.dependentTime)}}
		if test.hasPassed {
			header.ClockEra, header.LogTimeOffsetNs = last.ClockEra, last.LogTimeOffsetNs
		}
		if hasPassed := isAfterScheduling(header, last, last, base); hasPassed != test.hasPassed {
			t.Errorf("%s: isAfterScheduling is %t, expected %t", name, hasPassed, test.hasPassed)
		}
	}
}
