package sessionkeys

import (
	"testing"
	"time"
)

// Executor 0 stays connected, and gets each block a second late.
func TestLaggingExecutorStopsCostingTimeouts(t *testing.T) {
	c := newCluster(t, 14, 1)
	commitWithLag := func(timeout time.Duration) {
		b := c.newBatch(2)
		c.requireComplete(timeout, c.commitBatch(b, c.executors[1:]...))
		c.RunFor(time.Second)
		c.requireComplete(proofLatency, c.commitBatch(b, c.executors[0]))
		c.RunFor(time.Second)
	}
	for range maxAbsenceCount {
		commitWithLag(proofLatency)
	}
	for range 5 {
		commitWithLag(unanimityTimeout / 2)
	}

	c.requireComplete(proofLatency, c.commitBatch(c.newBatch(2), c.executors...))
	c.RunFor(time.Second)
	c.proofCount = 0
	c.requireComplete(unanimityTimeout, c.commitBatch(c.newBatch(2), c.executors...))
	if c.proofCount > 0 {
		t.Errorf("%d proofs were sent after the executor had caught up", c.proofCount)
	}
}
