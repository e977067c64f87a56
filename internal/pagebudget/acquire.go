package pagebudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// poolRequest is one alternative of acquireAnyPool.
type poolRequest struct {
	pool   *semaphore.Weighted
	weight int64
	// isAllowed, if set, is polled until it returns true, before the request joins the queue of pool.
	isAllowed func() bool
}

// acquireAnyPool queues all requests at once, and returns the one pool that it leaves charged, or the error of ctx.
func acquireAnyPool(ctx context.Context, requests []poolRequest) (*semaphore.Weighted, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var acquired atomic.Pointer[semaphore.Weighted]
	var waiters sync.WaitGroup
	for _, request := range requests {
		waiters.Go(func() {
			for request.isAllowed != nil && !request.isAllowed() {
				select {
				case <-time.After(recheckInterval):
				case <-ctx.Done():
					return
				}
			}
			if request.pool.Acquire(ctx, request.weight) == nil && !acquired.CompareAndSwap(nil, request.pool) {
				request.pool.Release(request.weight)
			}
			cancel()
		})
	}
	waiters.Wait()
	if pool := acquired.Load(); pool != nil {
		return pool, nil
	}
	return nil, ctx.Err()
}
