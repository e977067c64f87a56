package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestReadThatAwaitsMinimumDelaysNoWrite(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
			if len(received.Envelope.Minimums) > 0 {
				return submissiontest.RejectWith(wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED)(orderer, received)
			}
			return submissiontest.AnswerCorrectly(orderer, received)
		})
		requireReceipt(t, c.client, StatusApplied, "all", Put("price", nil))
		// Both transactions are queued until an orderer is connected again.
		c.setDown(true, 0, 1, 2, 3)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		read := submitAsync(ctx, c.client, Transaction{Collection: "maker", Operations: []Operation{GetFrom("all", "price")}})
		write := submitAsync(ctx, c.client, increment)
		c.setDown(false, 0, 1, 2, 3)
		requireStatus(t, write, StatusApplied)
		requireStatus(t, read, StatusUnknown)
	})
}

func TestStepShortagesLeaveRetriesForOtherReasons(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		var copyCount atomic.Int64
		c.Intercept = func(*submission.Opened) wire.Reason {
			switch count := copyCount.Add(1); {
			case count <= maxNotExecutedCount:
				return wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED
			case count == maxNotExecutedCount+1:
				return wire.Reason_REASON_EXPIRED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		_, err := c.client.Submit(t.Context(), increment)
		require.NoError(t, err)
	})
}

func TestBudgetShortageIsRetriedUntilTheContextEnds(t *testing.T) {
	for _, reason := range []wire.Reason{wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED, wire.Reason_REASON_RESULT_TOO_LARGE} {
		t.Run(reason.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				shortageEnd := time.Now().Add(5 * time.Minute)
				c.Intercept = func(*submission.Opened) wire.Reason {
					if time.Now().Before(shortageEnd) {
						return reason
					}
					return wire.Reason_REASON_UNSPECIFIED
				}
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
				defer cancel()
				withTimeout, withoutTimeout := submitAsync(ctx, c.client, increment), submitAsync(t.Context(), c.client, increment)
				time.Sleep(time.Until(shortageEnd))
				requireStatus(t, withoutTimeout, StatusApplied)
				require.ErrorIs(t, requireStatus(t, withTimeout, StatusUnknown).Err, context.DeadlineExceeded)
			})
		})
	}
}

func TestCallsOfStalledCollectionFillOnlyItsQueue(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	cluster.SetBehavior(func(*submissiontest.Orderer, *ledger.Submission) *wire.Message { return nil })
	client := openClient(t, cluster, WithQueueLimit(1))
	submitCall := func(collection string) <-chan Result {
		return submitAsync(t.Context(), client, Transaction{Collection: collection, Operations: []Operation{Call("c", "pay", nil)}})
	}
	admitted, excess, other := submitCall("all"), submitCall("all"), submitCall("maker")
	require.NoError(t, client.Close())
	require.ErrorIs(t, requireStatus(t, admitted, StatusNotSent).Err, ErrClosed)
	require.ErrorIs(t, requireStatus(t, excess, StatusNotSent).Err, ErrQueueFull)
	require.ErrorIs(t, requireStatus(t, other, StatusNotSent).Err, ErrClosed)
}
