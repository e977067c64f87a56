package sessionkeys

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/node"
)

// jobCountingEnv counts the jobs whose done has not been called yet.
type jobCountingEnv struct {
	node.Env
	runningCount, peakCount int
}

func (e *jobCountingEnv) RunAsync(work, done func()) {
	e.runningCount++
	e.peakCount = max(e.peakCount, e.runningCount)
	e.Env.RunAsync(work, func() {
		e.runningCount--
		done()
	})
}

func TestBacklogOfSessionsLeavesProcessorsToOtherCollections(t *testing.T) {
	const otherCollection, maxJobCount = testCollection + 1, 8
	c := newCluster(t, 14, 0)
	e := c.executors[0]
	env, key := &jobCountingEnv{Env: e.GetEnv()}, *e.getSharing().key
	e.exchange = New(env, e.GetID(), 1)
	e.exchange.AddKey(key)
	key.Collection = otherCollection
	e.exchange.AddKey(key)

	backlog := c.commitBatch(c.newBatch(3*maxJobCount*maxListLength), e)
	backlogJobCount, other := env.runningCount, &resolution{}
	e.exchange.Resolve(otherCollection, testKeyEpoch, c.newBatch(maxListLength).encapsulations, func(SessionFunc) { other.isComplete = true })
	if env.runningCount != backlogJobCount+1 {
		t.Error("the job of another collection waits for the backlog")
	}
	c.requireComplete(time.Second, append(backlog, other))
	if env.peakCount != maxJobCount+1 {
		t.Errorf("%d jobs ran at once, expected %d of the backlog and 1 of the other collection", env.peakCount, maxJobCount)
	}
}
