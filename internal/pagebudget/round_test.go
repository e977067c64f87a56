package pagebudget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestSlowConsumerIsDisconnectedOnlyForWaitingRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 2 << 20
		budget, slots := NewBudget(limit, limit), NewBudget(1, 1)
		var accounts [3]Account
		var isDisconnected [3]atomic.Bool
		for index := range accounts {
			accounts[index] = Account{
				StartedAt: time.Unix(int64(index), 0), Bytes: budget, FetchSlots: slots, Disconnect: func() { isDisconnected[index].Store(true) },
			}
		}
		fetchRound := func(index int, byteCount int64, expected bool) *Reservation {
			t.Helper()
			reservation := require.Value(accounts[index].ReserveRound(t.Context(), 0, func() { t.Error("a fetch waited") }))
			if reservation.FinishFetch(byteCount) != expected {
				t.Fatalf("the admission of %d bytes is %t", byteCount, !expected)
			}
			time.Sleep(time.Minute)
			return reservation
		}
		first, second := fetchRound(0, limit/2, true), fetchRound(1, limit, true)
		fetchRound(2, minChargedBytes, false)
		fetchRound(2, minChargedBytes-1, true).Release()

		readAheadCtx, cancel := context.WithCancel(t.Context())
		go func() {
			reservation, _ := accounts[0].ReserveRound(readAheadCtx, limit, func() {})
			reservation.Release()
		}()
		if time.Sleep(time.Minute); isDisconnected[0].Load() || isDisconnected[1].Load() {
			t.Error("a consumer was disconnected although no other had run out of rows")
		}

		var hasDiscarded atomic.Bool
		go func() {
			require.Value(accounts[2].ReserveRound(t.Context(), limit, func() { hasDiscarded.Store(true) })).Release()
		}()
		if synctest.Wait(); isDisconnected[0].Load() || !isDisconnected[1].Load() || !hasDiscarded.Load() {
			t.Error("expected the waiting iterator to discard its pages, and to disconnect only the newer consumer")
		}
		cancel()
		first.Release()
		second.Release()
		if synctest.Wait(); budget.GetUsed()+slots.GetUsed() != 0 {
			t.Error("bytes or a slot remain charged after the last release")
		}
	})
}

func TestStalledFetchesDoNotBlockOtherCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 64 << 20
		budget, slots := NewBudget(limit, limit), NewBudget(64, 2)
		sharedCtx, cancel := context.WithCancel(t.Context())
		for range 40 {
			go func() {
				for shared := (&Account{Group: "shared", Bytes: budget, FetchSlots: slots}); sharedCtx.Err() == nil; {
					if reservation, err := shared.ReserveRound(sharedCtx, limit/8, func() {}); err == nil {
						<-reservation.FetchContext.Done()
						reservation.Release()
					}
				}
			}()
		}
		synctest.Wait()
		private := Account{Group: "private", Bytes: budget, FetchSlots: slots}
		for _, byteCount := range []int64{minChargedBytes, limit / 4, limit} {
			startedAt := time.Now()
			reservation := require.Value(private.ReserveRound(t.Context(), byteCount, func() {}))
			if delay := time.Since(startedAt); delay > stallTimeout+recheckInterval || !reservation.FinishFetch(byteCount) {
				t.Fatalf("a private round of %d bytes waited for %s, or was dropped", byteCount, delay)
			}
			time.Sleep(10 * time.Second)
			reservation.Release()
		}
		cancel()
		if synctest.Wait(); budget.GetUsed()+slots.GetUsed() != 0 {
			t.Error("bytes or a slot remain charged after the last release")
		}
	})
}

func TestSlowConsumersDoNotDelayFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, roundBytes = 64 << 20, 1 << 20
		budget, slots := NewBudget(limit, limit), NewBudget(64, 64)
		consumeRound := func(startedAt time.Time, readTime time.Duration) {
			ctx, disconnect := context.WithCancel(t.Context())
			defer disconnect()
			account := Account{StartedAt: startedAt, Bytes: budget, FetchSlots: slots, Disconnect: disconnect}
			reservation := require.Value(account.ReserveRound(ctx, roundBytes, func() {}))
			defer reservation.Release()
			reservation.FinishFetch(roundBytes)
			defer time.AfterFunc(readTime, disconnect).Stop()
			<-ctx.Done()
		}
		var consumers sync.WaitGroup
		defer consumers.Wait()
		startTime := time.Now()
		for range 200 {
			consumers.Go(func() { consumeRound(startTime, 4*time.Second) })
		}
		synctest.Wait()
		for _, age := range []time.Duration{0, time.Hour} {
			consumers.Go(func() {
				if consumeRound(startTime.Add(-age), 0); time.Since(startTime) > time.Second {
					t.Errorf("the fast consumer of age %s waited for %s", age, time.Since(startTime))
				}
			})
		}
	})
}
