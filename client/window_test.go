package client

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Orderers admit every submission, but a block has the budget for only some of their results.
func TestWindowFollowsTheBudgetOfBlocks(t *testing.T) {
	const transactionCount, resultsPerBlock = 1200, 32
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		startedAt, resultCounts := time.Now(), map[time.Duration]int{}
		c.Intercept = func(*submission.Opened) wire.Reason {
			block := time.Since(startedAt) / simulatedLatency
			if resultCounts[block]++; resultCounts[block] > resultsPerBlock {
				return wire.Reason_REASON_RESULT_TOO_LARGE
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		var pending []<-chan Result
		for range transactionCount {
			client := &Client{engine: c.client.engine, identity: c.client.identity, accounts: c.client.accounts}
			pending = append(pending, submitAsync(t.Context(), client, increment))
			time.Sleep(simulatedLatency / (3 * resultsPerBlock))
		}
		for _, results := range pending {
			requireStatus(t, results, StatusApplied)
		}
		c.runLocked(func() {
			elapsed, copyCount := time.Since(startedAt), c.submissionCounts[0]
			t.Logf("%d copies in %s", copyCount, elapsed)
			if minElapsed := simulatedLatency * transactionCount / resultsPerBlock; copyCount > transactionCount*5/4 || elapsed > minElapsed*5/4 {
				t.Errorf("%d transactions took %d copies and %s, where %s suffice", transactionCount, copyCount, elapsed, minElapsed)
			}
		})
	})
}
