package scenarios

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

const (
	backupRetention = 16 * time.Minute
	// backupWindow is the time within which all backups should restore together.
	backupWindow = backupRetention / 8
)

// See journal/bugs/irreplaceable-base/late-dependent-shortens-backup-window.md.
func TestLateDependentKeepsBackupWindow(t *testing.T) {
	t.Parallel()
	s := startRetainedDependency(t)
	s.requireNoError(s.RunUntil(time.Hour, "a base", func() bool { return s.getErasedPosition(s.FindCollection("a+b")) > 0 }))
	// Without a late dependent, the installation follows the base's scheduling by backupWindow.
	installTime := s.Network.GetElapsed()
	const pattern = `collection "a": the retention has deleted versions`

	for _, resumeTime := range []time.Duration{installTime + time.Minute, installTime - backupWindow/2} {
		for _, restartsExecutor := range []bool{false, true} {
			require.NoError(t, restoreBesideLateDependent(t, resumeTime, backupWindow-5*time.Second, restartsExecutor))
		}
	}
	// The restart does not prolong the wait either.
	if err := restoreBesideLateDependent(t, installTime-backupWindow/2, backupWindow*3/2, true); err == nil || !strings.Contains(err.Error(), pattern) {
		t.Errorf("the restore of backups that span more than the window has the error %v, expected %q", err, pattern)
	}
}

// The second shard's executors lag until long after the first shard has certified a base.
func TestLaggingShardKeepsBackupWindow(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 0, 0, "a"))
	collection, lagging := s.FindCollection("a"), s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0))
	s.startNodes()
	s.setVersionRetention(collection, backupRetention)
	s.requireApplied(s.submitAdd(1, collection, 0))
	s.passCheckpoints(collection, 1)
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool { return to == lagging.ID && hasDelivery(message) }
	s.runFor(2 * backupRetention)
	earlierStore := lagging.Store.Clone()
	s.isDropped = nil
	s.runFor(backupWindow - 5*time.Second)
	require.NoError(t, s.planRestoreWithStore(collection, lagging.ID, earlierStore))
	s.requireNoError(s.RunUntil(backupRetention, "a base", func() bool { return s.getErasedPosition(collection) > 0 }))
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
// restarts at resumeTime and in the middle of that span. It returns the error of the dependent's restore plan.
func restoreBesideLateDependent(t *testing.T, resumeTime, backupSpan time.Duration, restartsExecutor bool) error {
	s := startRetainedDependency(t)
	dependent, secondExecutor := s.FindCollection("a"), s.GetNode(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0))
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleExecutor && message.Collection == uint64(dependent.ID) && hasDelivery(message)
	}
	s.runFor(resumeTime - s.Network.GetElapsed())
	earlierStore := secondExecutor.Store.Clone()
	s.isDropped = nil
	for range 2 {
		if n := s.GetNode(firstCluster.Executor(0)); restartsExecutor {
			n.Crash(sim.KillProcess)
			n.Restart()
		}
		s.runFor(backupSpan / 2)
	}
	return s.planRestoreWithStore(dependent, secondExecutor.ID, earlierStore)
}

// planRestoreWithStore returns the error of the first company's restore plan from current backups, and from earlierStore for executor.
func (s *scenario) planRestoreWithStore(collection *ledger.Collection, executor ledger.NodeID, earlierStore *memorykv.Store) error {
	backup := s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)
	backup[executor] = earlierStore
	directory := s.GetOperator(1).Member.Directory
	var reports []restoreplan.Report
	for _, id := range slices.Sorted(maps.Keys(backup)) {
		reports = append(reports, buildStoreReport(id, backup[id], directory, false))
	}
	_, err := restoreplan.Build(directory, collection, reports)
	return err
}
