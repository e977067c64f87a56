package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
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

func TestOnlyDependencyReadWithoutWriteOutlivesOneMinute(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		var expiry atomic.Int64
		c.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			expiry.Store(received.Envelope.Expiry)
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		for _, test := range []struct {
			operations []Operation
			expected   time.Duration
		}{
			{[]Operation{GetFrom("all", "price")}, ledger.MaxReadWait},
			{[]Operation{GetFrom("all", "price"), Put("price", nil)}, submissionLifetime},
			{[]Operation{Get("price")}, submissionLifetime},
		} {
			require.Value(c.client.Submit(t.Context(), Transaction{Collection: "maker", Operations: test.operations}))
			if lifetime := time.Until(time.Unix(expiry.Load(), 0)); lifetime > test.expected || lifetime < test.expected-2*time.Second {
				t.Errorf("a submission of %d operations expires in %v, expected %v", len(test.operations), lifetime, test.expected)
			}
		}
	})
}

// The first answer says that the value exceeds the reservation, and arrives after its submission has been replaced.
func TestAnswerToReplacedSubmissionEnlargesReservation(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		const lag, valueBytes = 45 * time.Second, 20_000
		require.Value(c.client.Submit(t.Context(), Transaction{Collection: "all", Operations: []Operation{Put("price", make([]byte, valueBytes))}}))
		c.runLocked(func() { c.readLag = lag })
		ctx, cancel := context.WithTimeout(t.Context(), 2*lag+time.Second)
		defer cancel()
		receipt, err := c.client.Submit(ctx, Transaction{Collection: "maker", Operations: []Operation{GetFrom("all", "price")}})
		require.NoError(t, err)
		if byteCount := len(receipt.Values[0].Data); byteCount != valueBytes {
			t.Errorf("the value has %d bytes, expected %d", byteCount, valueBytes)
		}
	})
}
