package client

import (
	"sync"
	"testing"
	"time"
)

func TestBusyRouteCollectsTransactionsForFractionOfLatency(t *testing.T) {
	const transactionCount, arrivalInterval = 200, 100 * time.Microsecond
	for _, test := range []struct {
		latency, maxAddedLatency time.Duration
		maxSubmissionCount       int
	}{
		{10 * time.Millisecond, 0, transactionCount},
		{52 * time.Millisecond, time.Millisecond, transactionCount / 8},
		{256 * time.Millisecond, maxFlushInterval, transactionCount / 40},
	} {
		t.Run(test.latency.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				c.runLocked(func() { c.getDelay = func(int) time.Duration { return test.latency - simulatedLatency } })
				for range 32 {
					requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
				}
				c.runLocked(func() { clear(c.submissionCounts[:]) })
				var pending sync.WaitGroup
				for range transactionCount {
					startedAt := time.Now()
					pending.Add(1)
					c.client.SubmitAsync(t.Context(), increment, func(result Result) {
						defer pending.Done()
						if added := time.Since(startedAt) - test.latency; result.Err != nil || added > test.maxAddedLatency {
							t.Errorf("the queue added %v, expected at most %v; error %v", added, test.maxAddedLatency, result.Err)
						}
					})
					time.Sleep(arrivalInterval)
				}
				pending.Wait()
				submissionCount := 0
				c.runLocked(func() {
					for _, count := range c.submissionCounts {
						submissionCount += count
					}
				})
				if submissionCount > test.maxSubmissionCount {
					t.Errorf("%d submissions, expected at most %d", submissionCount, test.maxSubmissionCount)
				}
			})
		})
	}
}
