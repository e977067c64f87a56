package client

import (
	"testing"
)

func TestClientLearnsClockEraFromExpiredReply(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		cluster.ClockEra = 3
		// The expired copy takes position 1, and no later transaction needs a second copy.
		for _, expectedPosition := range []uint64{2, 3} {
			receipt, err := client.Submit(t.Context(), increment)
			if err != nil || receipt.Status != StatusApplied || receipt.ID.Position != expectedPosition {
				t.Fatalf("got receipt %+v and error %v, expected position %d", receipt, err, expectedPosition)
			}
		}
	})
}
