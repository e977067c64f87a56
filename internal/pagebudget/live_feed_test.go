package pagebudget

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

// A feed that has caught up has fetch slots of its own, but a large change needs bytes that only an eviction frees.
func TestKnownBugSlowReadersDelayLiveFeed(t *testing.T) {
	const limit, backlogRoundBytes, changeBytes, maxDelay = 64 << 20, 1 << 20, 100_000, 100 * time.Millisecond
	var violation error
	synctest.Test(t, func(t *testing.T) {
		budget, slots := NewBudget(limit, limit), NewBudget(64, 64)
		consumeRound := func(isLive bool, byteCount int64, readTime time.Duration) {
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			account := Account{StartedAt: time.Now(), Bytes: budget, FetchSlots: slots, Disconnect: disconnect, IsLive: isLive}
			reservation := require.Value(account.ReserveRound(ctx, byteCount, func() {}))
			defer reservation.Release()
			reservation.FinishFetch(byteCount)
			defer time.AfterFunc(readTime, disconnect).Stop()
			<-ctx.Done()
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 200 {
			readers.Go(func() { consumeRound(false, backlogRoundBytes, 4*time.Second) })
		}
		synctest.Wait()
		startedAt := time.Now()
		if consumeRound(true, changeBytes, 0); time.Since(startedAt) > maxDelay {
			violation = fmt.Errorf("the live change waited for %s, expected at most %s", time.Since(startedAt), maxDelay)
		}
	})
	require.ExpectFailure(t, violation, "the live change waited")
}
