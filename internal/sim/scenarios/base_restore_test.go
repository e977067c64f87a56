package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Most blocks of the dependent precede the step back, so their timestamps are later than that of the base.
func TestRestoreAfterStepBackResumesAfterEveryReadBelowBase(t *testing.T) {
	require.NoError(t, checkMinResumeHeightAfterStepBack(t, 0))
}

// The dependent's log time omits the time without a block, so its earlier blocks convert to times after the base's scheduling.
func TestRestoreAfterStepBackInStalledDependentResumesAfterEveryRead(t *testing.T) {
	require.NoError(t, checkMinResumeHeightAfterStepBack(t, 10*time.Minute))
}

// checkMinResumeHeightAfterStepBack returns an error if a restore may resume a dependent before its read below the installed base.
// The dependent commits no block from the step back until stallDuration after the approval of the retention.
func checkMinResumeHeightAfterStepBack(t *testing.T, stallDuration time.Duration) error {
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
	report := require.Value(executor.ReportCollection(records.NewStore(n.Store.Clone()), n.Directory, n.Directory.FindCollection(dependent.ID)))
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
