package timingchannel

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/require"
)

// The deadlines limit the rate at which a faulty executor signals to a faulty orderer, but do not make it zero.
func TestKnownBugFaultyExecutorLeaksThroughReleaseTimes(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const maxNoiseBitsPerSecond = 1
	scenario := Scenario{TickPeriod: filter.TickPeriod, Policy: Budget, IsExecutorDown: true, Delay: 200 * time.Millisecond, SymbolCount: 128}
	estimate, _ := runPolicy(t, scenario, environment{[]string{"a"}, 8 * time.Millisecond}, 10*time.Second)
	var violation error
	if rate := estimate.GetBitsPerSecond(); rate > maxNoiseBitsPerSecond {
		violation = fmt.Errorf("the orderer receives %.1f bit/s from the executor", rate)
	}
	require.ExpectFailure(t, violation, "the orderer receives")
}
