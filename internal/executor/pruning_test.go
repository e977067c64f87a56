package executor

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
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
		last := &ledger.Header{VersionRetention: &wire.VersionRetention{Seconds: 1}}
		if last.TimestampNs, last.LogTimeOffsetNs = int64(start+time.Hour+test.lastError), -int64(test.lastError); test.schedulingError != 0 {
			last.ClockEra = 1
		}
		header := &ledger.Header{Header: wire.Header{TimestampNs: int64(start + test.dependentTime)}}
		if hasPassed := isAfterScheduling(header, last, base); hasPassed != test.hasPassed {
			t.Errorf("%s: isAfterScheduling is %t, expected %t", name, hasPassed, test.hasPassed)
		}
	}
}

// The clocks step back by a day, an hour after the dependent's checkpoint. The dependent then lags for more than that day.
func TestKnownBugLastingStepBackReleasesVersionsOfLaggingDependent(t *testing.T) {
	const start, day = 1e9 * time.Second, 24 * time.Hour
	base := &wire.Snapshot{LogSeconds: uint64(start / time.Second), Base: &wire.BaseOrigin{TimestampNs: int64(start - day)}}
	last := &ledger.Header{VersionRetention: &wire.VersionRetention{Seconds: 1}}
	last.TimestampNs, last.LogTimeOffsetNs, last.ClockEra = int64(start), int64(day), 1
	var violation error
	if isAfterScheduling(&ledger.Header{Header: wire.Header{TimestampNs: int64(start - time.Hour)}}, last, base) {
		violation = errors.New("a checkpoint from before the scheduling passes the base")
	}
	require.ExpectFailure(t, violation, "passes the base")
}
