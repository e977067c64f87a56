package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Most blocks of the dependent precede the step back, so their timestamps are later than that of the base.
func TestRestoreAfterStepBackResumesAfterEveryReadBelowBase(t *testing.T) {
	require.NoError(t, checkMinResumeHeightAfterStepBack(t, 0, false))
}

// The dependent's log time omits the time without a block, so its earlier blocks convert to times after the base's scheduling.
func TestRestoreAfterStepBackInStalledDependentResumesAfterEveryRead(t *testing.T) {
	require.NoError(t, checkMinResumeHeightAfterStepBack(t, 10*time.Minute, false))
}

// See journal/bugs/coupled-progress/slow-clock-releases-needed-versions.md.
func TestKnownBugRestoreAfterStepBackMisjudgesBaseOfPreviousRelease(t *testing.T) {
	require.ExpectFailure(t, checkMinResumeHeightAfterStepBack(t, 10*time.Minute, true), "reads below the base")
}

// checkMinResumeHeightAfterStepBack returns an error if a restore may resume a dependent before its read below the installed base.
// The dependent commits no block from the step back until stallDuration after the approval of the retention.
// If omitsHeights is set, the store lacks the readers' heights, like one in which v0.3.0 has released the base.
func checkMinResumeHeightAfterStepBack(t *testing.T, stallDuration time.Duration, omitsHeights bool) error {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c", "a+c")
	all, dependent, n := s.FindCollection("a+b+c"), s.FindCollection("a+c"), s.GetNode(firstCluster.Executor(0))
	s.commitBlocks(all, 1)
	s.commitBlocks(dependent, 100)
	s.requireApplied(s.submitCopy(1, dependent, all))
	readHeight := s.getCommittedTip(dependent).Height
	s.commitBlocks(all, 2)
	s.removeAllBut(all, 1, 2)
	s.setOrdererClocks(-100 * 24 * time.Hour)
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
		return stallDuration > 0 && message.Collection == uint64(dependent.ID)
	}
	s.retainVersions(2*time.Second, 1, 2)
	s.runFor(stallDuration)
	s.isDropped = nil
	s.requireNoError(s.RunUntil(10*time.Minute, "the erasure", func() bool { return s.getStatus(n.ID, all).ErasedPosition > 0 }))
	store := records.NewStore(n.Store.Clone())
	if omitsHeights {
		require.NoError(t, store.ReleaseBase(uint64(all.ID), require.Value(store.ReadBase(uint64(all.ID))).Height, nil))
	}
	report := require.Value(executor.ReportCollection(store, n.Directory, n.Directory.FindCollection(dependent.ID)))
	if report.MinResumeHeight < readHeight {
		return fmt.Errorf("MinResumeHeight is %d, but block %d reads below the base", report.MinResumeHeight, readHeight)
	}
	return nil
}

// Each backup directly follows the installation of a base, which the dependent passes without a read.
func TestBackupsInOrderRestoreBesideUnreadableDependency(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 0, 0, "a+b+c", "a+c"))
	all, dependent, id := s.FindCollection("a+b+c"), s.FindCollection("a+c"), firstCluster.Executor(0)
	s.startNodes()
	s.retainVersions(20*time.Second, 1, 2, 3)
	s.requireApplied(s.submitCopy(1, dependent, all))
	s.removeAllBut(all, 1, 2)
	for range 3 {
		position := s.getStatus(id, all).ErasedPosition
		s.requireNoError(s.RunUntil(10*time.Minute, "the next base", func() bool { return s.getStatus(id, all).ErasedPosition > position }))
		s.requireNoError(s.restoreSite(1, s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)))
		s.requireAnswers(1, dependent)
	}
}

