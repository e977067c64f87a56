package orderer

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// checkExecutionLag has an orderer offer submissions for a minute without admission, as a partner with faster executors
// or a faulty orderer does. Each takes cost to execute, and they arrive at loadFactor times the executors' capacity.
func checkExecutionLag(t *testing.T, format ledger.Format, encodeSubmission func(*testCluster) []byte, cost time.Duration, loadFactor int) error {
	const submissionsPerBatch, duration, lagLimit = 2, time.Minute, 15 * time.Second
	c := startClusterWith(t, setFormat(buildDirectory(), format))
	model := &executorModel{cluster: c, cost: cost}
	origin := c.FindHost(ownCluster.Orderer((c.subject.self.Index() + 1) % len(c.orderers)))
	var maxLag time.Duration
	for c.GetElapsed() < duration {
		batch := &wire.Batch{Origin: uint32(c.subject.self), BaseHeight: c.subject.history.committed.Height}
		for range submissionsPerBatch {
			batch.Submissions = append(batch.Submissions, encodeSubmission(c))
		}
		body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{ledger.EncodeBatch(batch, true)}}}
		origin.GetEnv().Send(&wire.Message{Collection: uint64(c.subject.collection.ID), Body: body}, c.subject.getLeader())
		c.RunFor(submissionsPerBatch * cost / time.Duration(loadFactor))
		model.scheduleDelivered()
		lag := model.idleAt - c.GetElapsed()
		if maxLag = max(maxLag, lag); lag > lagLimit {
			return fmt.Errorf("%v of ordered work is unexecuted after %v, expected at most %v", lag, c.GetElapsed(), lagLimit)
		}
	}
	if term := c.subject.history.committed.Term; term != 1 {
		return fmt.Errorf("the term is %d, expected no leader change", term)
	}
	t.Logf("at most %v of ordered work was unexecuted", maxLag)
	return nil
}

// A transaction of 2,000 one-byte values declares about 0.25 ms of work, and takes 13 ms on 0.3 of a core.
const wideWriteCost = 13 * time.Millisecond

func encodeWideWrite(c *testCluster) []byte { return c.encodeSubmission(privateName, 30<<10, nil) }

func TestWideWritesCannotOutrunSlowerExecutors(t *testing.T) {
	require.SkipIfShort(t)
	require.NoError(t, checkExecutionLag(t, ledger.Format4, encodeWideWrite, wideWriteCost, 3))
}

func TestKnownBugWideWritesOutrunSlowerExecutorsInFormat3(t *testing.T) {
	require.ExpectFailure(t, checkExecutionLag(t, ledger.Format3, encodeWideWrite, wideWriteCost, 3), "is unexecuted")
}

// No header declares the free steps of a call.
func TestFreeStepsCannotOutrunExecutors(t *testing.T) {
	const callCount = 256
	encodeCalls := func(c *testCluster) []byte { return c.encodeCalls(callCount, 0) }
	for _, format := range []ledger.Format{ledger.Format3, ledger.Format4} {
		require.NoError(t, checkExecutionLag(t, format, encodeCalls, callCount*ledger.FreeSteps*slowestStepCost, 10))
	}
}
