package client

import (
	"sync"
	"testing"
	"time"
)

// The reads exceed a window, and each waits 7 s for its dependency.
func TestReadsThatWaitForLagDelayNoOtherTransaction(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		const readCount = 20_000
		c.runLocked(func() { c.readLag = 7 * time.Second })
		read := Transaction{Collection: "maker", Operations: []Operation{GetFrom("all", "price")}}
		var pending sync.WaitGroup
		pending.Add(readCount)
		for range readCount {
			c.client.SubmitAsync(t.Context(), read, func(result Result) {
				if result.Err != nil {
					t.Error(result.Err)
				}
				pending.Done()
			})
		}
		if latency, _ := c.runLoad(t, 10*time.Second); latency > 10*simulatedLatency {
			t.Errorf("a write took %v while reads waited", latency)
		}
		pending.Wait()
	})
}
