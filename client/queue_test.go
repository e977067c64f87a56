package client

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/wire"
)

func TestBusyRouteCollectsTransactionsForFractionOfLatency(t *testing.T) {
	const transactionCount, arrivalInterval = 200, 100 * time.Microsecond
	for _, test := range []struct {
		latency, maxAddedLatency time.Duration
		maxSubmissionCount       int
	}{
		{10 * time.Millisecond, 0, transactionCount},
		{52 * time.Millisecond, time.Millisecond, transactionCount / 8},
		{256 * time.Millisecond, maxFlushInterval, transactionCount / 40},
	} {
		t.Run(test.latency.String(), func(t *testing.T) {
			runSimulated(t, func(t *testing.T, c *simulatedCluster) {
				c.runLocked(func() { c.getDelay = func(int) time.Duration { return test.latency - simulatedLatency } })
				for range 32 {
					requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
				}
				c.runLocked(func() { clear(c.submissionCounts[:]) })
				var pending sync.WaitGroup
				for range transactionCount {
					startedAt := time.Now()
					pending.Add(1)
					c.client.SubmitAsync(t.Context(), increment, func(result Result) {
						defer pending.Done()
						if added := time.Since(startedAt) - test.latency; result.Err != nil || added > test.maxAddedLatency {
							t.Errorf("the queue added %v, expected at most %v; error %v", added, test.maxAddedLatency, result.Err)
						}
					})
					time.Sleep(arrivalInterval)
				}
				pending.Wait()
				submissionCount := 0
				c.runLocked(func() {
					for _, count := range c.submissionCounts {
						submissionCount += count
					}
				})
				if submissionCount > test.maxSubmissionCount {
					t.Errorf("%d submissions, expected at most %d", submissionCount, test.maxSubmissionCount)
				}
			})
		})
	}
}

func TestLiveFeedsPrecedeQueuedCallsWithoutStarvingThem(t *testing.T) {
	const feedCount, position = 4 * maxPriorityExcess, 1 << 30
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		c.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return &wire.QueryPage{Horizon: position, ResumePosition: position} })
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		defer callers.Wait()
		defer cancel()
		requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
		paused := c.client.engine.collections["maker"].routes[0]
		paused.mutex.Lock()
		paused.window.pausedUntil = time.Now().Add(time.Hour)
		if paused.claimPriority(time.Now().Add(2 * keyCheckValidity)) {
			t.Error("a call that must wait for key reports got priority")
		}
		paused.mutex.Unlock()
		c.client.SubmitAsync(ctx, increment, func(Result) {})
		budget, liveSlots := pagebudget.NewBudget(1<<20), semaphore.NewWeighted(feedCount)
		for range feedCount {
			account := &pagebudget.Account{Budget: budget, LiveSlots: liveSlots}
			account.MarkLive()
			callers.Go(func() {
				c.client.Watch(pagebudget.WithAccount(ctx, account), Query{Collection: "maker"}, "", position)(func(Change, error) bool { return false })
			})
		}
		synctest.Wait()

		paused.mutex.Lock()
		defer paused.mutex.Unlock()
		waiting, precedingCount := slices.Clone(paused.queue.waiting), 0
		heap.Push(&waiting, &request{batchKey: batchKey{isKeyProbe: true}})
		if !heap.Pop(&waiting).(*request).isKeyProbe {
			t.Fatal("a priority request precedes the key probe")
		}
		for waiting[0].calls[0].transaction.Query != nil {
			precedingCount += len(heap.Pop(&waiting).(*request).calls)
		}
		if precedingCount != maxPriorityExcess {
			t.Errorf("%d queries precede the older transaction, expected %d", precedingCount, maxPriorityExcess)
		}
	})
}

func TestOtherCallsReducePriorityExcess(t *testing.T) {
	runSimulated(t, func(t *testing.T, c *simulatedCluster) {
		tested := c.client.engine.collections["maker"].routes[0]
		tested.mutex.Lock()
		tested.queue.priorityExcess = maxPriorityExcess
		tested.mutex.Unlock()
		requireReceipt(t, c.client, StatusApplied, "maker", Add("counter", 1))
		tested.mutex.Lock()
		defer tested.mutex.Unlock()
		if !tested.claimPriority(time.Now()) {
			t.Errorf("a call got no priority after another was sent; priorityExcess is %d", tested.queue.priorityExcess)
		}
	})
}
