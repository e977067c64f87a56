package scenarios

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

const (
	backupRetention = 16 * time.Minute
	// backupWindow is the time within which all backups should restore together.
	backupWindow = backupRetention / 8
)

// See journal/bugs/irreplaceable-base/late-dependent-shortens-backup-window.md.
func TestKnownBugLateDependentShortensBackupWindow(t *testing.T) {
	t.Parallel()
	s := startRetainedDependency(t)
	s.requireNoError(s.RunUntil(time.Hour, "a base", func() bool { return s.getErasedPosition(s.FindCollection("a+b")) > 0 }))
	// Without a late dependent, the installation follows the base's scheduling by backupWindow.
	installTime := s.Network.GetElapsed()
	const pattern = `collection "a": the retention has deleted versions`

	// A dependent that is late by more than backupWindow causes the full second wait, unless the executor restarts.
	require.NoError(t, restoreBesideLateDependent(t, installTime+time.Minute, backupWindow-5*time.Second, false))
	require.ExpectFailure(t, restoreBesideLateDependent(t, installTime+time.Minute, 15*time.Second, true), pattern)

	// After a dependent that is late by half of backupWindow, both waits end together.
	require.NoError(t, restoreBesideLateDependent(t, installTime-backupWindow/2, backupWindow/2-5*time.Second, false))
	require.ExpectFailure(t, restoreBesideLateDependent(t, installTime-backupWindow/2, backupWindow/2+5*time.Second, false), pattern)
}

// startRetainedDependency starts two shards per company, on which a has read a+b, whose retention is backupRetention.
// The dependent has none, so only the dependency's base can prevent its restore.
func startRetainedDependency(t *testing.T) *scenario {
	s := newScenario(t, 0, sim.NewTopology(2, 0, 0, 0, "a+b", "a"))
	s.startNodes()
	s.setVersionRetention(s.FindCollection("a+b"), backupRetention)
	s.requireApplied(s.submitCopy(1, s.FindCollection("a"), s.FindCollection("a+b")))
	s.passCheckpoints(s.FindCollection("a"), 1)
	return s
}

// restoreBesideLateDependent delays the dependent at the executors until the simulated time resumeTime, and then backs up the
// second shard's. The other stores' backups follow after backupSpan. If restartsExecutor is set, the first shard's executor
// restarts at resumeTime. It returns the error of the dependent's restore plan.
func restoreBesideLateDependent(t *testing.T, resumeTime, backupSpan time.Duration, restartsExecutor bool) error {
	s := startRetainedDependency(t)
	dependent, secondExecutor := s.FindCollection("a"), s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0))
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleExecutor && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.runFor(resumeTime - s.Network.GetElapsed())
	earlierStore := secondExecutor.Store.Clone()
	s.isDropped = nil
	if n := s.GetNode(firstCluster.Executor(0)); restartsExecutor {
		n.Crash(sim.KillProcess)
		n.Restart()
	}
	s.runFor(backupSpan)
	backup := s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)
	backup[secondExecutor.ID] = earlierStore
	directory := s.GetOperator(1).Member.Directory
	var reports []restoreplan.Report
	for _, id := range slices.Sorted(maps.Keys(backup)) {
		reports = append(reports, buildStoreReport(id, backup[id], directory, false))
	}
	_, err := restoreplan.Build(directory, dependent, reports)
	return err
}
