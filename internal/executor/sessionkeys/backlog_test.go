package sessionkeys

import (
	"testing"
	"time"
)

// The peers have stored the block and evicted its sessions. Each job waits up to 50 ms for a processor.
func TestBusyPeersServeStoredBlockAtTheirJobRate(t *testing.T) {
	const requestCount, maxJobDelay = 24, 50 * time.Millisecond
	c := newCluster(t, 14, 1)
	c.MaxJobDelay = maxJobDelay
	b := c.newBatch(requestCount * maxListLength)
	for _, e := range c.executors[1:] {
		e.storeBlock(b)
	}
	c.requireComplete(requestCount*maxJobDelay+maxRetryDelay, c.commitBatch(b, c.executors[0]))
}
