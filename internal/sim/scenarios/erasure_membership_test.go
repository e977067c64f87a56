package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// The removed members b, c and d are a quorum of the dependent, in which they can still read the collection.
func TestKnownBugRemovedMembersInDependentBlockErasure(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.CurrentFormat, "a+b+c+d+e+f+g", "a+b+c+d")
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
