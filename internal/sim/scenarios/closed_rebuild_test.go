package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// See journal/bugs/coupled-progress/closed-collection-delays-rebuild.md.
func TestKnownBugClosureAfterClockErrorDelaysRebuiltExecutor(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, time.Hour} {
		s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b", "a"))
		closed, rebuilt := s.FindCollection("a+b"), s.GetNode(firstCluster.Executor(0))
		s.startNodes()
		s.retainVersionsOf(closed)
		s.requireApplied(s.submitCopy(1, s.FindCollection("a"), closed))
		s.setOrdererClocks(clockError)
		s.runFor(3 * time.Minute)
		s.setOrdererClocks(0)
		s.closeAlone(1, closed)
		s.passClosedRetentions(1, closed)
		s.requireTrue(rebuilt.EraseDisk(), "%s exceeds the fault bound", rebuilt.ID)
		rebuilt.Restart()
		startedAt := s.Network.GetElapsed()
		s.requireNoError(s.RunUntil(10*time.Minute, "the rebuild", func() bool { return rebuilt.GetStatus().Ready }))
		var violation error
		duration := s.Network.GetElapsed() - startedAt
		if duration > sim.ConvergenceTimeout+2*ledger.MaxClockError {
			violation = fmt.Errorf("the executor was ready after %v", duration)
		}
		if clockError == 0 {
			require.NoError(t, violation)
		} else {
			require.ExpectFailure(t, violation, "the executor was ready after")
		}
	}
}
