package client

import (
	"context"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

// The client signs a request again after maxResendAge, and so before any answer arrives.
func TestAnswerToReplacedSubmissionCompletesTransaction(t *testing.T) {
	for _, lag := range []time.Duration{45 * time.Second, 3 * time.Minute} {
		t.Run(lag.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				c.runLocked(func() { c.readLag = lag })
				ctx, cancel := context.WithTimeout(t.Context(), lag+time.Second)
				defer cancel()
				_, err := c.client.Submit(ctx, Transaction{Collection: "maker", Operations: []Operation{GetFrom("all", "price")}})
				require.NoError(t, err)

				submissionCounts := [4]int{}
				time.Sleep(5 * time.Second)
				c.runLocked(func() { submissionCounts = c.submissionCounts })
				time.Sleep(lag)
				c.runLocked(func() {
					if c.submissionCounts != submissionCounts {
						t.Errorf("the orderers had %v submissions after the receipt, and %v later", submissionCounts, c.submissionCounts)
					}
				})
			})
		})
	}
}
