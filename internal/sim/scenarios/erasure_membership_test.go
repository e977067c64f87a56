package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// The removed members b, c and d are a quorum of the dependent, in which they can still read the collection.
func TestRemovedMembersInDependentDelayNoErasure(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c+d+e+f+g", "a+b+c+d")
	all, dependent, executor := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d"), firstCluster.Executor(0)
	s.commitBlocks(all, 1)
	s.removeAllBut(all, 1, 5, 6, 7)
	s.retainVersions(2*time.Second, 1, 5, 6, 7)
	waitUntilErased := func() {
		s.commitBlocks(all, 1)
		position := s.getCommittedTip(all).GetLastPosition()
		s.requireNoError(s.RunUntil(4*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition >= position }))
	}
	waitUntilErased()
	s.requireApplied(s.submitAdd(2, dependent, 0))
	s.requireApplied(s.submitAdd(1, dependent, 0))
	s.closeAlone(1, dependent)
	waitUntilErased()
}

// Format 3 has no splits.
func TestKnownBugRemovedMembersInDependentBlockErasure(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format3, "a+b+c+d+e+f+g", "a+b+c+d")
	all, dependent, executor := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d"), firstCluster.Executor(0)
	s.commitBlocks(all, 1)
	s.removeAllBut(all, 1, 5, 6, 7)
	s.retainVersions(2*time.Second, 1, 5, 6, 7)
	s.commitBlocks(all, 1)
	position := s.getCommittedTip(all).GetLastPosition()
	isErased := func() bool { return s.getStatus(executor, all).ErasedPosition >= position }
	var violation error
	if s.runFor(4 * time.Minute); !isErased() {
		violation = fmt.Errorf("position %d is not erased, because of %q", position, s.getStatus(executor, all).RetentionBlockers)
	}
	s.closeAlone(1, dependent)
	s.requireNoError(s.RunUntil(4*time.Minute, "the erasure after the closure", isErased))
	require.ExpectFailure(t, violation, "the removed members that can read them in "+strings.ReplaceAll(dependent.Name, "+", `\+`))
}

// The dependent still has the removed member, so a base also waits for its timestamps.
func TestErasureResumesAfterCorrectedClockError(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c", "a+c")
	all, executor := s.FindCollection("a+b+c"), firstCluster.Executor(0)
	s.commitBlocks(all, 1)
	s.removeAllBut(all, 1, 2)
	s.setOrdererClocks(100 * 24 * time.Hour)
	s.retainVersions(2*time.Second, 1, 2)
	s.requireNoError(s.RunUntil(3*time.Minute, "a certified base", func() bool { return s.getStatus(ledger.ClusterID{Company: 2}.Executor(0), all).ErasedPosition > 0 }))
	s.requireTrue(s.getStatus(executor, all).ErasedPosition == 0, "the dependent has passed the base before the correction")
	s.setOrdererClocks(0)
	position := s.getCommittedTip(all).GetLastPosition()
	s.requireNoError(s.RunUntil(10*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition >= position }))
}

// The dependent's last checkpoint at company 1 precedes a read, but its timestamp follows that of a base from a clock that is behind.
func TestClockThatIsBehindReleasesNoVersionThatADependentReads(t *testing.T) {
	for name, test := range map[string]struct{ offset, finalOffset time.Duration }{
		"corrected step": {offset: -100 * 24 * time.Hour},
		"lasting step":   {offset: -5 * time.Minute, finalOffset: -5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c", "a+c")
			all, dependent, executor := s.FindCollection("a+b+c"), s.FindCollection("a+c"), firstCluster.Executor(0)
			s.commitBlocks(all, 1)
			for s.getStatus(executor, dependent).CheckpointHeight == 0 {
				s.passCheckpoints(dependent, 1)
			}
			s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return to == executor && message.Collection == uint64(dependent.ID) && hasDelivery(message)
			}
			s.requireApplied(s.submitCopy(3, dependent, all))
			s.commitBlocks(all, 2)
			s.removeAllBut(all, 1, 2)
			s.setOrdererClocks(test.offset)
			s.retainVersions(2*time.Second, 1, 2)
			s.runFor(3 * time.Minute)
			s.requireTrue(s.getStatus(ledger.ClusterID{Company: 2}.Executor(0), all).ErasedPosition > 0, "company 2 has installed no base")
			s.requireTrue(s.getStatus(executor, all).ErasedPosition == 0, "the executor has deleted versions that the dependent has yet to read")
			s.setOrdererClocks(test.finalOffset)
			s.isDropped = nil
			s.requireNoError(s.RunUntil(10*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition > 0 }))
		})
	}
}

// Only one of the company's clusters votes in the dependent, and an executor sees no other shard's probes.
func TestEveryShardErasesBesideDependentThatCannotRead(t *testing.T) {
	runFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		t.Parallel()
		topology := sim.NewTopology(2, 0, 0, 0, "a+b+c", "a+c")
		topology.Format = format
		s := newScenario(t, 0, topology)
		all := s.FindCollection("a+b+c")
		s.startNodes()
		s.removeAllBut(all, 1, 2)
		s.retainVersions(2*time.Second, 1, 2)
		for shard := range topology.ShardCount {
			executor := ledger.ClusterID{Company: 1, Shard: shard}.Executor(0)
			s.requireNoError(s.RunUntil(5*time.Minute, "the erasure", func() bool { return s.getStatus(executor, all).ErasedPosition > 0 }))
		}
	})
}

// The dependent gains h, which must not see the evidence of a split. After a removal of h, the members b, c and d could read again.
func TestKnownBugRemovedMembersBlockErasureBesideForeignMember(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c+d+e+f+g", "a+b+c+d", "a+b+c+d+h")
	all, dependent, executor := s.FindCollection("a+b+c+d+e+f+g"), s.FindCollection("a+b+c+d"), firstCluster.Executor(0)
	s.commitBlocks(all, 1)
	s.joinCollection(dependent, 8)
	s.removeAllBut(all, 1, 5, 6, 7)
	s.retainVersions(2*time.Second, 1, 5, 6, 7)
	s.runFor(4 * time.Minute)
	s.requireTrue(s.getCommittedTip(dependent).HasMember(8) && s.countSplits(dependent) == 0, "the dependent lacks h, or has a split")
	var violation error
	if status := s.getStatus(executor, all); status.ErasedPosition == 0 {
		violation = fmt.Errorf("nothing is erased, because of %q", status.RetentionBlockers)
	}
	require.ExpectFailure(t, violation, "the removed members that can read them")
}