// The dependent passes each base long after an eighth of the retention. The backups begin at every half second, and span 2 s.
func TestBackupsWithinAnEighthOfTheRetentionRestoreBesideClosedDependency(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(2, 0, 0, 0, "a+b+c", "a+c", "a"))
	shared, secondCluster := s.FindCollection("a+b+c"), ledger.ClusterID{Company: 1, Shard: 1}
	s.startNodes()
	s.retainVersions(20*time.Second, 1, 2, 3)
	s.requireApplied(s.submitCopy(1, s.FindCollection("a+c"), shared))
	s.ChangeMembership(shared, newClosure(1, 2, 3))
	s.runFor(5 * time.Second)
	directory, reportsByNode := s.GetOperator(1).Member.Directory, map[ledger.NodeID][]restoreplan.Report{}
	ageByNode := map[ledger.NodeID]int{secondCluster.Executor(0): 4, firstCluster.Executor(0): 1, firstCluster.Orderer(0): 0, secondCluster.Orderer(0): 0}
	for step := range 400 {
		s.runFor(500 * time.Millisecond)
		var reports []restoreplan.Report
		for _, id := range slices.Sorted(maps.Keys(ageByNode)) {
			reportsByNode[id] = append(reportsByNode[id], buildStoreReport(id, s.GetNode(id).Store.Clone(), directory, false))
			reports = append(reports, reportsByNode[id][max(step-ageByNode[id], 0)])
		}
		for _, collection := range directory.Collections {
			_, err := restoreplan.Build(directory, collection, reports)
			s.requireNoError(err)
		}
	}
	s.requireTrue(s.getErasedPosition(shared) > 0, "no base was installed")
}

// rebuildBesideUnreadableDependency empties an executor, and returns once it has fetched a base that it cannot release yet.
// The clocks step by clockOffset before that base. The returned error is that of the dependent's part of a backup.
func rebuildBesideUnreadableDependency(t *testing.T, clockOffset time.Duration) (*scenario, error) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 1, 0, "a+b+c", "a+c"))
	all, dependent, rebuilt := s.FindCollection("a+b+c"), s.FindCollection("a+c"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.requireApplied(s.submitCopy(1, dependent, all))
	s.removeAllBut(all, 1, 2)
	s.setOrdererClocks(clockOffset)
	s.retainVersions(20*time.Second, 1, 2)
	s.requireNoError(s.RunUntil(10*time.Minute, "a base", func() bool { return s.getStatus(rebuilt.ID, all).ErasedPosition > 0 }))
	rebuilt.Crash(sim.KillProcess)
	s.requireTrue(rebuilt.EraseDisk(), "%s exceeds the fault bound", rebuilt.ID)
	rebuilt.Restart()
	s.runFor(time.Second)
	store, collection := records.NewStore(rebuilt.Store.Clone()), rebuilt.Directory.FindCollection(dependent.ID)
	history := require.Value(store.ReadHistoryState(uint64(all.ID)))
	s.requireTrue(history.GetGap().GetSnapshot().GetHeight() > history.ReleasedHeight, "%s has no fetched base that is unreleased", rebuilt.ID)
	return s, executor.ReportBackupLimits(store, rebuilt.Directory, collection, require.Value(executor.ReportProgress(store, collection)))
}

func TestBackupOfRebuiltExecutorRestoresBesideUnreadableDependency(t *testing.T) {
	s, err := rebuildBesideUnreadableDependency(t, 0)
	s.requireNoError(err)
	s.commitBlocks(s.FindCollection("a+c"), 1)
	s.requireNoError(s.restoreSite(1, s.backUpTiers(1, ledger.RoleExecutor, ledger.RoleOrderer)))
	s.commitBlocks(s.FindCollection("a+c"), 1)
}

// The timestamps prove nothing after a step back, so no restore could resume the dependent from that store.
func TestRebuiltExecutorRefusesBackupOfUnreleasedBaseAfterStepBack(t *testing.T) {
	_, err := rebuildBesideUnreadableDependency(t, -100*24*time.Hour)
	require.ErrorIs(t, err, records.ErrIncomplete)
}

// The executor restarts twice per eighth of the retention.
func TestFrequentRestartsPreventNoErasure(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b", "a")
	shared, n := s.FindCollection("a+b"), s.GetNode(firstCluster.Executor(0))
	s.retainVersions(8*time.Minute, 1, 2)
	s.requireApplied(s.submitCopy(1, s.FindCollection("a"), shared))
	for restartCount := 0; s.getStatus(n.ID, shared).ErasedPosition == 0; restartCount++ {
		s.requireTrue(restartCount < 40, "%s has erased nothing after %d restarts", n.ID, restartCount)
		n.Crash(sim.KillProcess)
		n.Restart()
		s.runFor(30 * time.Second)
	}
}
