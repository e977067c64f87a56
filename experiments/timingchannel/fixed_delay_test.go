package timingchannel

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/require"
)

// A release time can be independent of a faulty executor only while the honest ones alone meet a deadline.
// See journal/bugs/leaks/release-times-carry-data.md.
func TestFixedDelayClosesChannelOnlyWhileHonestExecutorsArePrompt(t *testing.T) {
	require.SkipIfShort(t)
	for name, isExecutorDown := range map[string]bool{"all executors up": false, "one honest executor down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{TickPeriod: filter.TickPeriod, Policy: FixedDelay, Delay: 200 * time.Millisecond, SymbolCount: 32, IsExecutorDown: isExecutorDown}
			estimate, latencies := runPolicy(t, scenario, environment{[]string{"a"}, 8 * time.Millisecond}, 10*time.Second)
			rate := estimate.GetBitsPerSecond()
			t.Logf("%.1f bit/s, at a median latency of %v", rate, latencies[len(latencies)/2])
			if isExecutorDown && rate < 1 || !isExecutorDown && rate > 0 {
				t.Errorf("the receiver gets %.2f bit/s", rate)
			}
		})
	}
}
