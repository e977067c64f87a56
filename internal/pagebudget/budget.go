// Package pagebudget bounds the memory of the query pages that the SDK's iterators hold for the gateway's streams.
//
// A round of pages holds a fetch slot while it waits for the ledger, and its size in bytes until its consumer is done.
// After slowReadTime it moves to a second budget, so that slow consumers cannot hold the one for which others wait.
// While a fetch is stalled, a round may also use its account's reserve, so that an outage delays no other nodes' streams.
package pagebudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A round below minChargedBytes is not counted, and so waits for no other stream's consumer.
	minChargedBytes = 64 << 10
	slowReadTime    = 5 * time.Second
	recheckInterval = time.Second
	// A round is stalled if it has held bytes for stalledFetchTime and its fetch has not finished.
	stalledFetchTime = time.Second
	// ReserveBytes is the size of Account.Reserve. A larger round takes all of it.
	ReserveBytes = 16 << 20
)

// Budget is shared by all streams.
type Budget struct {
	limit                     int64
	recentBytes, slowBytes    *semaphore.Weighted
	waiterCount, stalledCount atomic.Int64
}

// NewBudget allows limit bytes of rounds that are younger than slowReadTime, and as many of older ones.
func NewBudget(limit int64) *Budget {
	return &Budget{limit: limit, recentBytes: semaphore.NewWeighted(limit), slowBytes: semaphore.NewWeighted(limit)}
}

// computeCharge gives a round that exceeds the limit all of it.
func (b *Budget) computeCharge(byteCount int64) int64 {
	if byteCount < minChargedBytes {
		return 0
	}
	return min(byteCount, b.limit)
}

// Account is the share of one iterator.
type Account struct {
	Budget *Budget
	// FetchSlots and Reserve are shared by the iterators that depend on the same nodes.
	FetchSlots, Reserve *semaphore.Weighted
	// Disconnect must make a blocked consumer end the iteration. It is called only while a round is unreleased.
	Disconnect func()

	unreleased sync.WaitGroup
}

type accountKey struct{}

// WithAccount makes the SDK charge the iterator of the returned context to account.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// GetAccount returns the argument of WithAccount, or nil.
func GetAccount(ctx context.Context) *Account {
	account, _ := ctx.Value(accountKey{}).(*Account)
	return account
}

// Reservation is what one round holds.
type Reservation struct {
	account *Account

	mutex sync.Mutex
	// pool is charged with byteCount. It is nil after Release.
	pool      *semaphore.Weighted
	byteCount int64
	hasSlot   bool
	// stopStallTimer ends the effect of startStallTimer. It is idempotent.
	stopStallTimer func()
	timer          *time.Timer
}

// ReserveRound takes expectedBytes and a fetch slot. Before any wait it calls discardPages, which must drop the
// iterator's pages that belong to no reservation.
func (a *Account) ReserveRound(ctx context.Context, expectedBytes int64, discardPages func()) (*Reservation, error) {
	b := a.Budget
	r := &Reservation{account: a, pool: b.recentBytes, byteCount: b.computeCharge(expectedBytes)}
	if r.byteCount > 0 && !r.pool.TryAcquire(r.byteCount) {
		discardPages()
		// An iterator that is only reading ahead must neither delay nor disconnect another.
		a.unreleased.Wait()
		b.waiterCount.Add(1)
		err := r.acquireBytes(ctx)
		if b.waiterCount.Add(-1); err != nil {
			return nil, err
		}
	}
	r.startStallTimer()
	if !a.FetchSlots.TryAcquire(1) {
		discardPages()
		if err := a.FetchSlots.Acquire(ctx, 1); err != nil {
			r.stopStallTimer()
			r.releaseBytes()
			return nil, err
		}
	}
	r.hasSlot = true
	a.unreleased.Add(1)
	return r, nil
}

// acquireBytes waits for byteCount in recentBytes or, once any round is stalled, in the reserve. It sets pool.
func (r *Reservation) acquireBytes(ctx context.Context) error {
	b, reserve, reserveCharge := r.account.Budget, r.account.Reserve, min(r.byteCount, ReserveBytes)
	ctx, cancel := context.WithCancel(ctx)
	reserveResult := make(chan error, 1)
	go func() {
		defer cancel()
		for b.stalledCount.Load() <= 0 {
			select {
			case <-time.After(recheckInterval):
			case <-ctx.Done():
				reserveResult <- ctx.Err()
				return
			}
		}
		reserveResult <- reserve.Acquire(ctx, reserveCharge)
	}()
	err := b.recentBytes.Acquire(ctx, r.byteCount)
	cancel()
	reserveErr := <-reserveResult
	if err != nil {
		r.pool = reserve
		return reserveErr
	}
	if reserveErr == nil {
		reserve.Release(reserveCharge)
	}
	return nil
}

// computePoolCharge returns what byteCount takes of pool.
func (r *Reservation) computePoolCharge(byteCount int64) int64 {
	if r.pool == r.account.Reserve {
		return min(byteCount, ReserveBytes)
	}
	return byteCount
}

func (r *Reservation) releaseBytes() { r.pool.Release(r.computePoolCharge(r.byteCount)) }

// startStallTimer includes r in stalledCount after stalledFetchTime.
func (r *Reservation) startStallTimer() {
	if r.byteCount == 0 {
		r.stopStallTimer = func() {}
		return
	}
	stalledCount := &r.account.Budget.stalledCount
	timer := time.AfterFunc(stalledFetchTime, func() { stalledCount.Add(1) })
	r.stopStallTimer = sync.OnceFunc(func() {
		if !timer.Stop() {
			stalledCount.Add(-1)
		}
	})
}

// FinishFetch returns the fetch slot, and resizes r to the round's actual byteCount. If that is unavailable, it
// releases r and returns false, and the caller must drop the round.
func (r *Reservation) FinishFetch(byteCount int64) bool {
	r.stopStallTimer()
	charge := r.account.Budget.computeCharge(byteCount)
	if growth := r.computePoolCharge(charge) - r.computePoolCharge(r.byteCount); growth <= 0 {
		r.pool.Release(-growth)
	} else if !r.pool.TryAcquire(growth) {
		r.Release()
		return false
	}
	r.account.FetchSlots.Release(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byteCount, r.hasSlot = charge, false; charge > 0 {
		r.timer = time.AfterFunc(slowReadTime, r.moveToSlowBytes)
	}
	return true
}

func (r *Reservation) moveToSlowBytes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch b := r.account.Budget; {
	case r.pool == nil:
	case b.slowBytes.TryAcquire(r.byteCount):
		r.releaseBytes()
		r.pool = b.slowBytes
	default:
		if b.waiterCount.Load() > 0 {
			r.account.Disconnect()
		}
		r.timer.Reset(recheckInterval)
	}
}

// Release must be called once, when the round's pages are no longer used. r may be nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer != nil {
		r.timer.Stop()
	}
	if r.hasSlot {
		r.account.FetchSlots.Release(1)
	}
	r.stopStallTimer()
	r.releaseBytes()
	r.pool = nil
	r.account.unreleased.Done()
}
