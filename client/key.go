package client

import (
	"cmp"
	"container/heap"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// DefaultKeyLease is the default of WithKeyLease. See journal/key-rotation.md.
const DefaultKeyLease = 10 * time.Minute

// WithKeyLease sets how long a collection's key is used after a certified reply, or the issue of the
// profile, last showed it to be current. A later transaction first waits for an empty probe. So no
// transaction that is submitted more than lease after a rotation is encrypted to the retired key.
// That bound holds even if the orderers, which the client also asks, do not know of the rotation.
// With a lease of 0, every transaction takes two round trips.
func WithKeyLease(lease time.Duration) Option {
	return func(o *options) { o.keyLease = lease }
}

// collectionKey is the key that a collection's submissions are encrypted to.
type collectionKey struct {
	lease time.Duration
	// No rotation had retired current at confirmedAt. mutex serializes the writers of current.
	current     atomic.Pointer[keyVersion]
	confirmedAt atomic.Pointer[time.Time]
	mutex       sync.Mutex
}

type keyVersion struct {
	submission.PublicKey
	// isCertified is false for the profile's key, whose rotation may never commit.
	isCertified bool
}

// initialize takes the key from profile. A rotation needs the approval of the
// profile's company, so none later than the profile's had committed at its issue.
func (k *collectionKey) initialize(profile *wire.ClientProfile, collection *ledger.Collection, lease time.Duration) {
	key := submission.PublicKey{Bytes: collection.PublicKey}
	for _, rotation := range profile.KeyRotations {
		if ledger.CollectionID(rotation.GetCollection()) == collection.ID {
			key = submission.PublicKey{Epoch: rotation.KeyEpoch, Bytes: rotation.PublicKey}
		}
	}
	k.lease = lease
	k.current.Store(&keyVersion{PublicKey: key})
	k.confirmedAt.Store(&time.Time{})
	if issuedAt, now := time.Unix(profile.IssuedAt, 0), time.Now(); issuedAt.Before(now) {
		k.confirmedAt.Store(new(now.Add(issuedAt.Sub(now)))) // This gives issuedAt a monotonic reading.
	}
}

// confirmKey records that key was current in a block that was ordered after sealedAt.
func (k *collectionKey) confirmKey(key submission.PublicKey, sealedAt time.Time) {
	isNewer := func() bool { current := k.current.Load(); return !current.isCertified || key.Epoch > current.Epoch }
	if isNewer() {
		k.mutex.Lock()
		if isNewer() {
			k.current.Store(&keyVersion{key, true})
		}
		k.mutex.Unlock()
	}
	for {
		if confirmedAt := k.confirmedAt.Load(); !sealedAt.After(*confirmedAt) || k.confirmedAt.CompareAndSwap(confirmedAt, &sealedAt) {
			return
		}
	}
}

// hasCallAfter reports whether r has a call that was submitted more than validity after instant. Either clock can show
// that, since the wall clock may be set back, and the monotonic one stops while a machine sleeps.
func (r *request) hasCallAfter(instant time.Time, validity time.Duration) bool {
	elapsed := r.lastCallAt.Sub(instant)
	return elapsed > 0 && max(elapsed, r.lastCallAt.Round(0).Sub(instant)) > validity
}

// hasExpiredLease reports whether r has a call that was submitted after the end of the key's lease.
func (r *request) hasExpiredLease() bool {
	key := &r.route.target.key
	return r.hasCallAfter(*key.confirmedAt.Load(), key.lease)
}

// needsKeyProbe reports whether r has a call that neither a later reply covers, nor both the lease and the orderers' reports.
func (r *request) needsKeyProbe() bool {
	return r.sealed == nil && !r.isKeyProbe && r.hasCallAfter(*r.route.target.key.confirmedAt.Load(), 0) &&
		(r.hasExpiredLease() || r.hasCallAfter(r.route.getKeyCheck().askedAt, keyCheckValidity))
}

// hasRetiredKey reports whether r is sealed with a key that the client has since replaced.
func (r *request) hasRetiredKey() bool {
	return !r.isKeyProbe && r.sealed.GetKeyEpoch() != r.route.target.key.current.Load().Epoch
}

// startKeyProbe queues a probe ahead of blocked, the oldest waiting request.
func (t *route) startKeyProbe(blocked *request) {
	blocked.closeBatch()
	t.isProbingKey = true
	probe := &call{
		ctx: blocked.owner.engine.ctx, owner: blocked.owner, target: t.target, route: t,
		transaction: &contract.Transaction{}, reason: ReasonNoReply, done: t.finishKeyProbe,
	}
	t.size.addCall(0, blocked.owner.engine.queueLimit)
	heap.Push(&t.queue.waiting, &request{batchKey: batchKey{owner: blocked.owner, isKeyProbe: true}, route: t, calls: []*call{probe}})
}

func (r *request) sealKeyProbe(now time.Time) (*submission.Sealed, error) {
	target := r.route.target
	return submission.SealKeyProbe(rand.Reader, target.getDirectory().Suite, target.Collection, r.route.cluster.id, now.Add(submissionLifetime))
}

// finishKeyProbe resumes the queue. If the probe got no key notice, the calls that waited for it end too.
func (t *route) finishKeyProbe(result Result) {
	unknown, isUnknown := result.Err.(*UnknownError) //nolint:errorlint // The error of a Result is not wrapped.
	var failed []*call
	t.mutex.Lock()
	if !isUnknown || unknown.Reason != ReasonWrongKeyEpoch {
		for _, r := range t.queue.waiting {
			if !r.isRemoved && r.needsKeyProbe() {
				r.closeBatch()
				t.removeRequest(r)
				failed = append(failed, r.calls...)
			}
		}
	}
	t.isProbingKey = false
	t.scheduleFlush(time.Now())
	t.mutex.Unlock()
	if isUnknown && unknown.Reason == ReasonUnauthorized {
		// The orderers would reject the calls likewise, and an earlier attempt may have applied.
		for _, pending := range failed {
			if sentAt, _, isClaimed := pending.claimCompletion(); isClaimed {
				sentAt = cmp.Or(sentAt, unknown.SentAt)
				pending.deliverResult(Result{SentAt: sentAt, Err: pending.buildUnknownError(unknown.Reason, unknown.Cause, sentAt)})
			}
		}
	} else if len(failed) > 0 {
		// The probe's error is only quoted, since its type would describe the outcome of the calls.
		abandonCalls(failed, fmt.Errorf("the probe for the collection's key failed: %s", result.Err.Error()))
	}
}
