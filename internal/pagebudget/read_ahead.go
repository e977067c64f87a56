package pagebudget

import (
	"context"
	"time"
)

// Reading ahead may raise a Budget's use to its limit divided by readAheadDivisor.
const readAheadDivisor = 4

// ReadAhead is the right to hold pages before a round needs them. It never waits, and ends once its consumer has stalled.
type ReadAhead struct {
	// Context ends with the right. The iterator must then drop those pages.
	Context context.Context

	cancel     context.CancelFunc
	stallTimer *time.Timer
}

// TryReadAhead returns nil unless the account's budget has byteCount to spare.
func (a *Account) TryReadAhead(ctx context.Context, byteCount int64) *ReadAhead {
	r := &ReadAhead{}
	r.Context, r.cancel = context.WithCancel(ctx)
	holder := a.Bytes.NewHolder(a, r.cancel)
	if !holder.TryAcquire(byteCount, a.Bytes.limit-a.Bytes.limit/readAheadDivisor) {
		r.cancel()
		return nil
	}
	r.stallTimer = time.AfterFunc(stallTimeout, r.cancel)
	context.AfterFunc(r.Context, holder.Release)
	return r
}

// StartFetch notes that the iterator's consumer has taken a round.
func (r *ReadAhead) StartFetch() { r.stallTimer.Stop() }

// FinishFetch ends r unless StartFetch follows within stallTimeout. r may be nil.
func (r *ReadAhead) FinishFetch() {
	if r != nil {
		r.stallTimer.Reset(stallTimeout)
	}
}

// End releases r, which may be nil.
func (r *ReadAhead) End() {
	if r != nil {
		r.stallTimer.Stop()
		r.cancel()
	}
}
