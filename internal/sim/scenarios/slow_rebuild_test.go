package scenarios

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// The idle collection gets a base every 15 s, and the executor needs longer to copy one. It completes with its usual links.
// See journal/bugs/coupled-progress/rebuild-slower-than-bases.md.
func TestKnownBugRebuildThatIsSlowerThanTheBasesNeverEnds(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a"))
	collection, rebuilt := s.FindCollection("a"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersionsOf(collection)
	s.runDenseLoad(collection, 3*time.Second)
	s.requireNoError(s.RunUntil(5*time.Minute, "a base", func() bool { return s.getErasedPosition(collection) > 0 }))
	s.runFor(time.Minute)
	s.delayLinks(500*time.Millisecond, func(from, to ledger.NodeID) bool { return from.Role() == ledger.RoleExecutor && to == rebuilt.ID })
	s.requireTrue(rebuilt.EraseDisk(), "%s exceeds the fault bound", rebuilt.ID)
	rebuilt.Restart()
	s.runFor(5 * time.Minute)
	var violation error
	if !rebuilt.GetStatus().Ready && s.Counters["event/snapshot abandoned"] >= 10 {
		violation = errors.New("the executor has abandoned ten bases")
	}
	s.Network.ClearConditions()
	s.runUntil("the rebuild", func() bool { return rebuilt.GetStatus().Ready })
	require.ExpectFailure(t, violation, "abandoned ten bases")
}

// The commands that replace the third executor wait for the readiness of the other two.
// See journal/bugs/directory-state/restore-without-replaced-executor-never-ready.md.
func TestKnownBugRestoreWithoutOneExecutorIsNotReady(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b"))
	collection, omitted := s.FindCollection("a+b"), s.GetNode(firstCluster.Executor(2))
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.requireNoError(s.restoreSite(1, s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)))
	omitted.Crash(sim.KillProcess)
	s.requireApplied(s.submitAdd(1, collection, 0))
	s.runFor(time.Minute)
	var violation error
	if !s.GetNode(firstCluster.Executor(0)).GetStatus().Ready {
		violation = errors.New("an executor that gives receipts is not ready after a minute")
	}
	omitted.Restart()
	s.awaitReadiness(1)
	require.ExpectFailure(t, violation, "is not ready")
}
