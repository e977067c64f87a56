package pagebudget

import "context"

// A round below minChargedBytes is not counted, and so waits for no other stream's consumer.
const minChargedBytes = 64 << 10

// Reservation is what one round of an iterator's pages holds: a fetch slot while it waits for the ledger, and its size
// until its consumer is done.
type Reservation struct {
	// FetchContext ends if the round is evicted before FinishFetch.
	FetchContext context.Context

	cancelFetch  context.CancelFunc
	account      *Account
	bytes, slot  *Holder
	chargedBytes int64
}

// liveGroup is the group of the fetch slots of an account with IsLive.
type liveGroup struct{ group any }

// computeCharge gives a larger round the most that Acquire permits.
func (a *Account) computeCharge(byteCount int64) int64 {
	if byteCount < minChargedBytes {
		return 0
	}
	return min(byteCount, a.Bytes.limit/2)
}

// ReserveRound takes expectedBytes and a fetch slot. Before any wait it calls discardPages, which must drop the
// iterator's pages that belong to no reservation. It fails only if ctx ends.
func (a *Account) ReserveRound(ctx context.Context, expectedBytes int64, discardPages func()) (*Reservation, error) {
	for {
		r := &Reservation{account: a, chargedBytes: a.computeCharge(expectedBytes)}
		r.FetchContext, r.cancelFetch = context.WithCancel(ctx)
		r.bytes, r.slot = a.Bytes.NewHolder(a, r.cancelFetch), a.FetchSlots.NewHolder(a, r.cancelFetch)
		if a.IsLive {
			r.slot.groupKey = liveGroup{a.Group}
		}
		err := r.acquireShares(discardPages)
		if a.unreleasedRounds.Add(1); err == nil {
			return r, nil
		}
		if r.Release(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

func (r *Reservation) acquireShares(discardPages func()) error {
	if r.chargedBytes > 0 && !r.bytes.TryAcquire(r.chargedBytes, 0) {
		discardPages()
		// An iterator that is only reading ahead must neither delay nor evict another.
		r.account.unreleasedRounds.Wait()
		if err := r.bytes.Acquire(r.FetchContext, r.chargedBytes); err != nil {
			return err
		}
	}
	if r.slot.TryAcquire(1, 0) {
		return nil
	}
	discardPages()
	return r.slot.Acquire(r.FetchContext, 1)
}

// FinishFetch returns the fetch slot, and resizes r to the round's actual byteCount. If that is unavailable, it
// releases r and returns false, and the caller must drop the round.
func (r *Reservation) FinishFetch(byteCount int64) bool {
	r.slot.Release()
	charge := r.account.computeCharge(byteCount)
	if charge > r.chargedBytes && !r.bytes.TryAcquire(charge-r.chargedBytes, 0) {
		r.Release()
		return false
	}
	r.bytes.ShrinkTo(charge)
	r.bytes.StartCallerWait(r.account.Disconnect)
	return true
}

// Release must be called once, when the round's pages are no longer used. r may be nil.
func (r *Reservation) Release() {
	if r != nil {
		r.slot.Release()
		r.bytes.Release()
		r.cancelFetch()
		r.account.unreleasedRounds.Done()
	}
}
