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

// A restore can return the log to an earlier era.
func TestClientFollowsClockEraOfLatestReply(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		for _, era := range []uint32{2, 0, 1} {
			cluster.runLocked(func() { cluster.ClockEra = era })
			if _, err := cluster.client.Submit(t.Context(), increment); err != nil {
				t.Fatalf("the transaction in era %d has the error %v", era, err)
			}
		}
		clockEra := &cluster.client.engine.getCatalog().collections["maker"].clockEra
		if clockEra.observeEra(2, 1); clockEra.getLatest() != 1 {
			t.Errorf("a late reply has set the era to %d, expected 1", clockEra.getLatest())
		}
	})
}
