package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Otherwise Resolve would return the receipt of a tentative approval as if the approval counted.
func TestResolveRunsTheRemainingSteps(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		client := cluster.client
		var copyCount atomic.Int64
		cluster.Intercept = func(*submission.Opened) wire.Reason {
			if copyCount.Add(1) <= 2 {
				return wire.Reason_REASON_UNAUTHORIZED
			}
			return wire.Reason_REASON_UNSPECIFIED
		}
		next := continuation(func(ctx context.Context, _ *Receipt) (*Receipt, error) { return client.Submit(ctx, increment) })
		receipt, err := client.Submit(t.Context(), increment)
		_, err = next.continueAfter(t.Context(), receipt, err)
		for range 2 {
			if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
				_, err = client.Resolve(t.Context(), unknown)
			}
		}
		require.NoError(t, err)
		requireCounter(t, client, 2)
	})
}
