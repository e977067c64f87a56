package client

import (
	"context"
	"strings"
	"testing"
	"time"
)

// The only reachable orderer may be a replaced machine, whose certificate any other orderer's would retire.
func TestClientSendsNothingBeforeHandshakeWithHonestOrderer(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.setDown(true, 1, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), dialTimeout/2)
		defer cancel()
		result := requireStatus(t, submitAsync(ctx, c.client, increment), StatusNotSent)
		if count := c.SubmissionCount.Load(); count != 0 || !strings.Contains(result.Err.Error(), "fewer than 2 orderers") {
			t.Errorf("the orderer got %d submissions, and the error is %v", count, result.Err)
		}
		time.Sleep(2 * dialTimeout)
		c.setDown(false, 1)
		requireStatus(t, submitAsync(t.Context(), c.client, increment), StatusApplied)
	})
}
