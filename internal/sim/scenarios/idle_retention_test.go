package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/require"
)

// The earliest position and the bases follow from later blocks, which no node creates by itself.
func TestKnownBugIdleCollectionNeverErasesPurgedValue(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a"))
	collection, executor, key := s.FindCollection("a"), firstCluster.Executor(0), []byte("patient")
	s.startNodes()
	c := s.allowPurges(collection)
	c.applyOperations(collection, "put", newPutOf(key, erasedValue))
	purgePosition := c.applyOperations(collection, "purge", contract.NewPurge(key))
	s.runFor(5 * time.Minute)
	violation := findValue(s.GetNode(executor), erasedValue)
	s.runUntilErased(executor, collection, purgePosition, func() { s.passCheckpoints(collection, 1) })
	require.ExpectFailure(t, violation, "still has the value")
}

// An executor that has fetched a base is ready only after a later checkpoint of each dependent, here the idle collection a.
func TestKnownBugIdleDependentKeepsRebuiltExecutorUnready(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, newTopology(1, "a", "a+b"))
	shared, dependent, executor := s.FindCollection("a+b"), s.FindCollection("a"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersions(4*time.Second, 1, 2)
	for range 10 {
		s.passCheckpoints(shared, 1)
		s.runFor(time.Second)
	}
	s.requireTrue(executor.EraseDisk(), "%s exceeds the fault bound", executor.ID)
	executor.Restart()
	var violation error
	if s.runFor(2 * time.Minute); !executor.GetStatus().Ready {
		violation = fmt.Errorf("%s is not ready 2 minutes after its start", executor.ID)
	}
	s.awaitReceipt(s.submitCopy(1, dependent, shared))
	s.passCheckpoints(dependent, 2)
	s.runUntil("readiness", func() bool { return executor.GetStatus().Ready })
	require.ExpectFailure(t, violation, "is not ready")
}
