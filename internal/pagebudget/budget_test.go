package pagebudget

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/require"
)

func TestSlowConsumerIsDisconnectedOnlyForWaitingRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		budget, slots := NewBudget(limit), semaphore.NewWeighted(1)
		var accounts [3]Account
		var isDisconnected [3]atomic.Bool
		for index := range accounts {
			accounts[index] = Account{Budget: budget, FetchSlots: slots, Disconnect: func() { isDisconnected[index].Store(true) }}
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
		first, second := fetchRound(0, limit, true), fetchRound(1, 2*limit, true)
		fetchRound(2, minChargedBytes, false)
		fetchRound(2, minChargedBytes-1, true).Release()

		readAheadCtx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = accounts[0].ReserveRound(readAheadCtx, limit, func() {}) }()
		if time.Sleep(time.Minute); isDisconnected[0].Load() || isDisconnected[1].Load() {
			t.Error("a consumer was disconnected although no other had run out of rows")
		}

		var hasDiscarded atomic.Bool
		go func() {
			require.Value(accounts[2].ReserveRound(t.Context(), limit, func() { hasDiscarded.Store(true) })).Release()
		}()
		if time.Sleep(slowReadTime); isDisconnected[0].Load() || !isDisconnected[1].Load() || !hasDiscarded.Load() {
			t.Error("expected the waiting iterator to discard its pages, and to disconnect only the consumer beyond slowBytes")
		}
		cancel()
		first.Release()
		second.Release()
		if synctest.Wait(); !budget.recentBytes.TryAcquire(limit) || !budget.slowBytes.TryAcquire(limit) || !slots.TryAcquire(1) {
			t.Error("bytes or a slot remain charged after the last release")
		}
	})
}

func TestStalledFetchesDoNotBlockOtherCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, fetchTimeout = 4 * ReserveBytes, time.Minute
		budget, sharedSlots, sharedReserve := NewBudget(limit), semaphore.NewWeighted(2), semaphore.NewWeighted(ReserveBytes)
		sharedCtx, cancel := context.WithCancel(t.Context())
		for range 40 {
			go func() {
				shared := Account{Budget: budget, FetchSlots: sharedSlots, Reserve: sharedReserve}
				if reservation, err := shared.ReserveRound(sharedCtx, limit/8, func() {}); err == nil {
					time.Sleep(fetchTimeout)
					reservation.Release()
				}
			}()
		}
		synctest.Wait()
		private := Account{Budget: budget, FetchSlots: semaphore.NewWeighted(1), Reserve: semaphore.NewWeighted(ReserveBytes)}
		for _, byteCount := range []int64{minChargedBytes, ReserveBytes, 2 * ReserveBytes} {
			startedAt := time.Now()
			reservation := require.Value(private.ReserveRound(t.Context(), byteCount, func() {}))
			if delay := time.Since(startedAt); delay > stalledFetchTime+recheckInterval {
				t.Errorf("a private round of %d bytes waited for %s", byteCount, delay)
			}
			if !reservation.FinishFetch(2 * byteCount) {
				t.Fatalf("a private round could not grow to %d bytes", 2*byteCount)
			}
			time.Sleep(2 * slowReadTime)
			reservation.Release()
		}
		cancel()
		time.Sleep(2 * fetchTimeout)
		if !budget.recentBytes.TryAcquire(limit) || !budget.slowBytes.TryAcquire(limit) || budget.stalledCount.Load() != 0 ||
			!sharedReserve.TryAcquire(ReserveBytes) || !private.Reserve.TryAcquire(ReserveBytes) {
			t.Error("bytes or a stalled round remain counted after the last release")
		}
	})
}

func TestKnownBugSlowConsumersDelayFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, roundBytes = 64 << 20, 1 << 20
		budget, slots, reserve := NewBudget(limit), semaphore.NewWeighted(64), semaphore.NewWeighted(ReserveBytes)
		consumeRound := func(readTime time.Duration) {
			account := Account{Budget: budget, FetchSlots: slots, Reserve: reserve}
			reservation := require.Value(account.ReserveRound(t.Context(), roundBytes, func() {}))
			reservation.FinishFetch(roundBytes)
			time.Sleep(readTime)
			reservation.Release()
		}
		var slowConsumers sync.WaitGroup
		defer slowConsumers.Wait()
		for range 200 {
			slowConsumers.Go(func() { consumeRound(slowReadTime - time.Second) })
		}
		synctest.Wait()
		startTime := time.Now()
		consumeRound(0)
		var violation error
		if delay := time.Since(startTime); delay > time.Second {
			violation = fmt.Errorf("the fast consumer waited for %s", delay)
		}
		require.ExpectFailure(t, violation, `the fast consumer waited for (1?\d|2[01])(\.\d+)?s`)
	})
}
